# A hung archive was not reported, and blocked a starting settler

## Found

A model that tested how failures are reported found it. With a mount whose server did not answer, running settlers
reported no failure, and a restarted one was not ready after 100 s.

## Cause

File system calls have no timeout, and a task reported only an attempt that had ended. Queries for evicted files blocked
in the same way.

## Fix

`TimeoutArchive` runs each call on another thread with a timeout of 30 s. After a timeout, calls fail at once until a
background probe is answered, so a catch-up from peers pays it once. `RubicellArchiveBehind` covers a long upload that
hangs.

## Cost

One thread handover and one copy for each 256 KiB read, which was not measured. Up to 256 threads can stay blocked.

## Test

`ArchiveErrorTest.failsWithoutFurtherCallsWhileTheArchiveHangs`.
