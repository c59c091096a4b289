# A baseline for the batteries that a region has

## The problem

Testers showed eleven ways in which an idle fleet was paid, or an exact one charged. A measurement was the sum of whichever batteries reported, it was fixed at acceptance, and an offline battery
had an equal share of it. [Each battery's own use](own-use.md) is now replicated state. This page is about the rule that uses it: `pay-as-instructed/5` and `gb-balancing/4`.

## When a measurement applies

| Option | Result |
|---|---|
| Keep the rule, and journal a booking's first measurement late | A period without a leader would have no baseline, so an outage would cancel the charge for not delivering |
| One measurement for each period, replaceable until its first instruction starts | A second booking 25 minutes later has the first one's. A battery that first connects during an instruction is paid for its own use |
| **Each second uses the last measurement that was journaled before it** | No fixing index. An entry never changes a second that a settler has summed, unless it is the period's first. The statement needs a list, `baseline_changes` |

The operator no longer knows a measured baseline at acceptance. An imported one is still fixed then. The entry at acceptance remains as the value for a start without a leader.

## How a measurement follows the batteries

| Option | Result |
|---|---|
| The sum of the stored own use, without a mean | Each value has its own time, so an auditor has no seconds to compare it with. It is now only the fallback |
| Discard the samples when batteries move | A region under an instruction gets no new ones |
| Scale by the number of batteries | Wrong for unequal homes, such as nine houses and a depot |
| **Keep powers relative to a running total of transferred own use** | One `long` for each region. A move, a retirement or a first value shifts every earlier sample, and the journaled mean, by that battery's part |

The leader journals the relative mean in entry 109 every minute and with each baseline, under any algorithm. A new leader continues it as if it were its own samples.
A restore empties those entries after a gap, because the total may differ. The baseline of the next period includes the planned moves, so it is right even if no leader runs at the boundary.

I first assumed that telemetry and the stored values always have the same batteries. `SteadyHomesTest` showed two samples after each move that were off by the moved homes' use: 106 W in a mean of 9,561 W.
A first value likewise follows its first reading by 1.5 to 6 s, and would count twice. Samples within 10 s of either are left out. The test then failed one seed of 24, in which a move was planned in a period's last second
and the replacement came a second late. The leader now visits no region until the period's due changes are applied, and 150 seeds pass.

## Offline batteries

Two properties conflict for a listed battery: its readings outrank the assumption, and removing a reading never raises the net. If a reading can lower the net, withholding it gains.

| A listed battery counts as | An idle fleet can gain |
|---|---|
| No worse than its part, whatever it reports | All that the battery does against the instruction, without withholding anything |
| Its readings, and its own use for each missing one | The same by withholding, and more: a coarse meter could send its steps and withhold its zeros |
| Full power against the instruction | Nothing, but each dead battery costs a fleet that delivers its level |
| **Its readings if a window has them all, and otherwise at most its own use** | Only what a battery does against the instruction in windows for which it never reports |

Under the last rule a silent battery delivers exactly nothing, and no assumed reading ever completes a delivery. The limit of a tenth of a region [was removed later](bugs/offline-beyond-a-tenth-was-charged.md).
A false own use is limited to the rating, so it gains no more than a false reading would, and the audit counts it in its comparison with the baseline.

## Coarse meters

A meter shows the energy of a span only to within one step, so two homes whose use differs by less than a step in the measured seconds can have equal readings. No estimator separates them.
For six homes with steps of 10 Wh that is about 120 W over 5 minutes, and 3.6 kW over 10 s (computed). A change of leader no longer shortens the span. A short first pause still does, and stays a known issue.

## What it costs

An offline entry has 8 bytes for each battery, where it had 4. An idle region adds 28 bytes a minute to the journal, and a booking's start up to six small entries for each 16 regions.
A verifier reads a period's readings a second time if a measurement lacks over 5% of its timely readings, or does not match them. None of this was benchmarked.
