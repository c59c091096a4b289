# A discarded instruction ended those of other regions

## Found

A model that tested the restore suspected it from the code, and a unit test confirmed it. Kept instructions of other regions would be
billed for less time than they ran.

## Cause

An instruction that depends on a gap was replaced like a lost entry, by a cease of all regions, although its own regions are known.

## Fix

The cease covers only those regions. A discarded cancellation still ceases all, because it does not list every region of its target.

## Cost

None.

## Test

`ClusterRestorerTest.ceasesOnlyTheRegionsOfADiscardedInstruction`.
