# An exclusion waited for an import

- **Found by** a model that read the code while it tested dispatch.
- **Symptom.** In the simulated cluster, an exclusion was answered only after all 100 parts of a staged import were enrolled. It should apply at once.
- **Cause.** Every fleet command was deferred while an import was completed, although an import reads no exclusion.
- **Fix.** An exclusion or inclusion is deferred only if one of its batteries is not enrolled yet, or if an earlier one is deferred.
- **Cost.** None found.
- **Test.** `ResplitTest.excludesABatteryWhileAnImportIsCompleted`.
