# After a resume of two replicas, one clock that was behind held journal time still

**Found by** a model that tested the replicated journal with real processes.

## How it showed

Two of three dispatch replicas were resumed, one of them 600 s behind. 20 of 20 ceases were refused as `issued_in_future`.

## Cause

The median assumed three samples. A resumed pair has two, and the lower one counted.

## Fix

Clocks behind the last entry are ignored, and the [other hosts' clocks](restart-with-clocks-ahead.md) decide between the two. The wrong replica takes that time, and keeps it.
With no third host, and both clocks after the last entry, the lower still counts.

## Cost

That of the linked fix.

## Tests

`HostClocksTest.oneWrongClockOfTwoResumedReplicasDoesNotMoveJournalTime` and `clockBehindTheLastEntryIsIgnoredWithoutAnyOtherHost`.
