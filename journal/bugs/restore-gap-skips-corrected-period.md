# A gap left a meter correction applied to only some periods

## How it showed

A model acting as a tester corrupted the entry for the second of a correction's three periods. After `restore --accept-gaps` the correction was `applied`, and that period kept the faulty energy.

## Cause

The ledger takes its progress from the newest entry, and the restore kept entries that passed a lost one.

## Fix

After a gap the restore keeps a correction's entry only if it is the one that is due, and the first leader journals the rest. A lost proposal or approval is rebuilt from a surviving
entry, which repeats both. Filling in only the missing period would have changed the order of two corrections of one battery, on which the result depends.

A model that read this fix found that a surviving approval could pass a lost one. Every approval after a gap is now appended at the end, in the order that the surviving entries show.

## Test

`RestoreMeterCorrectionsTest`.
