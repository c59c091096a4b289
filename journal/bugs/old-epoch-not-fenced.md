# A majority of the old epoch could run beside a restored cluster

## Found

A model that tested the operator's tools suspected it from the code. In a test of the links, a node kept serving peers of its own
epoch although a replica had a later one.

## Cause

Nodes of different epochs only refused each other, and the refusal did not say why.

## Fix

A node answers a hello of another epoch before it closes the link. One that gets a later epoch from a replica refuses all links.
At first that lasted only until it restarted, and a model that tested the restore noted that each restart reopened the window below. The node now
records the epoch in its data directory, and the record has no effect once the node has that epoch itself. Only answers from configured addresses count, so a restored copy on other hosts cannot stop the original.

## Cost

Returning to the old machines after an abandoned restore needs that file deleted. A node of the old epoch works until its first such answer. It never gets one if every
replica has moved.

No rule on the old machines can close that gap. A majority that reaches no restored node sees exactly what it would see if the other replicas had failed
and nobody had restored, and it must then accept instructions. Waiting for every replica at a start would only stop that case too. A marker in the archive was
rejected by argument: dispatch must continue while the archive is down, and a trial restore would stop the original cluster.

## Test

`NodeContextTest.closesEveryLinkOnceAReplicaAnswersWithALaterEpoch` and `remainsFencedAfterARestartUntilItHasTheRestoredEpoch`. The expected failure is
`refusesLinksOfAnEndedEpochBeforeItReachesARestoredReplica`.
