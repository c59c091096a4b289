# A replica that started from a snapshot did not check its settings

**Found by** a model that read the code while it tested another cluster's journal directory. A unit test confirmed it.

## How it showed

A dispatch replica with `period_s = 60` restored a snapshot of a journal with periods of 30 s, without an error. `cluster update` refuses that change, but a host's
`cluster.toml` can be edited directly.

## Cause

The cluster id, the period and the settlement start were compared only when the genesis entry was applied. A start from a snapshot does not apply it.

## Fix

The snapshot holds the genesis entry, and restoring it makes the same comparison. A cluster whose snapshot was taken by an earlier release has no such record, and stays unchecked.

## Cost

A new snapshot component in format version 3.

## Tests

`SnapshotSettingsTest`.
