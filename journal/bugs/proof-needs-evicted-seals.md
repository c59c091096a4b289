# `audit` needed the archive for every new period

## How it showed

A model acting as a tester unmounted the archive of a cluster that had evicted its first seals. New periods were published, but every consistency proof answered 503, so `audit` verified nothing.

## Cause

Each subtree of a proof was computed from the headers of the seal in which it ends, and the old tree's subtrees end anywhere in the history.

## Fix

Those come from the frontier in the manifest of the seal that follows the old checkpoint.

## Test

`StatementStoreTest.provesConsistencyWithoutTheHeadersOfEarlierSeals`.
