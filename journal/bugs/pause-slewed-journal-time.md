# A pause let journal time slew at once

**Symptom.** In seed 280 of the simulation, a shard's replicas were paused for 7 s while clocks jumped. The next leader's first entry was dated 0.35 s ahead.

**Cause.** A local time may slew by 5% of the time since it was last read. After the pause that was 350 ms in one step, decided by samples from before the pause.

**Fix.** One reading slews by at most 5% of a sample's lifetime, which is 100 ms. `JournalClockTest.pauseEarnsNoSlewBeyondTheAgeOfASample` covers it.
