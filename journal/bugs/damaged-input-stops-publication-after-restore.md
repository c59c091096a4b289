# One damaged archive file stopped all publication after a restore

## How it showed

A model acting as a tester flipped one bit in the last seal's first readings of the next period, and lost the settlers' disks. The restore succeeded, and was `complete` if the replicas survived. No statement was published again.

## Cause

An open period needs its entries in earlier seals, and seals are published in order. The restore read past the damage or started after it, and its new logs began after the last archived seal.

## Fix

`RebuiltInputs` checks the ranges that the carried state names, and the seal files that the next chain needs. It rebuilds a damaged one from the surviving entries into the settlers' directories. If that is impossible,
the restore refuses, and names the seal from which to issue the statements again. Starting the new logs earlier was rejected: a baseline for next week would put a week of readings back on the replicas.

A first version passed its tests and not the tester's script: a seal's carried state names only the early ranges of the seals before it.

## Test

`RestoreArchiveTest.givesTheSettlersADamagedFileThatAnOpenPeriodNeeds` and `refusesToContinueASealWhoseReadingsOfAnOpenPeriodAreLost`.
