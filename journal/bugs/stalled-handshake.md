# A battery waited 20 s for a stalled handshake

**Found by.** A model that [lost a site under load](../site-loss.md): 2,600 batteries returned together when their timeout ended.

**Symptom.** With one gateway paused and another healthy, a hub had its first reading acknowledged after 24 s, which is longer than a lease.

**Cause.** The client ran one attempt at a time, with a timeout of 20 s for the handshake and again for the session.

**Fix.** After 6.5 to 9.9 s, `ConnectionAttempt` adds a handshake with another gateway and keeps the first. The first to complete wins, and the other's socket is closed.
A session that stalls after its handshake gets a second one in the same way, through the mechanism of a move. The same hub now takes 9.6 s, and one whose gateways each answer after 11 s still takes 13 s.

**Failed attempts.**

- Covering only the handshake changed nothing on a real plaintext cluster, where a paused gateway's kernel completes it. A proxy that terminates TLS would do the same.
- A second session for every stalled one never connected a slow hub whose two addresses led to one gateway: the second CONNECT evicted the first, each time. It is now tried only
  once after a stable connection, and that hub takes 24 s instead of 13.

**Cost.** A gateway that takes over 6.5 s for handshakes can cause up to one more for each attempt and other site, most of them closed unfinished. A reconnect storm at full scale was not measured again.

**Test.** `BatteryClientTest.triesAnotherGatewayWhileAHandshakeStalls` and the six tests after it, and `GatewayConnectorTest`.
