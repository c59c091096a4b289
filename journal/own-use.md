# A home's own use belongs to its battery

## Problem

Four parts each estimated what homes draw: the baseline meter, the control loop with one mean for a region in the leader's memory, each gateway for its own batteries, and the
projection. Each went wrong when the set of batteries, a gateway or the leader changed. After a rolling restart, a level of -5 kW gave +33 kW. `HomeEstimate` had
gathered three thresholds and a 45 s window to guess which homes were missing, and took a move for an outage.

## Options

| Option | Result |
|---|---|
| Restore the mean from the last split's terms | Not built. It repairs one failover, but knows nothing of moves, outages or unequal homes |
| Journal the mean | Not built, for the same reason |
| Each gateway gets the journaled values, and sums them for the batteries that it cannot measure | Not built. Nobody would sum the batteries of a lost gateway |
| A value for each battery, and the split still counts held batteries times the mean | Built first. In `HomesTest.followsAChangeOfTheHomes`, a rotation was 750 W off at 8,000 W, because the three homes that it released were not the mean |
| **A value for each battery, which the leader's sums and the split both read** | Chosen |

Entry type 104 lists changed values in two packed columns, and `OwnUseTable` keeps them by region offset. Each gateway says for each battery whether its sums hold that
battery's own use (`OwnUseState`). `TelemetryMerger` keeps the journaled values summed by that state, so the baseline, the loop and the reported error each add what the live sums lack.
A split subtracts the values of the batteries that it holds, and `HomeEstimate` is gone.

## Cost at 2,000,000 batteries

A program called the production classes for 330 regions of 6,061 batteries behind 168 gateways. These are thread CPU times, as the range of five rounds after three of warm-up,
on a saturated machine. No cluster of that size has run with this change.

| Work | Thread | Time | How often |
|---|---|---|---|
| Apply 20,000 values | Node, on every replica | 0.5 to 1.0 ms | At most once a second |
| Copy every region's table for the worker | Leader's node | 1.1 to 4.5 ms | Only changed regions: about a tenth a second at the full rate, and all at an election |
| Sum the held 80% of every region | Leader's node | 2.3 to 2.5 ms | Once or twice a second |
| Sum every copied table by state | Worker | 9.2 to 9.8 ms | As the copies |
| Take 200,000 reported values | Worker | 13 to 21 ms | From 67,000 a second, and about 400,000 if every home keeps changing a little |
| Take 200,000 changes between held and released | Worker | 44 to 70 ms | As often as splits change batteries |
| Encode 20,000 values | Worker | 1.4 to 6.0 ms | At most once a second |

20,000 random values of up to 3 kW take 43 KB, so the journal grows by at most about 3.7 GB a day. A snapshot grows by 4 bytes a battery. A split with unequal homes
may need up to two more drafts, and every draft one sum of its held batteries; that was not timed.

In simulated time, 1,000 field batteries with homes held 32 random levels under 8 new seeds. A third of the meters had steps of 1 Wh, and 1% of the inverters were stuck. Each build ran once.

| Build | Error of 288 windows from 30 s: p50; p99; maximum, % | From 20 to 30 s: p50; maximum, % | Re-splits a minute |
|---|---|---|---|
| The last release | 0.08; 0.63; 0.96 | 0.22; 0.95 | 8.5 |
| With the table, and the longer waits for ramps and late responses | 0.09; 0.61; 1.33 | 0.31; 1.76 | 10.2 |

## Details that decided the result

- **The split says which batteries are held,** and not the gateways, whose view is 1 to 2 s old. The output with no battery held is the same in both views, so no delay has to be guessed.
- **The sums carry the copy of the table that they were computed from.** With the applied table instead, a value that had just changed would be added and subtracted with different results.
- **A held battery's last value is sent at once.** It does not change again, and would otherwise arrive up to 30 s later and cause a re-split.
- **A new leader starts from the journaled term** until a gateway reports, which saves a re-split of every region at each failover.

- **Small changes need a short interval too.** With only changes of an eighth sent before the 30 s cycle, a rolling restart moved a region of 40 homes by 2.8%.

## First connection

A held battery cannot be measured, so a battery's first value must be committed before any split can hold it.

