# Long fleet-wide instructions reach the size limit under `gb-balancing/2` (open)

**Found by.** The model that wrote [the second algorithm versions](../second-algorithm-versions.md).

**Symptom.** At 2,000 instructions a minute for 40 regions, each of an hour, instructions of over 30 minutes are refused with `too_many_unexpired`.

**Cause.** The released algorithm bills a displaced span until its own end, so the carried state must hold each one. The leader counts 80 bytes for it, for a verifier's memory, although the file needs about 24.

**Failed attempt.** Counting only the file's bytes would admit that load. The vector `peak-180200-3600`, which bypasses the leader, shows what it would publish. Its largest state file has 139 MB, and settlement fits a settler's heap.
But the Java verifier ran out of a 2 GB heap on its fourth period, and needed 54 s with 4 GB. The console's drill-down has 2 GiB. A refusal that names its cause is better than statements that cannot be explained, so the count is unchanged.

**No complete fix exists under `/2`.** With instructions of a day, the state would hold 115 million spans in 2.8 GB, and the specification allows 512 MiB. That needs a new algorithm version, which bills
displaced spans only near their period or carries sums. A verifier that keeps spans grouped in memory could move the limit to a few hours.

**Test.** `CarriedStateTest.hourLongInstructionsDoNotFillTheLimitUnderGbBalancing` is expected to fail.
