# After an abandoned restore, one replaced machine stopped the whole cluster

**Found by.** A model that tested the operator's tools.

**Symptom.** A restore was run in the cluster directory, but never installed, because the hosts returned. Later one machine was replaced from that directory. Every other node
recorded that its epoch had ended and closed its links, so not even a cease was accepted.

**Cause.** A node believes a replica's later epoch, because a replica's disk fixes it. A replica on an empty disk has its epoch only from `cluster.toml`.

**Fix.** Until it has recovered from peers of its own epoch, such a replica does not answer an earlier epoch's hello, and logs why. The guide says how to abandon a restore.

**Cost.** Machines of an old epoch do not learn of a restore from that replica while it is empty. A replica that is installed with the restored data, or as a formatted member
of a new shard, still ends the old epoch: its disk has the later one.

**Test.** `NodeContextTest.answersAnEarlierEpochUnlessItsDiskIsBlank`.
