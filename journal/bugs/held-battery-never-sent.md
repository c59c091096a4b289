# A battery that was held at 0 W got no setpoint

**Found by** reading the code: nothing used an entry's `held` bitmap.

**Symptom.** A held battery that was idle got nothing, and kept serving its home. One that was running got a stop whose lease was never renewed.
A released battery had the opposite fault: its stop kept it at 0 W for a whole lease, so its home returned 12 to 15 s late.

**Cause.** The gateway inferred from 0 W that a battery was released, and the feed did not carry the bitmap.

**Fix.** The feed has a bit for each battery, and every rule that asked for power now asks whether the battery is held. A release's lease ends 1 ms
after its deadline. The benchmark's checks had made the same inference, and reported each continuation of a held 0 W.

**Tests.** `HeldBatteryTest`.
