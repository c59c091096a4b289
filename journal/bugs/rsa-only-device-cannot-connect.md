# A device with only RSA cipher suites could not connect

**Found by** a model that listed the project's known bugs.

**Symptom.** Its handshake failed with `NO_SHARED_CIPHER`.

**Cause.** A TLS 1.2 suite names the type of the server's key, and a gateway had only an ECDSA key.

**Fix.** Each gateway also gets an RSA certificate. `CertificateSelector` reads the ClientHello, and presents it only if no offered suite works
with ECDSA. Its subject has no role and it cannot authenticate a client, so it is not a second node identity that a revocation could miss.

**Cost.** An RSA key is generated for each gateway. An upgraded gateway needs `certificate renew` to get one. The CPU time of the selection
and of an RSA handshake was not measured. The authority's signature is still ECDSA, so a device that cannot verify one cannot check the gateway.

**Tests.** `TlsHandshakeTest.presentsAnRsaCertificateOnlyToADeviceThatNeedsIt` and `releasesAConnectionWithoutAValidClientHello`.
