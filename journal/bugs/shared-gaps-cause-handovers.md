# Gaps that all replicas share cause handovers

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** The links between the gateways and all three replicas dropped for 0.6 s in every 1.6 s. The term rose by 2, although no replica could serve better. The last release kept its leader.
- **Cause:** The [fix for a flapping link](flapping-gateway-link-refuses-instructions.md). `GrantMonitor` reports poor service throughout, but the followers' round trips recover between the gaps.
- **Fix:** A gateway counts a gap against the leader only while a follower answers its probes.
- **Tests:** `GatewayOutageTest.gapsThatAllReplicasShareCauseNoHandover`.
