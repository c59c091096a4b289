# A settler that was cut off counted as ready

## Found

A model that tested the operator's tools found it. With one settler's packets dropped, `--safe-to-stop` passed for
another, and stopping that one stopped all statements.

## Cause

Neither the settler's readiness nor the check in `ClusterStatus` considered links or progress.

## Fix

A settler probes its peers twice a second with an empty listing, and is not ready after six probes without a majority of
the settlers or of the dispatch replicas. `--safe-to-stop` also requires that the remaining settlers reach each other
and are at most one seal behind.

## Cost

A settler whose two peers are down is no longer ready. No message was added.

## Test

`SettlerReadinessTest.isNotReadyWhileCutOff` and `ClusterStatusTest.aSettlerIsSafeToStopOnlyIfItsPeersCanPublish`.
