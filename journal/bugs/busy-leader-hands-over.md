# A busy leader handed over, and so did each successor

**Found by** a model that ran the benchmark with 180,000 batteries on three CPUs.

**Symptom.** Eight handovers in 7 s, each because the leader was "unreachable" for both api nodes. The first left 786 ms without a leader, and attempts were refused `no_quorum`.
The [failed run with 2,000,000 connections](../site-loss.md) had handovers for the same reason.

**Cause.** A stall of 100 ms makes api nodes report the leader as unreachable, which caused a handover at once. The leader ignored reports only for 60 ms after a stall, and they can wait longer in its input.

**Fix.** After a recent stall of 80 ms, the reports must persist for 750 ms. An answered probe withdraws such a report even just after another stall.

**Cost.** A leader that is cut off within 2 s of a stall hands over 750 ms later.

**Test.** `LeaderPlacementTest.stallsOfTheLeadersNodeThreadCauseNoHandover`, with delayed reports.
