# One host's drifting clock became journal time once another host stopped

**Found by** a model that tested recovery with real processes.

## How it showed

Five replicas ran on three hosts. One with two replicas drifted 2 s behind, and another with two was killed. 20 of 20 ceases were refused as `issued_in_future`.

## Cause

The samples of silent peers were dropped whenever three recent ones remained. That counted replicas, so the drifting host had two of three.

## Fix

They are dropped only if every host has less than half of the recent samples.

## Cost

In that layout, the stopped replicas' samples are again extrapolated with the leader's monotonic clock. While a peer is silent, each reading of journal time counts the samples by host.

## Tests

`JournalClockTest.driftingHostWithTwoReplicasIsNotTheMedianAfterOthersStop`: before the fix, journal time was 2 s behind or ahead.
Two hosts that drift together are [another bug](two-drifting-hosts.md).
