# An early reading blocked its client

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** After one reading an hour ahead and a reconnection, an MQTT.js battery did not subscribe. One battery that was an hour ahead
stopped its Paho hub after 20 messages. No release had this bug.

**Cause.** The gateway withheld the PUBACK until the reading's second had passed, which filled the library's window.

**Fix.** Once the window of a client without Request Problem Information is full, its readings over 15 s early are committed at once. An
unsubscribed client with that property gets 0x97 for them without the hold of 5 s.

**Failed attempt.** Taking 20 unanswered messages for a full window also committed the early readings of a client with a larger window,
which `BatteryHealthTest.earlyClockUsesUpNoSecond` showed.

**Cost.** This undoes the protection of the on-time value for those readings. Such a client takes any PUBACK for a success, so the
alternatives were to block all its batteries for up to 15 hours, or to drop an acknowledged reading.

**Tests.** `EarlyReadingTest`. A [later fix](blocking-early-reading-displaced-true-one.md) replaced this one.
