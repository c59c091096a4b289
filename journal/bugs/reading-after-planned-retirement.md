# An early reading from after a retirement was counted

- **Found by** a model that tested readings.
- **Symptom.** Between a `retire` command and its period, a reading of 777 J for that period got PUBACK 0x00 and entered `metered_j`.
- **Cause.** Gateways learned of a retirement only when it took effect.
- **Fix.** An enrolment carries the retirement's first second from the moment that it is journaled, and a flag keeps the battery
  dispatched until then. Journaling it makes the gateway look the battery up again.
- **Cost.** The battery reconnects once more. The lookup message gains a field in format version 3.
- **Test.** `PlannedRetirementTest`.
