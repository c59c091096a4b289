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
