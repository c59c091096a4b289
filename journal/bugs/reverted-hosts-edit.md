# Reverting an edit of `[hosts]` emptied every journal

**Found by.** A model that tested the fix for a node that moves back.

**Symptom.** A host name was mistyped, applied and corrected. The second `cluster update` moved all node directories to `former-nodes`, and no journal started. A shard that was added, removed and added again got unformatted disks.

**Cause.** That fix gave every returning node a new certificate and an empty disk, which is safe only for a minority.

**Fix.** If most replicas of a journal return in one update, all returning nodes keep their directories.

**Cost.** None. A returning minority still recovers from its peers.

**Test.** `ClusterInitializerTest.keepsTheDirectoriesWhenAnEditOfAMajorityIsReverted` and `keepsTheFormattedDisksOfAShardThatIsAddedAgain`.
