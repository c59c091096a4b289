# After an upgrade, a repeated request got `id_conflict`

- **Found by** a model that tested the upgrade from format version 1.
- **Symptom.** The same body of an accepted instruction for 0 W and 1 s got a final refusal, although it had taken effect.
- **Cause.** Version 1 stored that request with the digest of a cease, and version 2 gave it its own.
- **Fix.** If the id was decided under a `/1` ruleset, where both mean the same, the digest of the cease matches too.
- **Cost.** None found.
- **Test.** `BookingUpgradeTest.repeatsTheOutcomeOfAZeroPowerSecondThatWasStoredAsACease`.
