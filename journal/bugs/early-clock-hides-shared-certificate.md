# A clock that was ahead hid a shared certificate

**Found by** a model that tested early readings.

**Symptom.** Two devices used one certificate on two gateways. With one clock 3 s ahead, the battery never became `identity_conflict`.

**Cause.** The evidence is a live second that is already taken. An early reading takes none, and the other device's reading replaced it silently.

**Fix.** The shard's leader notes the gateway that repeats an early second. If the battery's next early reading comes through another gateway,
it is answered as a duplicate, but still kept. A battery whose clock was corrected sends no further early reading.

**Cost.** One lookup in the early readings for each reading.

**Failed attempt.** Comparing only with committed early readings missed two devices with the same lead. The leader now also keeps each battery's last early second.

**Tests.** `BatteryHealthTest.earlySecondsThatAnotherDeviceReportsAgainAreAConflict`, `twoDevicesWithTheSameLeadAreAConflict` and `resendingEveryEarlyReadingIsNoConflict`.
