# Projecting energy through a schedule

## Problem

At first each booking was checked against the present charge, so 470 kWh were sold from 28. The first projection then followed two sums a
region, and assumed that all batteries empty by the same fraction. That sold power that would not exist. On real processes, with four batteries of 320 Wh
and four of 16 kWh, all of 5 kW:

| First booking, 75 s | Offer for the next 90 s, and the part delivered: by sums | By time to go |
|---|---|---|
| 40 kW | 40,000 W, 65% | 25,733 W, 100% |
| 20 kW | 40,000 W, 86%: the split drained the small ones | 40,000 W, 100% |
| -15 kW, small ones nearly empty | 23,632 W, 100% | 34,450 W, 100% |

## Decisions

**Water filling by time to go.** A battery's time to go is its usable energy over its power limit. In one direction, taking the longest first leaves
the most for every later schedule (Evans, Tindemans and Angeli, IEEE Transactions on Smart Grid 11(1), 2020). One step finds the common time to go
by Newton's method, in a few passes over the rows and with no sort. A ramp counts as its peak for the time that moves its energy, as the split scales it.

**A histogram that the journal's changes keep.** Its key is the planned region, the C-rate of each direction in half octaves, and the charge level. A change
of availability adds to eight sums. That needs no worker and no copy that could be stale, and the planned region in the key replaced the leader's index of moves.
Restrictions can be another part of the key, and a baseline another `Flow`. Up to 64 classes of batteries are their own rows.

| A cell of the histogram as | Error, computed for the worst case | Verdict |
|---|---|---|
| One battery with its sums | Oversells by 8.6% | Not conservative |
| One battery with its shortest time to go | Undersells by 29%; 6% needs 36 times the cells | Too coarse, or too slow |
| Up to three batteries at the ends of its range of C-rates | Undersells by 8.6% at one duration, and loses no energy or power | Chosen. It offered at least 97.6% on fleets of 77 to 124 models |

**Augmenting paths for a schedule that reverses.** Before an export, an import should fill the batteries with the shortest time to go for export; before another import, it should not.
No fixed priority is optimal. So each flow is divided by time to go, and what it then lacks is found as in a maximum flow, by exchanging rows' shares of earlier flows. Earlier flows keep their
totals, so a shortage stays with the same booking as time passes. A schedule that lacks nothing costs what it did. `RandomBookingTest`'s scenarios against a linear program, with 1,000 seeds, or 600 where there are 3,588 offers:

| Schedules and method | Offers | Under 90% | Bookings below the offer refused | Mean |
|---|---|---|---|---|
| One direction | 5,882 | 0; the least was 99.9% | | 99.999% |
| Both, the best of four pairs of priorities | 5,976 | 106 | 19 | 99.3% |
| Every choice of priority for each block, at exponential cost | 5,980 | 44 | | 99.8% |
| Paths in units of 9 J, so that an import's 10 J are whole | 3,588 | 23 | 2 | 99.7% |
| Paths in joules, rounded in each flow's favour | 3,588 | 6 | 0 | 99.95% |
| Also cycles that move losses | 3,588 | 1 | 0 | 99.99% |
| Also longer steps along cycles, and bisection after Newton's last step (chosen) | 5,980 | 0; the least was 97.2% | 0 | 99.995% |

It is not a pure flow problem, because an import needs room for its losses: a full row can store more if it exported less before. Hence the cycles, and the repair of earlier flows after a path.
The result is therefore not proved optimal, but each row is stepped through its shares, so it is always feasible. A pure network would oversell batteries that lose under 10%, or undersell by a tenth of the stored energy.
With 70 to 100 models, 72 offers were at least 91%. A re-split plans again from the estimated energies, gives each group of batteries its share, and orders by time to go within the group.

**No limit of steps, and no search on the node thread.** At first all plans of an offer shared 400,000 steps, about 3 ms, because one offer took up to 200 ms of the node thread. Beside 48 reversing blocks,
the offers then totalled 50% to 99% of an unlimited search's. These are 48 blocks, booked in random order at up to their offers, on 12 models whose C-rates differ by a factor of 64, as in `OfferCostTest`. Times are CPU time on a busy machine,
as the range of four schedules' means, and the greatest.

