# A home that changed gateway counted twice in the baseline

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Ten homes of 100 kW had a baseline of 1.22 MW after two changes of gateway without a FIN, so doing nothing was paid.

**Cause.** `TelemetryMerger` removed a duplicate from every sum except the one that baselines use.

**Fix.** A recent battery's row has its part of that sum too.

**Test.** `TelemetryMergerTest.countsEachHomeOnce`.
