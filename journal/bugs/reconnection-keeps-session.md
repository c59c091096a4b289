# A new connection inherited what the old one was sent

**Found by** a model acting as a tester, which dropped a battery's link without closing its socket, and reconnected it to the same gateway.

**Symptoms.** A battery that moved region meanwhile kept its former region's 5,000 W for 7 to 9 s after its return. A continuation that it never received was journaled as `continued`.

**Cause.** All connections of one battery share a session, so that a command-line client can publish and subscribe separately. The session therefore survived a change of subscriber.
The checks of a session's first status were skipped, and a status on the new connection counted as proof that the old one had carried no refusal.

**Fix.** A new subscriber starts a new session, exactly as if the old socket had closed first. A hook that repeats the two checks was rejected, because every later assumption about a session would need its own.

**Cost.** The battery is `offline` from its subscription to its next status, and gets its setpoint again.

**Tests.** `ReconnectionTest`.
