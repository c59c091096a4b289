# TLS session tickets exceeded Maximum Packet Size

**Found by** a model that tested readings.

**Symptom.** With TLS 1.3 and a limit of 1,024 bytes, a record of 2,237 bytes preceded CONNACK.

**Cause.** BoringSSL sends its session tickets, which hold the client's certificate, with the first write. They are made before CONNECT
gives the limit.

**Fix.** MQTT connections issue no tickets.

**Cost.** A device cannot resume a TLS 1.3 session, so each reconnection is a full handshake. The published figures already assume that.

**Test.** `TlsHandshakeTest.sendsNoLargeRecordBeforeTheFirstPacket`.
