# Repeating a failed `rotate-key` invalidated published statements

**Found by** a model acting as a tester.

**Symptom.** The command wrote the trust file, and failed to journal the old key's end. It was repeated some seals later. The statements in between, which the old key had signed, no longer verified.

**Cause.** The trust file ended the old key at a seal of which the settler had never heard, and the repetition journaled that past seal.

**Fix.** The command journals first, and then writes the trust file. If the journal ends one of the settler's keys before the trust file does, the new key starts at that seal.
If that settler has signed since, the cluster directory lacks its successor, and the command refuses.
The first fix retired the newest key first. A tester failed it before the signing key's turn, after which every rotation was refused. The oldest key now goes first.

**Test.** `RotateKeyCommandTest.endsTheOldKeyWhereTheJournalDoesAfterAFailedAttempt` and `refusesATrustFileThatLacksAKeyWhichHasSigned`.
