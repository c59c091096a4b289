# `certificate list` hid a renewal that expires first

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a device replaced a certificate of 3,650 days by a renewal of 397. `--expiring-days 400` listed nothing, and exited 0.
- **Cause:** a renewal keeps its predecessor's time of issue, and the list broke that tie by the later expiry.
- **Fix:** a renewal replaces an issued certificate unless that was issued later.
- **Cost:** none.
- **Test:** `CertificateRenewalTest.listsARenewalThatExpiresBeforeItsPredecessor`.
