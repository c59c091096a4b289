# Unequal homes in the projection

## Problem

The projection divided a region's measured baseline pro rata to power limits, but each home drains only its own battery. With half of the homes at 2,900 W and half at 0 W, a booking of the whole offer got 87%.

## Decision

A region's batteries are divided into bins by own use over capacity, and each bin has its own rows. A row's homes take the sum of their own use between spans. The difference between the measured
baseline and the sum of all own use is shared pro rata to capacity, and only where it takes more. Homes that use and homes that charge are separate flows.

| Option | Verdict |
|---|---|
| A row for each battery | Exact, but a plan's cost is in proportion to its rows |
| Applying the first gap to each battery, and grouping afterwards | A declaration has 97 different first gaps, and later gaps would still be shared |
| Bins at their highest rate | Never too high, but by estimate four bins overstate the use of skewed homes by over half |
| Bins at their mean rate, cut at the mean of the widest bin in a sample of 256 | Chosen: 16 bins in a small region, and 4 in one with over 64 rows |
| Own use under an imported baseline too | Rejected. It serves bookings that are hours ahead, and a kettle of this minute would empty its battery by then |

Against each battery stepped through time, in 1,600 offers of `ReferenceFleetTest`, an offer was within 0.01% on 15 batteries, and from 98.7% to 102.1% on 150. The error of a bin vanishes as the
booking nears, so the [periodic check](booking-monitor.md) reports what it hid.

## Cost

One region of 6,000 batteries of 12 models, in CPU time of one run on a busy machine. Both columns have the same measured baseline.

| | Equal homes | Own use of each |
|---|---|---|
| A snapshot, on the node thread | 0.02 ms | 0.26 ms |
| The check of 48 blocks, with the snapshot | 0.1 to 0.3 ms | 0.4 to 0.6 ms |
| Declarations beside 48 blocks at 15% of their offers | 111 ms | 211 ms |
| Declarations beside 48 blocks, sold out | 545 ms | 2,148 ms |

An instruction for now in a region without bookings needs no snapshot.

## Wrong guess

That an offline home could be left out because it may be switched off. The split and the statement count it, so the reference found imports of 93% to 96%. It now counts, but only against a level.
