# A restore's cease was billed as the operator's cancellation

## How it showed

A model acting as a tester read that under `gb-balancing` every displaced span is billed. `BookingAuditTest` confirmed it: a booking that a restore ended cost the operator
the spread, 250 pence for 10 MJ, and its repetition was paid again.

## Cause

The restore wrote an ordinary cease, so that no verifier had to change.

## Fix

Under the span rule it writes a span instruction, which no restore wrote as a cease before. Both verifiers drop what such a cease of `administrator:restore` cuts off. Ceases of earlier restores have type 24, and keep their result.

## Cost

Auditors need this release's verifier after a restore.

## Test

`BookingAuditTest.doesNotBillABookingThatARestoreEnded` and `RestoreGapSpansTest.writesCeasesThatBillNothing`.
