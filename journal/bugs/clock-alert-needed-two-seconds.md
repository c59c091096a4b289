# The clock alert needed an offset of 2 s

**Found by** a model that tested the alerts with a real Prometheus.

**Symptom.** A replica whose clock was 1.8 s ahead reported an offset of 1, and `RubicellClockWrong`, which is for over 1 s, did not fire.

**Cause.** The gauge divided milliseconds by 1,000 as integers.

**Fix.** Replica gauges are floating-point. It cost nothing.

**Test.** `ReplicaMetricsTest.reportsFractionsOfASecondOfClockOffset`.
