# Bugs in dispatch and the operator API

| Bug | Found by | Fix and test |
|---|---|---|
| Replicas deleted entries that only one settler had archived, possibly to one disk | Reading the code against the archive's design | The majority's index counts. `restoresIdenticalStateOnEmptyDisk` |
| A status query or the feed said `accepted` before the barrier had passed, which is an early acknowledgement | Reading the code against P2 | Such replies wait for the barrier. `withholdsStatusUntilBarrierPasses` |
| A re-split gave a moved battery an instruction older than one acknowledged for it in its old region | Whole-system simulation, seed 78 | It joins with the next instruction. `keepsMovedBatteryOutOfOlderInstruction` |
| A deposed leader rejected commands, or called them already in force, from stale state | Whole-system simulation, 1 of 10,000 seeds | Commands confirm leadership first. `answersNoCommandFromDeposedLeader` |
| After a restore, a retry of an acknowledged instruction whose entry was lost got the final refusal `expired` | Reading the code against the restore procedure | It gets `outcome_unknown`. `answersUnknownForInstructionIssuedBeforeRestore` |
| A late copy of an answered command ran again, so an exclusion could undo a later inclusion | Reading the code against the network's fault model | The leader remembers 1,024 results. `ignoresDuplicateInSameTerm` |
| The copy still ran under a later leader, whose result cache starts empty | Reviewing that fix; a test then reproduced it | A command names the term it was sent to, and a leader of another term drops it. `ignoresDuplicateInLaterTerm` |
| The copy also ran in the same term, after 1,024 later commands had evicted its result | The same review; a test then reproduced it | The leader keeps each client's highest evicted request id and drops commands up to it. `ignoresDuplicateAfterResultIsEvicted` |
| An import with `North` silently created a region beside `north`, and `allow_changes=yes` meant false | Reading the code against the input rules | Both are refused. `importsNothingIfLaterPartConflicts`, `namesLineOfConflictingRowAndImportsNothing` |
| An import of 2,000,000 rows timed out, and replicas then collected garbage continuously | Running it | See [outcomes-and-imports.md](../outcomes-and-imports.md) |
| Feed pages were formatted on the thread that carries instructions, without a limit for one reader | Timing the queries: 25 ms for 1,000 events | Another thread formats them, 8 at a time for each caller. `limitsConcurrentFeedRequestsOfOneCaller` |

The first two versions of `withholdsStatusUntilBarrierPasses` failed on a correct system. They assumed a
barrier wait near the link delay, but a gateway fits each deadline to the measured round trip. The test
now compares the time of the status with the time of the acknowledgement.

Commands are still not exactly-once. If a leader commits a command and fails before answering, the client
resends it with the new term and it runs again, possibly after another caller's opposite command. Both runs
precede the answer, so the two commands were concurrent. Removing the second run needs request ids in entries
and snapshots, which changes stored formats. A command that timed out may also commit later.
