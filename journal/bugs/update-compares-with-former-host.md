# An update compared with a former host's configuration

## Found

A model that read the operator's tools suspected it. In a test with changed modification times, as after `cp -r`, the
update refused with "cluster.epoch cannot be edited".

## Cause

The last written configuration was chosen by modification time alone.

## Fix

A file is preferred if every host that it lists has the same `[hosts]`. The modification time only breaks ties.

## Cost

None.

## Test

`ClusterInitializerTest.ignoresTheFileOfAFormerHostWhateverItsModificationTime`.
