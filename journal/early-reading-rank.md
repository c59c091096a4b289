# A reading's rank is journaled

**Problem.** A battery whose clock is ahead reports seconds that have not happened. After a restart it reports them again, with the true
values. The shard held an early reading back until its period's seal, and then wrote it as an ordinary one. From then on nothing recorded that it had been
early, so the shard dropped the true value as a duplicate. The same happened at once when 524,288 early readings were waiting, which ten clocks on a wrong
time zone can cause. Two expected-to-fail tests showed both. [Three fixes](bugs/early-reading-displaced-backlog.md) had only moved these bounds.

**Decision.** The missing fact is in the journal. A batch of early readings ends with a marker byte, and the shard deduplicates each rank separately:
an early reading is dropped if its second has any value, and another reading only if its second has one that is not early. `pay-as-instructed/4` and
`gb-balancing/3` count the higher rank wherever it is in the journal.

| Option | Result |
|---|---|
| Write every early reading to a marked batch at once, and delete the waiting set | The simplest, and the first plan. But the released algorithms count the first reading in the journal, so under them a true value would lose even before the seal, where it wins today. An upgraded cluster keeps such an algorithm until its last booking ends. A reading for a later period also adds an early range to the carried state and to that period's bundle. |
| The same, and let the released algorithms read the marker | It changes frozen algorithms. |
| A waiting set on disk, without a limit | It does nothing for a value that arrives after the seal. |
| A new entry type instead of the marker | Settlers read late payloads again without their headers. |
| **Keep the wait, and mark what leaves it** | Chosen. The released algorithms behave as before. Under the new ones the wait and its limits change no amount, and only save duplicates. They can be deleted once no period can start under a released algorithm. |

**The seconds of early batches are not paged out.** A copy can be early only until its second, at most 15 hours ahead, and settlement drops a repeat anyway. So
they are a second set of intervals in memory and in the snapshot, which keeps only each battery's newest interval once it has 524,288 gaps. A set in the
leader alone was simpler, but a new leader would repeat a batch whose removal from the waiting set was lost, and the simulation could no longer require one value of each rank.

**A wrong guess.** The leader first appended its early batches last, to help a true value under the released algorithms. One of 150 simulated seeds then found an early
value behind the true one of its second. No amount was wrong, but the rule "an early batch holds only first values" is simpler, so they are appended first.

**Costs.**

- A second with only an early value stays a gap in the shard's intervals, at 6 bytes. A clock that stays ahead makes one gap.
- If the acknowledgement of an early reading is lost, and the battery resends it after the seal, the copy is not early. It yields a correction that changes no amount.
- Under a released algorithm, a true value after the seal also yields such a correction.
- An early reading that an older version had already put into a batch has no marker, and stands.

**Tests.** `MeteringTest.journalsTheFirstValueOfEachRankAfterACutAndARestart` and `journalsTheTrueValueOfAnEarlyReadingThatCouldNotWait` failed first.
`EarlyReadingTest.journalsATrueValueThatArrivesAfterTheSeal` was an expected failure. The simulation's altered copies now replace early values after
seals too, and it requires each statement to count the value that its algorithm prescribes.
