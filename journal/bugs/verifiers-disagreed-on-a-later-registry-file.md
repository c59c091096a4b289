# The verifiers disagreed on a registry file under a later seal

- **Found by:** a model acting as a tester.
- **Symptom:** with a stray `registry.entries` under a seal after the bundle's own, the Java verifier failed and the Python one passed. With a needed file there, it was the reverse. No amount was affected.
- **Cause:** the specification joins all registry files, and the Python verifier stopped at the bundle's seal.
- **Fix:** it reads them all.
- **Test:** `ForgeryTest.readsARegistryFileUnderALaterSeal`, in both verifiers.
