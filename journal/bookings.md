# Bookings as spans

## Problem

Any newer instruction erased every booking after its start, and nobody was told (issue 14, C1, C2). The schedule was a
deque of levels that was truncated from the back, and both settlement algorithms assumed the same rule.

## Decisions

**The entry type selects the rule.** Type 24 cuts to infinity, and type 43 to its own end. The leader writes 43 while a
`/2` ruleset is in force. If replicas and verifiers looked up the ruleset instead, all of them would have to agree about
an entry that is appended while a publication commits. Not built.

**Displaced spans are derived, and warnings are journaled.** Every replica computes the same cuts, so a list in the entry
would only be one more thing to verify. `at_risk` is a judgement of the leader that a retry must repeat, so it is in the entry.

**The leader has a second schedule, as of its last append.** A batch's second block must see the first before it commits.

**A passed start journals the remainder, with the request beside it** (C8). Keeping the whole profile with a start in the
past would need setpoints for elapsed points, which the region may be unable to deliver. Settlement reads only the remainder.

**Cancelling an unknown id is refused.** A tombstone would catch a delayed target, but a mistyped id would be answered
`accepted`. The cancellation waits for its target as `after` instead.

**A cease stays 0 W for 1 s in the digest.** Released clients send it as that profile. But a controller that sends
`power_w` 0 for one second must not erase a day's bookings, so that spelling now repeats its last point.

**Overlap, not an early start** (C9). A battery holds one setpoint, so sending the next block early would stop the
present one, and a merged profile can exceed eight points. The earlier setpoints last 5 s longer instead. With the overlap
at 0, `BookingTest` sees 0 W at a boundary. On a running cluster with field links, 82 running batteries crossed three
boundaries: 2 of those 246 crossings were idle, for about 1 ms each, between a setpoint that expired on the way and its resend.

**An overtake is an entry of its own** (B11), because type 24 cannot gain a field and the refusal must survive a failover.
The first version refused every other request of that millisecond for 5 s, which failed the test of a cyclic `after`
chain. The bound now ends when every awaited request is decided.

**Outcomes outlive the feed.** A booking can end 72 hours after its entry. An expiring chunk is filtered to the
instructions that still have a span, and again when half of those have ended.

## Checks

P2 now orders a booking by the entry that starts it. That alone would let a displaced booking start, so the simulation has
its own model of the spans, and the history checker subtracts what the answers said. Four seeded bugs are caught within
four seeds. A fifth, which omits the stop after a cancelled successor, was not caught in 176 seeds, probably because that
check counts delivery records and a quiet region has few. `BookingTest` covers that case.

A cluster of real processes was upgraded from `e105f15` with three bookings open. After `/2` was published, one was
amended and one cancelled. The statements instructed exactly the remaining spans, the metered energy was within 0.3% of
that, and both verifiers passed all 25. The released verifier refused the first bundle that a seal wrote after the change,
which was a correction of a `/1` period. `BookingUpgradeTest` repeats the leader's part on stored disks.

## Cost

`bin/rubicell bench --workload stress --scale 0.05 --duration-s 40 --period-s 30 --seed N --booked-blocks 0|48`,
alternately, on 8 CPUs of a machine that ran other loads. Times are contended. No run had a refusal or a violation.

| Seed | `ack_ms` p50 / p99 / max, without | With 1,920 bookings | `non_delivery_percent`, without; with |
|---|---|---|---|
| 1 | 6.2 / 79 / 138 | 5.5 / 19 / 61 | 2.71; 3.04 |
| 2 | 5.1 / 56 / 104 | 4.7 / 50 / 104 | 1.89; 2.39 |
| 3 | 6.0 / 22 / 28 | 7.4 / 39 / 99 | 2.09; 2.43 |

The differences in latency have both signs, and are far above the 0.1 ms that the projection adds. Non-delivery was 0.3 to
0.5 points higher in all three pairs, with equal delivery times. The cause was not examined.
