# Exact offers

## Problem

[Augmenting paths](booked-energy.md) left 1 offer in 100 under 90% of an exact solver's beside 40 reversing blocks, and 1 booking in 1,000 was refused within its offer. A trial on a running cluster also had half of a declared
limit refused, and 3% over another accepted. There were three causes:

- An import needs room for its losses, so the problem is no network flow.
- The offer and the acceptance were different searches. The offer planned the candidate last, and looked higher only if a probe 4% above it fitted. The acceptance planned in order of time.
- The bookable powers are an interval that need not contain 0 W, and only its upper end was published.

## Decisions

**A linear program starts where the paths end.** Its variables are the changes of each row's shares, and the table replays the result in integers. So floating point can lose an offer, but cannot oversell one. It is in
`com.rubicell.numeric`, outside the modules that forbid floating point. A shortage under 10^-7 of the greatest flow, plus 4 J a row, counts as the program's error.

| Solver for 192 rows and 48 blocks, which are 9,216 variables | Verdict |
|---|---|
| A general library | Not tried. HiGHS is a native dependency, and a region's declarations need up to 300 programs |
| An interior-point method on the problem's structure | Chosen: 15 to 35 iterations, and about 12 ms |

In cumulative discharge, a row's matrix has two entries left of its diagonal. Its inverse then costs two multiplications an entry, and all rows sum to one dense matrix of 48 by 48. The elimination is the star-mesh transform, which never subtracts.

**One search gives a range.** Queries, declarations and acceptances all call `OfferSearch`. An acceptance may stop early, but only at a value that the whole search would not go below. `required_w` is the same program with the opposite sign.
Accepting a lower booking with `at_risk` would have needed no new member, but breaks the promise that a booking never takes a later one's energy.

**The program is skipped when it cannot matter.** The paths' last search is a minimum cut but for the losses in the rows that stopped it. If those are under 1/16 of the offer, that is the result.

**Empty or full batteries and baselines stay heuristic.** A row below its usable range must first import a fixed amount, and a baseline stops at a row's end. The program keeps those cases as the paths left them. A plan in order of time then
confirms the offer, because the schedule is planned that way once it is booked, and with baselines it also searches higher.

## Measured

`RandomBookingTest`'s scenarios with 40 blocks on 5 to 8 batteries, whose C-rates differ by a factor of 64:

| | Offers | Under 90% | Least | Refused within the offer |
|---|---|---|---|---|
| Paths alone | 2,365 | 18 | | 2 |
| With the program | 11,711 | 1 | 0% | 0 |
| Also ignoring pivots that are rounding noise, and stopping at a step that has lost its precision | 11,711 | 0 | 94.4% | 0 |

The next scenarios have charge levels 0 and 15, gaps and replacements, as in `OfferRangeTest`, and no exact solver. "Low" means that a plan in order of time fits 11% more.
"Short" means that the schedule seemed to lack energy once the booking was in it. Each cell is per 1,000 ranges, without a baseline, with a measured one and with an imported one.

| | Low | Short |
|---|---|---|
| The program alone, with a minimum in each direction | 4, 164, 65 | 5, 50, 38 |
| Confirmed in order of time (chosen) | 1, 0, 0 | 0, 2, 0 |

No level within a range was refused, and none above it accepted. These are CPU milliseconds for one region's declarations, with 6,000 batteries of 12 models and 48 blocks, as the range of three baselines on a busy machine:

| C-rates within a factor of | Blocks at | Paths alone | The program unless a minimum cut is proved | Skipped under 1/16 (chosen) |
|---|---|---|---|---|
| 3 | 15% of their offers | 213 to 244 | 236 to 613 | 160 to 240 |
| 3 | Sold out | 144 to 275 | 790 to 2,070 | 704 to 1,565 |
| 64 | 15% of their offers | 208 to 266 | 3,147 to 4,052 | 167 to 216 |
| 64 | Sold out | 520 to 2,477 | 5,952 to 16,141 | 1,601 to 13,291 |

So a region that is sold out costs three to six times what it did, on background threads. What stands in the way is that an interior-point method has no warm start, although neighbouring half hours have nearly the same program.

On a running cluster with homes, restrictions and an imported baseline, 96 random half hours of the declarations were tried through a change of leader. No booking within a range was refused, and none 20 W above a limit accepted.

Delivering such schedules in the simulation found two faults of the re-splits: [rounding](bugs/rounding-started-an-idle-battery.md) and [empty batteries](bugs/empty-battery-stayed-out-of-the-plan.md).
Each of 24 schedules with 24 or 30 blocks delivered at least 99.2% of every booking in its last run, but only 4 ran again after the second fix.

## Wrong guesses

- **That a weight of 1,000 protects the other bookings.** A joule that one gives up can be worth thousands to the candidate. The test's own solver had that weight, and overstated 2 offers in 3,918, one of them fourfold. It now has 1,000,000.
- **That the 3% came from a stale declaration.** The table was under a second old. A query for a few regions now computes them again anyway.
- **That a limit itself was refused.** The trial had asked for half of it.
- **That each direction needs its own minimum.** Local optima then gave a minimum in both. If both directions fit, the range is everything between them.
