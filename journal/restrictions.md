# Restrictions

## The problem

A substation's limit could be set only by lowering ratings, which made gateways refuse true readings, and a household could not opt out of
tomorrow's event. The hard part is the zone's limit. It is a sum over batteries that each follow a lease of up to 15 s, so during a change or a
failover some follow the old setpoint and some the new one. The sum must hold for every such mixture, with 2,000,000 batteries, and no
acknowledgement may wait for it.

## The design, and why it is safe

1. **A zone's limit is divided into shares.** They are journaled fractions of the limit, which sum to at most 1. A restriction then only lowers
   single batteries' capacities, and the split is unchanged. Any mixture of setpoints that obey the same shares obeys the limit.
2. **Setpoints obey every restriction that overlaps them, for their whole duration.** A start is then no event, and needs neither a leader nor a message. A re-split that
   needs the power ends a second before the next start instead, and is extended like any other setpoint that ends early.
3. **After a change, the leader verifies each region.** Entries after the last one that it had appended when it saw the change obey it by rule 2. It decodes the
   newest older one, and re-splits if that exceeds a limit.
4. **The guarantee is an entry of its own,** appended when all regions are verified. Its time is after the commit of those re-splits, so a lease and a delivery window later no
   older setpoint is followed. Any leader that finds a restriction without a guarantee does this work.
5. **Lending takes two entries.** The first lowers shares. The second raises others, a lease and a window after the leader first saw verified setpoints applied, on its
   monotonic clock. A new leader assumes that each zone has just been lowered. In an idle region those setpoints are old, so nothing waits.

The barrier, grants and leases are unchanged, and gateways know nothing of restrictions.

## Options

None of the rejected ones was built, except where a figure is given.

| Option | Why not |
|---|---|
| Limits in the battery's enrolment, enforced by gateways | A gateway could only drop a setpoint, so the journal would no longer say what was sent. The leader needs the limits anyway |
| A re-split shortly before each start | A leader that fails then, or has a full disk, misses it, and its successor renews the old leases. It would need a new rule for grants |
| The guarantee as the entry's time plus a lease | An entry's time is not its commit. Grants go on while a majority's disks stall |
| Fixed shares by rating | A zone with half its batteries offline or empty would offer half of its limit |
| No shares: the leader remembers each battery's highest recent setpoint | A new leader lacks that, and could raise no setpoint in a limited zone for 15 s |
| Shares in watts for each restriction | Half-hourly limits would need 48 tables a day for each zone |
| Shares in 2^-30, rounded down | Ten equal batteries under 20,000 W would offer 19,990 W. With 2^-56, one unit can be added before rounding, and the sum is exact |
| Limits inside the battery classes | It costs a split nothing, but holds one time only. Tomorrow's opt-out would lower today's offers |
| One set of limits for all of a region's spans, the tightest | Built first. An evening limit lowered the morning's offer and reported its bookings at risk. Each flow now selects one of up to six tiers |

## Cost

`DispatchStateBenchmark 2000000 8 330`, and with `4200` added: 429 limited zones and 40,817 opt-outs. Times are medians in ms, from two runs of each on 4 shared cores of a
machine at twice its load. Its batteries are interleaved over regions, which is the worst case for the caches.

| Operation | Without | With |
|---|---|---|
| 100 regional splits | 15.6, 15.4 | 20.0, 19.5 |
| A fleet-wide split, parallel | 22, 20 | 46, 43 |
| Bookings at risk in one region; in 330 | 0.19, 0.17; 35, 25 | 0.32, 0.49; 65, 88 |
| Applying the whole addition, once | | 89, 94 |
| Deriving every region's restrictions | | 218 with a map of zone ids; 133 with bitmaps |
| Examining every zone's shares | | 141, 131 |

## Wrong guesses

- Examining the shares every 2 s seemed free. It would have taken 70 ms a second. A zone is now examined when over 0.5% of its batteries have changed, or after a minute.
- Deriving regions on demand left 133 ms to a new leader's first instructions. Every replica then derived one region with each entry, which
  [a file of zone limits turned into a stall](restriction-cost.md).
- The first check said that a battery which has opted out follows no setpoint at all, and 11 of 100 seeds failed. A battery that reconnects may hold another gateway's lease, so it gets a
  release: 0 W until the deadline. The checks allow exactly that.
