# A restart in a bare majority stops the journal until an administrator acts

**Found by** a model that compared the documents with the requirements. **It is open, and cannot be fixed without giving up another promise.**

## How it shows

With one of three, or two of five, replicas down, another restarts on its intact disk. It waits until a missing replica returns or `cluster resume` is run,
and the journal commits nothing meanwhile.

## Why no protocol can avoid it

Take replicas A, B and C, and three requirements:

1. A running majority commits while the rest is cut off.
2. A committed entry survives an old copy of the disk on one replica. The copy may be of the whole machine's storage, so no local file, marker or counter tells its age.
3. A majority commits again after one of its members restarts, without an administrator, however long the rest stays down.

Two executions share a prefix up to time t0, when A's disk has the content D, and B is cut off from the others.

| Time | First execution | Second execution |
|---|---|---|
| t0 to t1 | A and C have crashed. | By requirement 1, A and C commit an entry e. Then both crash. |
| t1 | A starts on its intact disk D, and reaches B. | A starts on a backup with the content D, and reaches B. |

From t1, A has the same disk and no memory in both executions, and B has received the same messages at the same times. So they act alike, whatever they exchange and
however long they wait. By requirement 3 they commit a new entry in the first execution, and therefore in the second, where neither knows e. That breaks
requirement 2 with a single old disk. For five replicas, let B and C stand for two each.

## Options that the argument rules out

| Option | Why it fails |
|---|---|
| B vouches for A if it led the last term, or if their logs and terms are equal | Both hold in the second execution. |
| A timeout or a lease | The executions have the same timing. |
| A marker of a clean shutdown | D may hold it. |
| A tells B its final state at SIGTERM | After t0, A may start, be resumed truthfully with C, and commit e. It also does nothing for a crash. |
| The same, and A refuses `cluster resume` after such a shutdown | Safe, but only for a clean shutdown. If B is then lost and C returns, two intact disks of three need a restore. |
| The same, and B vouches only for a time that `cluster resume` waits out | Committed entries would depend on clock rates and pauses. |
| While C is silent, A and B commit that every quorum must include B | This gives up requirement 1: if C returns and B is then lost before they undo it, a running majority stops. |
| Api nodes or settlers remember the last commit | They may be on B's side of the cut. If commits wait for them, they are further replicas, and the argument applies to that larger set. |

A monotonic counter in hardware would tell D's age, but Rubicell cannot assume one. `cluster resume` supplies the same missing fact from outside.
Data comes before availability, so requirement 3 is the one that is given up. Five replicas tolerate one restart while one is down.

## Tests

`RecoveryTest.leaderThatKeptRunningCannotVouchForADiskThatMatchesItsOwn` runs the second execution, and `MUTATION_QUORUM_INCLUDES_SELF` in `models/recovery.pml` has the
counterexample for the smaller quorum. `RecoveryTest.bareMajorityResumesAfterARestartWithoutAnAdministrator` asserts requirement 3, and is expected to fail.
