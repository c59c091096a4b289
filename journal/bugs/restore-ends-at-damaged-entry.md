# One damaged entry silently ended a restored journal

## How it showed

A model acting as a tester flipped one bit in the first of ten instructions in the only surviving spool. `restore` exited 0, reported no gap, and lost all ten.

## Cause

Only a replica's recorded commit index showed that an unreadable entry was a gap and not the end. Reading the code showed three more ways to the same loss: a damaged header hid all later
headers of its file, a replica's log ended at damage after its recorded commit index, and the ranges of a seal whose own file was not yet written were not read.

## Fix

Each copy says how far it reaches (`EntrySource.lastStoredIndex`), which counts unless the copy is of an earlier epoch or has shown another chain. `StoredHeaders` confirms each header by its successor and
continues after a damaged one. Payloads are then also sought from the end of their file.

A model that tested this fix flipped a bit in a spool's last header, which nothing confirms. That copy came first, so every intact copy looked like another chain, and 5 of 10 instructions were lost. Such a header now yields to any
confirmed copy with the same payload. Otherwise it needs a majority of the spools that end there, and a term and time that do not go back.

## Cost

A write that a power loss tore, and that an intact one follows, now needs `--accept-gaps` if no other disk has the entry. It cannot be told from damage to an acknowledged entry.

## Test

`RestoreDamageTest`, and `RestoreSpoolTest.readsTheRangesOfASealWhoseOwnFileWasNotWritten`.
