# Gaps that all replicas share cause handovers

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** The links between the gateways and all three replicas dropped for 0.6 s in every 1.6 s. The term rose by 2, although no replica could serve better. The last release kept its leader.
- **Cause:** The [fix for a flapping link](flapping-gateway-link-refuses-instructions.md). `GrantMonitor` reports poor service throughout, but the followers' round trips recover between the gaps (read, not traced).
- **Fix:** None yet. That fix stays, because refused instructions are worse than two handovers. A gap should count only if a follower answered during it.
- **Tests:** `known-issue-tests/core/test_shared_gaps_cause_handovers.py`, which is allowed to fail.
