# A forged device certificate was renewed into the new authority

- **Found by:** a model that read the known issues.
- **Symptom:** the thief of an authority's key could renew a forged certificate by EST during the rotation, and keep it after `authority retire`.
- **Cause:** the renewing node cannot tell a forged certificate, and nothing enforced the manual's advice to block EST.
- **Fix:** EST refuses to renew an outgoing authority's certificate into its successor, unless the administrator has said with `move-clients --not-leaked` that the old keys are safe. That writes their certificates to `renewable.pem`, so it has no effect on a later rotation. Comparing the device's key with the issued one was not chosen, because no release has recorded those keys. The cost is one more option in a routine rotation.
- **Tests:** `AuthorityRotationTest`.
