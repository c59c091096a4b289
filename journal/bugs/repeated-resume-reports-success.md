# A second `cluster resume` reported success and journaled nothing

**Found by** a model that tested the replicated journal with real processes.

## How it showed

A healthy replica that had been resumed before was resumed with another reason. The command exited 0, and named the first assertion's entry.

## Cause

The command polls by repeating its request, and the replica took every later request for such a poll.

## Fix

Only a request with the assertion's caller and reason is a poll, and only until the entry's index has been returned once.

## Cost

Of two identical commands that run at once, one is refused.

## Tests

`RecoveryTest.reportsAnAssertionsEntryOnlyOnceAndOnlyForItsCallerAndReason`.