| Without the limit | One plan, ms | One offer, ms |
|---|---|---|
| As it was | 1.3 to 2.7; 30 | 14 to 27; 402 |
| Paths searched with a bit for each row, and only the changed flows replayed | 0.7 to 1.0; 4.3 | 5.8 to 8.1; 117 |
| Also the offer planned last, in one plan, and then verified in order of time | | 2.7 to 5.9; 52 |
| Also a probe 4% higher, with the old search if that fits | | 4 to 9; 64 |

With C-rates within a factor of 3, an offer takes about 1 ms. Against HiGHS, the third row left 23 of 384 offers under 90%, and the fourth 10. With 600 paths and 10 attempts instead of 200 and 6 it leaves 7, at about 1.5 times the cost,
and the offers total 99.3%. Of 2,365 offers beside 40 blocks on 5 to 8 batteries, 18 were under 90%, and 2 bookings within their offers were refused. Always running the old search too did not help, nor did planning a short flow or its three predecessors last, nor a row for each class.
On 12 further schedules for each factor, the final version left 2 of 576 offers under 90% at a factor of 3, and 22 at 64, of which 11 were in one schedule. An offer beside over 8 flows keeps a margin of 0.2%: sold to the last joule, one schedule
in 16 then seemed to lack energy after 9 of its 48 bookings, and one offer was 0 instead of 26 MW. Allowing every flow to lack 0.001% instead helped little, and oversells.
The room that an import's losses need makes paths and cycles end in a local optimum. [A linear program](exact-offers.md) now completes them.

A projection copies what it reads, so the node thread only captures it, in slices of 0.3 ms, and background threads search. Queries, warnings and deferred checks all run that way.
An offer is worth nothing if the acceptance searches less, so every booking is divided there too. It keeps its position in the queue, and is divided again if an entry has changed its regions' spans
or added a restriction meanwhile. Single plans remain on the node thread for an instruction for now, a new restriction and a re-split. Only the last is bounded, at 10 ms, which 48 blocks do not reach.

**Newton's method for an offer.** In one direction each joule too many is a joule missing, so one step from the power limit is exact. It replaced a bisection of about 20 projections. After exchanges the slope can exceed 1, and up to six more projections shorten the last step.

**The order only when it is needed.** It changes most setpoints, which the usual split avoids. The leader deducts two minutes of the worst split, and orders a re-split only if something is then missing.

**Energy within a level is followed from the setpoints.** These are the least parts of a booking that were delivered, with every battery at the lower end of its level:

| Re-splits are ordered by | Schedules | Under 99% | Least |
|---|---|---|---|
| Journaled levels | 48 | 8 | 67% |
| Followed energy | 48 | 0 | 99.9% |
| The same, after an instruction for now | 120 | 6 | 77% |
| Also keeping the levels at that instruction, an early re-split, and no change of order that moves a shortage | 120 | 0 | 99.5% |
| Followed on the leader alone, with a change of leader | 40 | 1, and one at 99.0% | 76% |
| Followed on every replica, with paths and a change of leader, both directions (chosen) | 40 | 0 | 99.6% |

The estimate is replicated state, which each applied re-split advances. Journaling it instead would add two columns to every re-split. It takes 9 bytes a battery in a snapshot, in regions with bookings only.

**Losses become room at the next export.** Deducting them on import frees 10% of each block's capacity again, so consecutive blocks could import 1/0.9 of the free capacity.

**A baseline is a flow that no split controls.** Between spans, it takes from each row pro rata to its power limit, down to the end of the last charge level. An imported baseline counts in both directions, since
otherwise a day's cycle would leave no offer for tomorrow. A measured one covers minutes, so it only deducts. Ignoring it sold 28 kWh of which the homes used 20 first (`HomeBaselineTest`).

