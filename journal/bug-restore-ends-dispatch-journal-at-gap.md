# A restore ends the dispatch journal at a gap (open)

## How it showed

The model that wrote `restore.md` listed it as open. If a committed dispatch entry after the last signed seal has no intact
copy, `--accept-gaps` discards the later entries too. A unit test shows it.

## Cause

Later entries depend on the lost one, whose type is unknown.

## Fix

Partial: exclusions and revocations after the gap are now journaled again. The other entries stay only in the renamed
directories, and the report names their range.

Keeping them was rejected by argument, and was not built. A later instruction may depend on a lost price, ruleset or move, so
it would be signed into a wrong statement, or fail the replay and stop all statements. A later enrolment may belong to an
import whose reserves are lost, so its batteries would export through them.

## Cost

None.

## Test

`RestoreRestrictionsTest.keepsARestrictionAfterAGapInTheDispatchJournal` passes.
`ClusterRestorerTest.keepsTheDispatchEntriesAfterAnAcceptedGap` is expected to fail.
