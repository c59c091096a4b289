# A restore refused a current trust file

**Found by.** A model that read the restore code. Another, which tested the operator's tools, reproduced it on a cluster.

**Symptom.** A settler announced a key and stopped. `rotate-key` replaced that key before its first seal. Once the new key's first seal was signed, `restore` refused
the only correct trust file, because it "lacks the newest key".

**Cause.** A rotation removes a key that has not started from the trust file, and only the settler announces its successor.

**Fix.** An announced key need not be in the trust file if the journal retires it by its first seal. An outdated file is still refused, because it trusts a retired key.

**Cost.** None. Rotations by releases before format version 3 journaled no retirement, so the refusal remains for those until the settler has run again.

**Test.** `RestoreArchiveTest.acceptsAKeyThatReplacedTheAnnouncedOneWhileItsSettlerWasDown`.
