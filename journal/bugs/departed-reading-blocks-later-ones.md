# One reading of a departed battery kept out the rest of its message

**Found by** a model that moved batteries away from a disconnected hub.

**Symptom.** The readings that followed one from after the move were not committed, although they were valid.

**Cause.** The gateway takes a reading for an unattached slot as the sign of a resend, and rejects a resend whose earlier slots it does not know.
But this hub had named the slot's battery on the same connection.

Reading the Java client showed a second way. It stops sending a refused slot's backlog after a rejection, even one that another slot caused.

**Fix.** A former battery's slot is no sign of a resend. The client puts a refused slot into a shared message only with all its remaining backlog.

**Cost.** Up to twice as many backlog messages while slots are refused.

**Tests.** `HubResendTest.commitsTheReadingsBehindOneFromAfterItsBatteryLeft` and `BatteryClientTest.rejectionOfOneRefusedSlotDoesNotEndTheBacklogOfAnother`.
