# `energy` summed revisions that were about to be corrected

**Found by.** A model that tested the operator's tools read it in the code.

**Symptom.** While a correction was sealed but not yet published, `energy` printed the superseded totals and exited 0.

**Cause.** Unlike `invoice` and `export`, it ignored `pending_periods`.

**Fix.** It lists a span as `export` does: up to one seal, after waiting for that seal's corrections. If they are not published in time, it prints nothing and fails.

**Cost.** It lists the span twice, and may wait 60 s.

**Test.** `EnergyCommandTest.waitsForAPendingCorrection`.
