# One cut link stopped settlement

**Found by** a model that tested the core with `nft` rules between real processes.

**Symptom.** With the dispatch leader cut off from one shard's leader, every seal lacked that shard: statements counted no readings and paid nothing, and no
correction followed. Cut off from the settler, it got no statement digests, and publication stopped after eight seals. Every node was ready.

**Cause.** Only api nodes and gateways reported their round trips, so [leader placement](../leader-placement.md) saw neither cut.

**Fix.** Settlers and metering replicas report too, once the set of replicas that they cannot reach has been the same for 2 s. Only reachability counts:
a dispatch replica that one of them cannot reach has 500 ms more service time. So has a shard's replica that reaches no dispatch majority. Neither term
depends on who leads, so handovers form no cycle. No message changed.

**Rejected.** Relaying through followers needs three relays: for a shard's leader, for the dispatch leader and for settlers' commands.

**Cost.** A lasting cut of one settler or metering follower causes a handover that settlement did not need.

**Test.** `LeaderPlacementTest.leaderThatIsCutOffFromSettlementHandsOver` and `leaderThatIsCutOffFromDispatchHandsOverUnlessAllReplicasAre`.

## In a bare majority (fixed)

**Found by** a model that read that fix. A test in the simulated cluster confirmed it.

**Cause.** A client reported only while it reached a majority. With one of three replicas down, a cut from the leader left it a minority, so nothing handed over.

**Fix.** A settler or metering replica reports while it reaches any replica. One that reaches only an isolated follower causes no handover, because that follower's own service time is worse.

**Tests.** `LeaderPlacementTest.leaderThatIsCutOffFromSettlementHandsOverInABareMajority` and `settlerThatReachesOnlyAnIsolatedFollowerCausesNoHandover`.
