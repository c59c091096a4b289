# A restore accepted a cluster directory from before `add-settler`

## How it showed

A model acting as a tester added a fourth settler, and restored from an earlier backup. New statements had two signatures, and the auditors' trust file required three.

## Cause

The restore checked the key announcements of only the settlers in the outdated `[hosts]`.

## Fix

It checks every settler that has announced a key, and that the listed settlers can reach the threshold. Announcements are archived at once, so the check also holds before their seal.
`cluster update` lists a settler that the trust file already has without a running cluster.

## Test

`RestoreRestrictionsTest.refusesATrustFileFromBeforeASettlerWasAdded`.
