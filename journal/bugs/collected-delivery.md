# Bugs in delivery

## Delivery accounting called started setpoints "not started" (three bugs)

`RandomDeliveryFaultTest` was written to check P2. It also compares, for each instruction, the
number of batteries that really started it with the journal: that number must lie between `applied`
and `applied + unconfirmed`. P2 held from the first run. The accounting check failed three ways.

| Found | Cause | Fix |
|---|---|---|
| 1 of the first 20 seeds | When a gateway failed, the leader marked the batteries of its *last* roster as unconfirmed. A battery that got the setpoint and then left that gateway was missed. | Keep the union of earlier rosters until the gateway's results for them are final. |
| 1 of 500 seeds | A gateway failed after an election. The new leader had never seen the rosters for which the old one sent setpoints. | For setpoints older than the leader's own feed, mark everything that is not applied. |
| 3 of 1,000 seeds | A gateway reported its final results and was deregistered. The leader failed before journaling them, and the next leader did not wait for a deregistered gateway. | Journal all merged results in front of each deregistration. |

After the third fix, 1,000 seeds pass. Each bug needs a gateway failure plus one more event within a
few hundred milliseconds, and none of the scripted tests reached one.

## A connected battery followed a superseded setpoint for 13.6 s

Found by `hold_overrun_ms` in a benchmark in which no battery was cut off for more than 6 s. A battery
with a round trip close to the delivery window applied one setpoint, missed the deadline of the next,
and was classed as a slow link. Nothing was sent to it after that, so it ran until its lease expired.
P2 held, since nothing started late. The fix lets a renewal shorten a lease: stopping needs no
deadline. The next run, 1,800 batteries with two gateway kills, reported 1.0 s.

## A feasible instruction was refused after a gateway was killed

Found once in 46 faults under load, with half of the fleet on the killed gateway. Its batteries were
journaled as offline after 3 s, although they keep their leases. They now stay available for 6 s,
which is about the shortest remaining lease. The refusal was not reproduced, so that the 3 s was its
cause is an inference.

## A rule that no test covered

Four rules were removed from the Java code, one at a time. Three removals failed 6, 25 and 15 of the
50 tests. Not counting a deregistered gateway for one more window failed none, because the leader
deregisters only after two windows of silence. The barrier now has a direct test for it.

## Probes kept batteries on a cut-off gateway

With a gateway partitioned for 22 s, most batteries left after 6 s of silence, but readings still had
a p99 of 21.5 s. The gateway kept probing slow links every second, which hid its silence from those
batteries. It now probes only under a grant.

## A delayed grant set a gateway's clock back, and valid readings were refused

Found by the history checker in the full reconnect storm on an overloaded machine: three gateways
refused 327 valid readings, which the batteries then deleted. The refusal reason was not logged, and
the cause came from reading the code. A gateway took journal time from every grant as of its
*receipt*. A grant that waited several seconds in a busy gateway's socket set the clock back by that
much, so live readings looked like readings from the future. Grants with a round trip over half the
delivery window are now ignored, which bounds the error at 125 ms.

## A region got no setpoints for 3 s on an overloaded machine

Found by the history checker at 180,000 batteries, with a load average of 70 on 32 cores: two instructions
were unsent for 3 s, and only 49,000 setpoints a second left ten gateways. The cause is not established.

The first guess was the pacer, which allows only 3,600 setpoints a second for each gateway when every answer is
late. It was wrong: the run had field links, which are not paced. Pacing now ends anyway when a fan-out is
500 ms late. Reading the code also showed that a region superseded during its fan-out kept its early due time,
so it could starve the others. A region that has had a turn now queues again. The overloaded run has not been
repeated since. A later reproduction pointed to a receive livelock; see [collected-gateway.md](collected-gateway.md).
