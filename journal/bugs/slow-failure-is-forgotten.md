# A task that failed slowly never raised its alert

## Found

A model that tested how failures are reported found it. With a bucket that answered 503 after 15 s, the failure gauge
returned to 0 between attempts, which restarts the alert's ten minutes.

## Cause

`RetryLoop` forgot a failure after 60 s, because the replay, which never returns, had no other way to succeed.

## Fix

A failure stays until an attempt succeeds. The replay clears its own after a minute, if it has completed a seal or none
is waiting.

## Cost

None.

## Test

`RetryLoopTest` checks that a failure stays during an attempt of 61 s, until it is cleared. It fails with the 60 s expiry
restored. It waits in real time, because `RetryLoop` has no clock to replace.
