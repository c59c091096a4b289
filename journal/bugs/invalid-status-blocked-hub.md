# One invalid status took a Java hub offline

**Found by** a model that tested the clients.

**Symptom.** One of 20 batteries gave a `soc_wh` of -1. None was available, and the hub's backlog was not uploaded even after the value was
valid again.

**Cause.** `BatteryClient` sent the value unchecked. The gateway drops the records after an invalid one, among them the only
`credit_request`.

**Fix.** The client omits such a status and tells the failure listener. Sending 0 was rejected: the battery would count as empty, and be
told to import. That battery is offline meanwhile.

**Test.** `BatteryClientTest.omitsAStatusThatWouldInvalidateItsMessage`.
