# A hub's invalid messages froze the gateway

**Found by** a model acting as a tester. A hub without reason codes sent 1,500 invalid readings a second for 40 s, and then asked for reason codes.

**Symptom.** 60,000 messages stayed unanswered, and answering them stopped the node thread for 6 to 10 s.

**Cause.** Every withheld message was exempt from the limit of 256, and the packet ids were in arrays with linear search and removal.

**Fix.** At most 4,096 invalid messages are exempt, and the ids move to a hash table beyond 32. Exempting none was rejected: Paho resends its whole queue in order, so 256 invalid messages would exclude every later reading.

**Test.** `HiddenReasonCodeTest.disconnectsAHubWithTooManyWithheldInvalidMessages`.
