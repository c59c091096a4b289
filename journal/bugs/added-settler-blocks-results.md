# Adding a settler blocked corrections, or stalled another settler

## How it showed

A model acting as a tester added a settler while corrections were pending. With one settler before, over 400 were never published. With three, the new one never completed any. In a third case
a restarted settler stayed at one seal, and reported ready.

## Cause

A settler demanded signatures from a majority of the settlers that it counted. The new key is not trusted for earlier seals, and peers that had not restarted had published with fewer signatures, which they never add to.

## Fix

The quorum is a majority of the settlers that sign the result's seal. A majority of all settlers must still have seen it, which listings rely on. An offer says with how many signatures its sender
completed the result, and that many suffice, as they do for an adopted manifest. A settler that cannot complete what a peer has completed is not ready.

| Other option | Why not |
|---|---|
| Trust the new key from the first unfinished seal | It raises the quorum of results that are already published, and does not help the restarted settler. |
| Sign a completed result on request | A settler that adopted the manifest would sign what it has not computed. |
| Let `cluster update` wait for the corrections | Late readings can keep some pending all the time. |

## Test

`SignatureExchangeTest.needsOnlyAMajorityOfTheSettlersThatSignTheSeal`, `completesWhatPeersThatCountOneSettlerFewerHaveCompleted` and `reportsAResultThatPeersCompletedWithKeysThatItsTrustFileLacks`.
