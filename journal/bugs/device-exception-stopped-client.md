# A device's exception stopped `BatteryClient` for good

**Found by** a model that tested the clients.

**Symptom.** After `addReading` rejected one reading, a hub of 20 batteries reported nothing in 45 s.

**Cause.** The exception left the timer task before it scheduled the next one. An exception from `handleDetached` skipped the reconnection
in the same way.

**Fix.** Those exceptions, and any from a status, go to the failure listener, and the other batteries continue. It has no cost.

**Tests.** `BatteryClientTest.keepsReportingAfterADeviceThrows` and `reconnectsAfterADeviceThrowsOnDetachment`.
