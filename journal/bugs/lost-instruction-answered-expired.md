# An instruction that a restore lost was answered `expired`

## How it showed

A model that tested the restore resubmitted an acknowledged and executed instruction after the loss of all disks. It got a
final 422 `expired`, not 410.

## Cause

Outcomes count as unknown up to the time of the `EpochChange` entry. The restore wrote that entry at the time of the last
recovered one, which precedes every lost instruction.

## Fix

The restore no longer writes it, so the first leader does, at the present journal time. The clock of the administrator's
machine was rejected: if it were ahead, every new instruction would get 410.

## Cost

An instruction that is first submitted during the outage also gets 410. The simulation now recognizes the restore's cease by
its caller, because it no longer follows the epoch entry.

## Test

`RestoreOutcomeTest` runs the replicas that a restore wrote.
