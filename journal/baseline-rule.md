# Paying against a baseline, with readings missing

## The problem

A home battery without a setpoint covers its home's load. `pay-as-instructed/3` paid for the whole level, so it paid for the homes' own use, and it counted only readings that name an instruction.
Subtracting a baseline fixes that, but opens a hole. A missing reading counted as 0 J, which is below any exporting baseline: a silent fleet would deliver every instruction to export less.
`gb-balancing/2` had that hole already, and a second one: it compared the period's totals, so an idle fleet delivered an export followed by an equal import.

The new versions had to have two properties. Output equal to the baseline earns nothing, and removing a reading never raises the net. They also must not ruin a fleet of which a few percent are offline.

## Missing readings

The figures are computed, not measured. They are for 5 kW batteries with a baseline of 0.7 kW each, of which 3% deliver their share and send nothing. The last column is for an idle fleet in which a tenth of the homes import 2 kW from panels.

| A missing reading counts as | Pay lost at a level of 4 kW | At 1.7 kW | At 0 W | What an idle fleet can earn |
|---|---:|---:|---:|---|
| 0 J | 3.6% | 5.1% | 0 | All of any level below the baseline, by silence |
| Its share of the baseline | 3% | 3% | 3% | 0.27 kW a home, by withholding the importers |
| Its share, and no battery counts below its share | 3% | 3% | 3% | The same, with complete readings |
| The worst eligible reading | 41% | 100% | 100% | Nothing |
| The worst eligible window | 9.2% | 23% | 26% | Nothing |
| **The same, but no delivery if it was journaled as offline beforehand** | 3.6% | 5.1% | 3% | Only what offline batteries really do against the instruction |

My first idea was an allowance, such as forgiving the first 5% of missing readings. It cannot work. If removing a reading never raises the net, then the net of incomplete readings is at most that of every
way of completing them, the worst included. Whatever forgives a missing reading must equally forgive a real one at full power the wrong way. So the fourth and fifth rows are forced, unless something other than the readings says which batteries count.

That something is an entry. Three seconds before each period, the leader lists the batteries that its availability state has as offline. Such a battery counts as no worse than idle, with or without readings,
so both properties hold for the readings. Details:

- Leaving listed batteries out altogether was rejected. After a gateway's failure at a boundary, they would be dispatched and unpaid for half an hour.
- "Idle" is the less favourable of 0 J and an equal share of the baseline, because a measured baseline omits offline batteries and an imported one includes them.
- At most a tenth of a region counts. The aggregator writes the list, and could otherwise list every home that imports. The statement prints the count.
- The leader lists nobody in mid-period, which would make a disconnection pay. Most such batteries upload their backlog, and the correction restores the money.

## Meter steps

A meter that counts whole watt-hours reports 7,200 J in some seconds of a 5 kW battery. Those readings were over the rating, and 45% of 16 kW was settled. A reading may now be one step of 10 Wh above 110%.
Each battery's sum in a window is capped at 110% plus one step, or a battery could claim 41.5 kW in every second. The cap applies in both directions, which is what makes the fifth row so much better than the fourth.
One lost reading still costs 41.5 kJ, and must: on a 10 Wh meter, one reading can hold a whole step.

I worked through three ways to keep the existing sums for each region and second, and to add a battery's totals for a whole window. In each, removing a reading outside the instructed seconds lowered a penalty or raised a relief, which breaks the second
property. The cap needs each battery's sum over exactly the seconds that are assessed together. So the directions must be known before the readings are summed, and market entries are now read first.
A settler that sums before the seal checks that no past second's direction has changed, which a cancellation can cause, and otherwise starts again.

The sums take 8 bytes for each battery and window, and twice that in a window with both directions. That is why `/4` allows at most 60 windows. A complete sum within its cap is folded into its region's before it is saved, so saved totals stay small.

## Early readings

An early reading must yield to a true one that arrives later, even in a correction, so its value must be kept. A map by battery and second would take 24 bytes a reading or more. Settlement keeps the early batches as they were journaled instead,
counts them after all others, and takes them back before a correction adds readings. The rank is a byte of the payload and not an entry type, because a settler reads late payloads again without their headers.

## `gb-balancing/3`

I had assumed that less delivery always means less money. It does not: a bid at a positive price is paid for by the provider, and the Code refunds what was not delivered. So this algorithm bounds the delivery from both sides and takes the
cheaper one, pair by pair. An idle fleet still earns the spread of an acceptance that the operator undoes. The Code intends that, and it is the only exception to the first property.

## What it costs

The goal was no loss of speed, and it was missed. These runs are of one period of 180,000 batteries in which every window has both directions, on 8 cores of a machine with a load average of about 100.
Wall times there say little, so the first table has user CPU seconds of `rubicell verify`, from alternating runs.

| Verifier and ruleset | CPU, s | Memory, MB |
|---|---|---|
| The previous release, `/3` | 8.87, 8.84, 8.76, 8.80, 8.20 | 510 to 540 |
| This one, the same bundle | 9.38, 9.58, 8.58, 7.92, 9.75 | 540 to 570 |
| This one, `/4` | 10.45, 11.01, 10.97, 9.68, 9.80 | 680 to 720 |

| | `/3` | `/4` |
|---|---|---|
| Settling the whole period after its seal, in two runs, s | 5.6, 4.6 | 7.6, 6.3 |
| A correction of 200 batteries, in one run, s | 1.3 | 1.0 |
| Saved totals, MB | 2.67 | 2.15 |
| Bundle, MB | 840.90 | 840.91 |

Both rulesets gave the same net for that period, whose baseline is 0 W. A profile shows no single cause: the passes over the window sums take 4% of the samples, planning the directions 3%, and the collector copies 86 MB more.
Not tried: folding a window into its region's sum as soon as it is complete, which would keep only a few windows in memory, and saving the totals on several threads. At 2,000,000 batteries the sums would take up to 960 MB; that was not run.

I moved the hot loops to a new class and nearly lost the optimizing compiler for them: `bin/verifier-directives.txt` lists the classes that may use it.

## Checks

`BaselinePropertiesTest` checks both properties for 40 seeds, with reversals within a second, coarse meters, stuck inverters and prices of either sign. It adds readings in twelve corrections, so it also covers the saved totals.
Valuing a missing reading at 0 J failed 13 of its tests. Valuing it without the step failed none, until the generator withheld whole steps; then 7 failed.
`BaselineRuleTest` has the worked cases, and `PythonVerifierTest` compares the two verifiers on random journals. One model wrote both verifiers' code for this rule, so they are less independent than for the older versions.
