# `cluster resume` refused a replica that had a majority

**Found by** a model that tested the replicated journal with real processes.

## How it showed

One command named all survivors of a lost site. `metering-0-2` was refused for lack of peers, and its journal stayed down.

## Cause

The first resumed replica announces a new incarnation, so its peers discard its response and ask again at their next tick. The refusal counted the responses in that gap.
The same count included a peer that had answered and then stopped.

## Fix

The refusal counts the peers that have answered during this recovery and are reachable. The recovery's own quorum is unchanged: it still waits for current responses.

## Cost

None.

## Tests

`RecoveryTest.acceptsAnAssertionWhileAResumedPeerAnnouncesItsIncarnation` and `refusesAnAssertionOnceTheAnsweringPeerHasStopped`.
