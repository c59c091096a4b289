# A repeated packet id got two answers

**Found by** a model that tested readings.

**Symptom.** A held message that was sent twice on one connection got two PUBACKs. The tester once saw 0x00 for a reading that was not
taken.

**Cause.** The gateway keeps a message's state under its packet id, and did not check that the id was free.

**Fix.** A repeat with the DUP flag is ignored, and one without it is a protocol error. Each connection now keeps its unanswered ids.

**Test.** `HubResendTest.answersARepeatOfAHeldMessageOnlyWithThatMessage`.
