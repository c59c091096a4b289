# `rubicell conformance` failed a device with a 1 Wh meter or a dead time

**Found by** a model acting as a tester, with a libmosquitto device that follows the protocol.

**Symptom.** The third check failed, so the others never ran. The cluster accepts meters with steps of 10 Wh, and dead times of 45 s.

**Cause.** The suite required one reading, under 2 s after the setpoint, to be within 25% of its power.

**Fix.** `PowerCheck` waits for a mean between two readings with energy that is within 25%, for as long as such a device may need. A mean from an arbitrary second was rejected:
twice the power, after a second of dead time, would pass. A reviewing model found that one match also passes a ramp to another power, and an interruption. A second mean must now follow, and an unchanged power gets no dead time. The test's leases grow to cover that wait.

**Cost.** A device with the wrong power fails after 47 to 197 s instead of 2 s.

**Tests.** `PowerCheckTest`.