**Regions divide the total less their baselines.** Pro rata to capacity, a total equal to the baselines' sum moved regions of 4 kW and -2 kW to 1 kW each, and paid for both changes. Such levels are not in proportion to the profile, so
they need the capacity for its whole duration. A profile that only fits in proportion is near the capacity, where baselines change little, and is divided as before.

**A booking's columns are provisional.** They are pro rata to the power limits, and the start entry splits again.

## Cost

`DispatchStateBenchmark` with 2,000,000 batteries and 48 blocks in each region, on 8 shared cores of an overloaded machine. Each cell is the range of the medians of three alternating runs, in ms.
The blocks reverse every 4 hours and use nearly all the energy, which is the dearest case.

| | 40 regions, 8 models: by sums | By time to go | 330 regions, 16,800 models: by sums | By time to go |
|---|---|---|---|---|
| A change of availability for every battery | 158-203 | 110-149 | 446-659 | 479-675 |
| 100 regional splits | 43-57 | 50-72 | 20-23 | 18-21 |
| Bookings at risk, one region | | 0.26-0.37 | | 0.32-0.37 |
| Bookings at risk, all regions | 0.3-0.5 | 1.6-3.0 | 1.5-7.5 | 13-19 |
| A fleet-wide booking | 17-34 | 15-27 | 37-68 | 45-91 |
| Future capacity, one direction | 0.6-0.9 | 14-22 | 15-46 | 118-167 |

A split does no more for each battery than before. In one quieter pair of runs, the 100 splits in 40 regions took 44 and 40 ms. Re-splits of a region with bookings make a few more passes over its batteries, which was not timed.

**An instruction for now waits only for up to 128 spans.** In parallel and without exchanges, 330 regions of 48 blocks still took 13 to 20 ms. Beyond 128 spans, every replica marks the regions as unchecked, by the same rule as the leader,
which then projects them in the background and journals the result. The mark is replicated, so a change of leader loses no warning. That check has no earlier schedule to compare with, so it lists every booking that lacks energy.
Keeping the earlier schedules in replicated state would have doubled it. Holding back the acknowledgement for the result would have kept `at_risk` in the acceptance, and added up to a second to it.
 The dispatch module grew by about 570 lines, although less code was the aim.

**A booking's setpoints are built in the background too,** from a copy of each battery's class. A region whose enrolment has changed meanwhile gets them again on the node thread.
The setpoints were not the main cost: with 330 regions and 4,200 restricted zones, the node thread spent more on copying the restricted batteries for the projections. That copy is now parallel.
These are medians in ms, for 2,000,000 batteries of 8 models and 48 blocks in each region, on 4 cores of a busy machine, in two alternating pairs of runs:

| | Before | After |
|---|---|---|
| The node thread's part | The sequential copy, 43 to 57 with the classes, and the setpoints | 18 to 21 |
| The whole booking, blocks in one direction | 107, 132 | 80, 89 |
| The whole booking, blocks that reverse and are nearly sold out | 165, 170 | 177, 203 |

Instructions for the booking's regions still wait for all of it, because one that passed would make the booking `out_of_order`. Nine tenths of the background's time are the plans of 330 schedules.

## Wrong guesses

- **Floating point,** since only the leader projects. `ArchitectureTest` forbids it in this module.
- **Reading every battery for a capacity query.** Any viewer could then hold the leader's thread for 58 ms, about an election timeout.
- **Keeping all missing energy booked.** A shortage then took energy from the next block too, Newton's method overshot, and 18 of 1,766 offers were under 90%. The histogram was
  suspected first. Only what exceeds the sum of the power limits stays booked now.
- **That the low offers with reversals were such overshoots.** Counting only the first run's shortage made 128 of them instead of 106.
- **That the offers which stayed low with paths needed a linear program.** Three in four were bookings at the power limit that lacked under 10 J, less than a path's unit.
- **That random charges test the split.** They delivered 100% by journaled levels alone, because half a level is hidden on average. Only charges at the lower end showed the fault.
