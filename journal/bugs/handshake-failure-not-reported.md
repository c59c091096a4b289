# A gateway did not say why a handshake failed

**Found by** a model that listed the project's known bugs.

**Symptom.** A device that offers only RSA cipher suites cannot connect, and the gateway only counted a failed handshake.

**Cause.** The gateway's key is ECDSA, and the listener discarded the exception.

**Fix.** The gateway logs the peer and the cause, here `NO_SHARED_CIPHER`, at most every 10 s, and shows the latest in its status. The
protocol page names the suites.

Such a device could connect only after [another fix](rsa-only-device-cannot-connect.md).

**Test.** `TlsHandshakeTest.reportsADeviceWithoutASharedCipherSuite`.
