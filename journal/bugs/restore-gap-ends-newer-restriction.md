# A gap in a large end of restrictions ended a newer restriction

## How it showed

A model acting as a tester ended 1,200 opt-outs, used one id again, and corrupted one part of the end. After `restore --accept-gaps` the newer opt-out ended seven days early.

## Cause

The lost part stayed pending, and the first leader appended it after every surviving entry. A second large change would have overwritten it instead.

## Fix

The restore takes the parts that are pending at a gap for lost restrictions. It appends them, and then every later change again, in order.

## Test

`RestoreRestrictionsTest.repeatsALostPartBeforeLaterChanges`.
