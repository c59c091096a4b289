# A restore trusted the bytes of a spool that nothing checked

**Found by** a model acting as a tester, and by the seeded `RestoreRandomFileDamageTest`.

**Symptom.** A raised term or time, or a changed type, in the last header of the only spool entered the new journal. One flipped bit in a spool's `epoch` file raised the required epoch, or made the journal end silently at its first damaged entry.
A damaged last header in one copy of a signed seal's file stopped the command although another copy was intact.

**Cause.** Only a successor confirms a header, and the epoch had no redundancy. A spool of unknown epoch proved nothing about the journal's length.

**Fix.** A spool's file of headers ends with the index and hash of its last header, under a checksum, in the same write. A separate file was rejected, because a power loss can leave it behind the headers.
The epoch is written twice, and a spool of unknown epoch proves its length unless it shows another chain. A copy of an entry whose hash is known must have that hash.
A spool that an earlier release wrote has no trailer, and neither has one whose end a power loss tore. Its last header is treated as before.

**Test.** `RestoreDamageTest.namesTheLastEntryOfTheOnlySpoolAfterAnyDamageToItsHeader`, and `RestoreRandomFileDamageTest`, which passed 300 seeds.
