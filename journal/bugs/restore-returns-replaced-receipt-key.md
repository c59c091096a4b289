# A restore brought a replaced receipt key back

**Found by** a model that read the code.

**Symptom.** With a cluster directory from before `rotate-key --activate`, the api node would sign with the replaced key again, without a warning.

**Cause.** Nothing outside the cluster directory recorded that rotation.

**Fix.** `--activate` first journals the old key's retirement, so it now needs the running cluster. A restore refuses a directory with that key, or names it under `--accept-gaps`. Rotations by earlier releases remain unknown.

**Test.** `RestoreRestrictionsTest.refusesADirectoryWithAReplacedReceiptKey` and `RotateKeyCommandTest.activatesAReceiptKeyOnlyOnceTheOldOneIsRetired`.
