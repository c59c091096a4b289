# Revising a measured baseline

## The problem

The leader measures a baseline from telemetry, with the stored own use of silent batteries. Late readings and meter corrections then change what a region is known to have output in those seconds, and no revision followed them.
An idle region earned 278 pence in each period of 10 s after an outage, and a corrected meter was paid for its own correction.

## Options

Only the last was built. The others were judged on paper.

| Option | Result |
|---|---|
| Settlement reads the measured seconds itself | They are usually in an earlier period, and under continuous dispatch days earlier. A bundle would need another period's 9 GB, and a seal would have to list periods that its headers do not name |
| A meter correction carries the baseline's change | It leaves late readings, which have no proposal, and readings that arrive after the approval |
| The measurement lists its silent batteries | Gateways report sums, so the leader does not know who was silent in which second |
| **Settlers compute it again, and journal the result for the period** | A bundle stays a function of its own period's entries. `audit` checks the new value as it checks the leader's. The revision comes one seal later |

An entry names the seal whose readings it used, and the greatest seal wins, so three settlers need no order. Each revision of a period is checked again, which also repairs a value that was outdated when it was journaled.
A new baseline can reverse a second's direction. The period's readings are then summed again, and the revision is stored whole.

## Which value

Always replacing the leader's value with the readings' mean would revise every instructed period, because telemetry is about 2 s old. So a measurement changes only if a reading is late or corrected.

The readings' sum alone would drop the batteries that never report, and those that joined later. What the leader assumed for them is the difference between its value and the timely readings.
My first version shared that equally, and a tester showed that this spoils a right value: late readings of 0 J took the part of five newcomers, and 2 MW became 1.17 MW.
The second took an offline entry's own use for what the leader had assumed, and replaced it with the readings. But that entry is from another time, and the leader also measures readings that are journaled late: [1.17 MW became 0.59 MW](bugs/own-use-of-another-time.md).
A revision now moves to the nearest value that the readings allow, with each missing one anywhere within its battery's rating. The truth is among those values, so no revision and no selection of readings ends further from it than the leader was.

The result is exact once every battery has sent its readings, apart from offline ones without a reading in the instructed period. That period counts them at their own use, and so does the revision.
Until then the others' ratings hide that much of an error, so an outage may stay uncorrected in a region that has newcomers or lost readings.
Journaling what the leader assumed for each battery that falls silent would close that gap. A meter correction of a battery that has no reading in the measured seconds, or was in an instructed region, changes nothing.

A battery that never sends its measured seconds keeps its stored own use, so withholding them can pay. No rule avoids that: its journal equals that of a battery whose meter was off, and that must cost nothing.

I first took every offline entry at its word. But 0 W stands both for a battery that has never connected, whose first value the leader adds later, and for one whose own use the leader has dropped.
A revision would have lost the former's part, and brought the latter's back. Whether the battery reports in the instructed period tells them apart.

## What it costs

Each settler reads a measured period again, from the first measured second on, whenever that period or one that uses it gets a revision. It does so on one thread, which pauses three times as long as it worked, so a large fleet's
revisions are batched. Evicted files are fetched from the archive. This was not measured on a large fleet. A measurement that no period has used for a day is not looked for in later ones.

A settler with an empty disk checks the last 8 seals, and leaves earlier ones to its peers.
