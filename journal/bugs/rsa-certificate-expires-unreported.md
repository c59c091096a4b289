# A gateway's RSA certificate expired without an alert

- **Found by** a model that tested the renewal of certificates.
- **Symptom.** After a renewal as the guide described it, every device without ECDSA suites failed with "certificate has expired". The expiry metric gave 397 days.
- **Cause.** The guide said to copy two files, `certificate issue` wrote no RSA certificate, and the metric ignored it.
- **Fix.** The metric gives the earlier expiry of the two certificates that the gateway has loaded. `certificate issue` writes the RSA certificate, and the guide names it.
  `certificate list` is unchanged, because it cannot see which files a host has.
- **Cost.** `certificate issue --request` for a gateway writes one private key, that of the RSA certificate. It has no role.
- **Tests.** `TlsProviderTest` and `NodeIdentityTest.issuesAGatewaysRsaCertificateToo`. The second was first run without the fix in a later review, and failed.
