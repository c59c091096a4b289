# An early reading displaced a true value that arrived as backlog

**Found by** the model that [moved early readings to the shard](blocking-early-reading-displaced-true-one.md), as a cost of that fix.

**Symptom.** A battery sent 0 J for a second 12 s ahead. It restarted, and sent the true 3,000 J as backlog. The journal had 0 J. The same
happened to any true value while the shard held 524,288 early readings, which ten clocks that are 14.6 hours ahead can fill.

**Cause.** Only a live value replaced an early one, and only until 60 s after its second. All leads shared one limit.

**Fix.** The first value that is not early counts, live or backlog. An early reading waits for the cut of its period, and leaves after 60 s only
while over 262,144 wait. Capacity for another 262,144 is reserved for leads of at most 5 minutes.

A true value in a backlog has the same bytes as an altered copy of the early one, so one rule must cover both. An early value was not measured
in the second that it names, and the protocol lets a battery report a second again only after a restart. So the later value is preferred.
The simulator's checker, which rejected this once before, now lets an altered copy count only if its original was still waiting as an early
reading when the battery sent it. Its workload and seeds are unchanged.

| Rejected option | Why |
|---|---|
| Replace only after a new `boot_id` | It needs a new entry type and snapshot. A backlog may come without a status, or from a third boot. |
| Tell the battery to keep an early reading that finds the set full | 146 batteries on British Summer Time fill a shard. Each Paho hub with such a battery would then [block](early-reading-outlives-retirement.md). It sends its queue in order, so the early value would still precede the true one. |

**Cost.** A differing backlog value now replaces an acknowledged early one. A cut may have to move 262,144 readings, at about 100 ms for each
16,384. The set's bound rises from an estimated 40 MB to 60 MB.

**Left open, until readings got [a rank](../early-reading-rank.md).** An early reading must count in its period's statement, and the released algorithms count the first value in a reading batch.
So no fix is possible for a true value that arrives after that seal. An early value also stands if it found the set full, or if it left a set of
over 262,144 before the true one arrived. Removing those bounds needs a set on disk: 90,000 batteries that are an hour ahead have 324 million.

**Tests.** `EarlyReadingTest.journalsATrueValueThatArrivesAsBacklog`, and in `MeteringTest` `firstBacklogValueReplacesAnEarlyOne`,
`releasesEarlyReadingsBeforeTheirCutOnlyIfManyWait` and `longLeadsLeaveRoomForAShortOne`.
With a Paho hub on real processes, the statement had all 15,000 J.
