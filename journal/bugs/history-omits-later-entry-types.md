# `journal history --type` omitted the later forms of a type

- **Found by** a model that followed the guides.
- **Symptom.** The documented `--type revocation,ruleset,battery_exclusion` listed no revocation of an identity, and exited with 0. `--type instruction` listed none of the instructions under a `/2` ruleset.
- **Cause.** Each later form of an entry has a type of its own, and only one of them was mapped to its original.
- **Fix.** A type selects all its later forms, and the entries that undo it.
- **Test.** `DispatchEntryTypeTest`.
