# After an upgrade, the only current replica could not be resumed, or exited

**Found by** the model that fixed the case of [one lagging replica](lagging-replica-blocks-upgrade.md).

## How it showed

With one peer down and the other far behind, the current replica refused `cluster resume`: "0 of the 1 required peers have answered it". If the first peer ran on an old disk instead,
the replica exited and advised moving its data aside, although it held the only copy.

## Cause

A log without a marker that overlaps no peer's log stays in its chain check, where it sends no recovery request. Lagging peers also counted as differing.

## Fix

Lagging peers never make a replica exit. It logs a warning and waits. An assertion of its disk ends the chain check, if enough peers answer that check and none contradicts the log.

It still does not proceed by itself, because another cluster's directory looks the same. Without an old disk that costs nothing: only a minority can lag, and a recovery needs more peers than that.

## Cost

Another cluster's unmarked log waits instead of exiting, while all its peers are recovering and behind it.

## Tests

`UnmarkedLogTest.resumesWhileItsOnlyRunningPeerIsLagging`, `waitsForAnAssertionIfOnePeerIsLaggingAndTheOtherHasAnOldDisk` and `doesNotResumeAfterItsLaggingPeerHasStopped`.
