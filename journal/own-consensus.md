# Our own consensus, or a library

## The problem

The journal needs three things at once: safety when a replica returns with an old disk, a
hash-chained format that an auditor can read, and a core that a seeded simulation can run.

| Option | Old or empty disk | Own format | Single-threaded simulation |
|---|---|---|---|
| SOFAJRaft | Votes at once, and can lose committed entries | Yes | No |
| Apache Ratis | An old disk votes | Payloads only | No |
| Aeron Cluster | Votes | No | Partly |
| Our own Raft | Recovers first | Yes | Yes |

The library rows come from a survey of their source before this work; only SOFAJRaft was run here.
Recovery changes who may vote and which acknowledgements count, so it cannot be added from outside
a library. We wrote our own.

## Decisions inside it

**Catch-up is a pull.** Textbook Raft keeps a next index, a probe state and a snapshot state per
follower. A recovering replica must be able to copy from a peer when there is no leader, so a pull
was needed anyway. The leader now pushes each entry once, and a follower that sees a gap pulls.

**The hash chain replaces the previous index and term.** An entry is appended if its previous hash
matches. A log that ends in the current term is a prefix of the leader's, so a follower keeps no
state about how far it matches.

**Snapshots are independent of the log.** Raft's snapshot installation discards the log. Replacing
every machine in turn would then destroy entries that are not yet archived. Here an empty replica
copies all that its peer retains, and fetches a snapshot only when its next entry to apply is gone.

**An anchor separates corruption from a torn tail.** "A valid entry follows the bad one" does not
show corruption, because the sectors of one write persist in any order. The replica instead records,
twice a second and off the commit path, the last entry that is committed and durable. Damage before
it is repaired in place, so different entries may be damaged on all replicas at once. Damage after
it is treated as a rollback, which recovery handles. A start scans only from the anchor.

**Frames have CRCs although entries have hashes.** Nothing in the chain covers the last header. A
flipped bit in its term would make that log the most up to date, and peers would copy it.

**A start writes its tail again.** After a failed fsync Linux keeps the pages and marks them clean,
so a restarted process reads entries that are not on the disk, and another fsync does nothing.

## Evidence

`RandomFaultScenario` ran 21,000 seeds of 5 simulated seconds each without a failure, after one fix
(bugs/collected-journal.md). To see what it can detect, we weakened one rule at a time:

| Weakened rule | Failing seeds of 1,000 | Scripted test that fails |
|---|---:|---|
| The leader's own clock is journal time | 220 | not tried |
| Recovery ends without copying entries | 147 | not tried |
| No directory fsync for a new segment | 123 | not tried |
| The recovery quorum counts the replica itself | 38 | not tried |
| A recovering replica votes | 37 | not tried |
| Acknowledgement before fsync | 2 | not tried |
| The tail is not written again at start | 1 | not tried |
| A vote in the recovered term | 0 | `forgottenVoteDoesNotCountForTwoCandidates` |
| A superseded incarnation's vote is kept | 0 | the same |
| A superseded incarnation's acknowledgement is kept | 0 | `leaderDiscardsAnAcknowledgementOfASupersededIncarnation` |
| An empty disk counts in a recovery quorum | 0 | `majorityOfEmptyDisksNeverFormsACluster` |
| A grant uses a heartbeat sent before its request | 0 | `isolatedLeaderConfirmsNothingAndStepsDown` |

Wrong guess: we expected rollbacks placed directly after votes and acknowledgements to expose the
crash-vector rules. They did not. The likely reasons are that staggered timeouts make two candidates
in one term rare, and that a commit completes long before a recovery. Random seeds are no evidence
for those rules; the scripted tests and the model are.

`models/recovery.pml` reduces votes and acknowledgements to one contested promise. It does not model
the log copy. The searches below used hash compaction, except the first.

| Configuration | States | Result |
|---|---:|---|
| 5 replicas, 1 restart | 715,200 | Safe |
| 5 replicas, 2 restarts of one voter | 2,418,121 | Safe |
| 3 replicas, 3 restarts | 8,682,615 | Safe |
| 5 replicas, 2 restarts among two voters | 39,651,039 | No error when stopped; incomplete |
| No crash vectors, 3 replicas, 2 restarts | 189,287 | Safe: every collector is in the quorum |
| No crash vectors, 5 replicas | | Counterexample |
| A smaller quorum; a vote in the recovered term; two old disks | | A counterexample each |
