# Any stopped node hid an unreachable replica

**Found by** a model that tested the alerts with a real Prometheus.

**Symptom.** With a settler stopped, `RubicellReplicaUnreachable` did not fire for an api node that was cut off from a running replica.

**Cause.** The rule compared a count of unreachable replicas with the count of all stopped nodes.

**Fix.** `rubicell_link_is_unreachable` and `rubicell_journal_replica` name the replica, and the rule joins them. Counting only stopped replicas was
rejected, because one of another shard would still hide the cut.

**Cost.** About five more series for each node. The rule file must be installed again.

**Test.** `OperationsTest.alertsOnlyForAnUnreachableReplicaThatRuns`.