| Option | Result |
|---|---|
| Refuse instructions until the region has a baseline | It does nothing for a battery that first connects during one |
| Count every unknown own use as 0 W | Built first. After an upgrade under an instruction, all values are unknown, and the homes would be paid for |
| Offer no battery without a reading | Firmware that uploads only backlogs would never be dispatched |
| Wait for a precise value | A reading of 0 J may be from a meter of 10 Wh, so every battery without a home would wait 7 s, and those 7 s say little about such a meter |
| Journal 0 W for a first reading of 0 J | Its later value would be a change and no arrival, and a long measurement would lack it for up to 5 minutes |
| **Offline until a value or `NO_OUTPUT` is reported, and journaled before availability** | Chosen |

The first version gave `NO_OUTPUT` after one reading of 0 J, or 2 s without one. That was [biased](bugs/unmeasured-homes-are-paid.md), because most first readings of a coarse meter are 0 J.
Such readings are now awaited under an instruction, and once any battery of the region has shown a home at that gateway. Otherwise all its meters read 0 J, which hides about one step of energy in total.
Awaiting them always would remove that error too. It would delay every fleet without homes by 5 s, and was not tried against the system tests, for lack of time.

First values bypass the limit of 20,000 a second, or the last of 2,000,000 batteries would wait 100 s after an upgrade. They are appended in parts of 16 KB, like the availability that follows them.
A gateway repeats all values to a new leader, because it does not learn which were committed. By the table above, that adds 13 to 21 ms on the worker for each 200,000 batteries.

## Offline homes

The first version counted an offline home for as long as it was enrolled, and reported it as delivered. A model acting as a tester switched off 5 of 20 batteries, and a level of 20 kW gave
10 kW with no shortfall. The last release had dropped such homes after 45 s.

No timeout is right for both causes. A battery that has lost its link and one that is switched off look the same until the first returns with its readings.

| After a short timeout | Switched off | Only the link is lost |
|---|---|---|
| Keep the value everywhere | The output is short by it. The change from the baseline is right, and so is the pay for up to a tenth of a region | Right, except for the home's change since its last reading |
| Drop it everywhere | All is right | The output is too high by it, and its late readings are paid as delivery. A payee could cause that |
| Drop it from the loop only | The output is right, and settlement charges or pays the difference | The output is too high, and settled as such |

The first row is kept, because it keeps the baseline and the delivery on the same batteries. For a switched-off battery, the level is therefore held worse than in the last release. That is a limit:
until the battery returns, the cluster's inputs are the same in both columns, and the right outputs differ. `shortfall_w` does not count an offline home, so the operator sees the doubt.

The value expires at a period's start once the operator has excluded that battery, or after 12 hours offline, so that dead batteries do not accumulate. A link outage of over 12 hours then has the second row's error.

| How it expires | Result |
|---|---|
| The leader counts the hours, and drops the value 8 s before the period | Built first. Each election restarted the count, and for 8 s the baseline lacked a value that the offline list had |
| At once on an exclusion | Not built. The period's offline list has one value for each battery, so an exact import would be charged for it until the period's end |
| **The period of expiry is journaled in advance** | Chosen. The baseline and the list of any period follow from replicated state, whenever the value is then removed, and under any leader |

## Instructions without a pause

Such a region keeps its measurement, although its released batteries have newer values. Two ways to follow them were designed, and neither was built.

| Option | Why not |
|---|---|
| Add each change of a stored value | An audit has no readings for the batteries that are held again, so it would have to accept any baseline of such a region |
| Add the changes of the batteries that are released now | It needs each battery's value at the measurement, follows only the released share, and a revision from late readings would remove it again |

## Wrong guesses

- That gateways need no journaled value at all. With a dead time of 18 s, a battery that arrives still shows another gateway's setpoint, and only that value tells it from a home.
- That a stuck inverter is always seen not to move. One whose output changed once just after it connected had "responded", so the evidence is now an output that is far from its setpoint.

## Left open

A new level does not offset the batteries of a lost gateway, which keep their former power until their leases end. The leader would need the last setpoint that each of them got,
and a re-split at each return. `OwnUseTest.offsetsTheBatteriesOfALostGatewayUnderANewLevel` shows it. It was not attempted, for lack of time.

These are avoidable too, and open:

- An exclusion acts only at the period's end.
- `unresponsive_w` lacks an inverter that has changed gateway since it became stuck, because its output is by then its journaled own use.
- A battery with a long dead time and a coarse meter that reconnects before its first step can still become `not_delivering` after 22 s. That was read, and not run.
