# One device's exception disconnected its whole hub

**Found by.** A model that tested the clients.

**Symptom.** One of 20 devices threw from `applySetpoint`, and the hub delivered 0 W of 80 kW while it reconnected. After an exception from `handleReadingAcknowledged`, the others were never told of their acknowledgements.

**Cause.** An earlier fix guarded only three of the callbacks. The others closed the shared connection.

**Fix.** `GuardedDevice` guards every callback. A setpoint that throws is confirmed as `expired`.

**Cost.** Two small objects for each device.

**Test.** `BatteryClientTest.keepsItsConnectionAndLaterCallbacksAfterADeviceThrows`.
