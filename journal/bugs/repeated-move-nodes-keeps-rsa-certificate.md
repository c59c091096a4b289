# A repeated `authority move-nodes` kept a gateway's old RSA certificate

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after an interrupted and repeated step, devices with only RSA cipher suites failed their handshakes.
- **Cause:** a repetition skips a directory whose ECDSA certificate is new, and that was written before the RSA one.
- **Fix:** the ECDSA certificate is written last, also for a new node.
- **Tests:** `ClusterInitializerTest.keepsAGatewaysCertificateUntilItsRsaCertificateIsRenewed`.
