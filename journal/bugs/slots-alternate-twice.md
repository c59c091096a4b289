# A hub that alternated its slots twice in 80 s credited another battery

**Found by** the model that [detected one alternation](undetected-renumbering.md), as a gap in that fix.

**Symptom.** A hub gave slot 0 to battery a, b, a and b on four connections, against the protocol. A reading of a from the third counted for b.

**Cause.** The third connection waited up to 80 s for proof that the second was concurrent. Meanwhile it published no table, because that
would have replaced the first one's. So the fourth saw no change.

**Fix.** A waiting connection publishes a provisional table, which replaces no other kind and serves only as a successor. A connection that begins
during the wait proves concurrency only once the waiting one has had later input. Without that rule, a half-open third connection took the
fourth as proof, and committed the second one's resends.

**Cost.** A flag of the slot table in format 4. During an upgrade, a gateway of format 3 takes a provisional table for a final one, and may then miss
a single alternation.

**Tests.** `HubResendTest.detectsSlotsThatAlternateTwiceWithinTheSuccessorTimeout`, and for a correct hub
`countsTheResendsOfTwoConnectionsWithOneClientIdThatWaitForEachOther`. With Paho 1.6 on real processes, the hub kept the message.
