# `released_w` omitted the homes of reconnected batteries

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** It was 0 W for 6 s after a change of gateway, beside a correct `metered_w`.

**Cause.** It summed only the homes that the new gateway had measured.

**Fix.** The others count with their [journaled own use](../own-use.md).

**Test.** `OwnUseTest.reportsTheHomesOfBatteriesThatHaveJustChangedGateway`.
