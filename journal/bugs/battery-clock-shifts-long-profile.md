# A battery's clock shifted the points of a long instruction

**Found by** a model that read the delivery code. A simulated cluster confirmed it.

**Symptom.** With the permitted drift of 0.1%, a battery missed the end of a 20-minute instruction by over 0.5 s. The error grows with the duration, to 86 s in a day.

**Cause.** A setpoint's times are converted to the battery's uptime once, and renewals do not change them.

**Fix.** A setpoint that is over 4 minutes old is sent again 30 s before its next point.

**Cost.** At most one more setpoint for a running battery in 4 minutes.

**Test.** `GatewayDeliveryTest.longInstructionEndsOnTimeDespiteTheDriftOfTheBatterysClock`.
