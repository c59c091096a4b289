# A rotation during a catch-up invalidated published statements

## Found

A model that tested the operator's tools found it. While two settlers replayed 45 missed seals, `rotate-key` chose a
first seal that they signed with the old key before they reloaded. `verify` then rejected those statements.

## Cause

The command added three to the last published seal, and assumed that three seals take three periods.

## Fix

It counts from the dispatch journal's last seal, and adds the seals that can be overdue after an outage.

Files that reach a host only after the first seal were [another bug](late-rotation-files.md).

## Cost

The command needs a dispatch leader.

## Test

`RotateKeyCommandTest`.
