# A reduced credit never grew on a slow link

**Found by** a model that tested the gateway, from the code.

**Symptom.** After one timeout, a client that needed 1.5 to 3 s for each credit stayed at 125 readings. One that had sent half of a credit
in time was also reduced to 125.

**Cause.** The credit grew only if it was used within 1.5 s, and a timeout ignored what had arrived.

**Fix.** It grows until its use takes 2.75 s, and falls no lower than the part that arrived.

**Cost.** Such a link is kept busier. Whether this caused [one slow run](stopped-shard-blocked-hub-backlog.md) is unknown.

**Tests.** `InputLimitTest.raisesAReducedCreditThatIsUsedSlowlyButInTime` and `reducesACreditOnlyToThePartThatArrivedInTime`.
