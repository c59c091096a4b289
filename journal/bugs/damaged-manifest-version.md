# A manifest with a damaged version was not repaired

## Found

A model that tested the archive found it. A manifest whose `format_version` had changed from 2 to 3 was reported as lost, although
the settlers had a copy. In a unit test, one that had changed to 1 was accepted.

## Cause

The checksum does not cover the version, and a manifest of a later release must never be replaced.

## Fix

The content determines the version. A manifest that has exactly a known layout and a valid checksum, but another version, is
damaged.

## Cost

A later version must change more than the number.

## Test

`ArchiveErrorTest.repairsAManifestWhoseVersionIsDamaged`.
