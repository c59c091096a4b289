# A restore dropped a revocation for a deposed leader's exclusion

## Found

A model found it while it checked whether a second restore repeats an exclusion after its `include`, which it did not. In a unit
test, an archived revocation was lost when the only surviving log had an uncommitted exclusion at its index.

## Cause

Restrictions were merged by index, and those of the recovered journal replaced the archived ones.

## Fix

The archived one takes precedence. It is repeated unless the journal has an entry with its index, term, time and payload. The
entry hash cannot decide that, because an earlier restore may have changed it.

## Cost

None.

## Test

`RestoreRestrictionsTest.repeatsARestrictionAtTheIndexOfADeposedLeadersEntry` and
`doesNotRepeatAnExclusionThatAnEarlierRestoreRehashed`.
