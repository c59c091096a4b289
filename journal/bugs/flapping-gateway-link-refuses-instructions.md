# A flapping link between the leader and the gateways caused refusals

**Found by** a model acting as a tester, which dropped only that link for 0.6 s in every 1.6 s.

**Symptom.** Up to 61 of 99 feasible instructions were refused `insufficient_capacity`, and the leader stayed for 12 s or more, although its followers reached every gateway.

**Cause.** The leader adds up recurring gaps of 500 ms in its gateways' grants, and refuses instructions after 2 s. A handover needed 750 ms of poor service without a break, and a gateway reported only the age of its present grant.

**Fix.** `GrantMonitor` applies the leader's own `OutageDetector` to the grants of one term. From an outage's second gap until its end, the gateway reports a service time of 500 ms. The first fix reported 125 ms, and still refused in 6 of 11 runs on a busy host, probably because a leader subtracts its own stalls.
Reporting from the first gap was rejected, because one pause would cost a handover and pass that replica over for a minute.

**Tests.** `GatewayOutageTest.leaderWhoseLinkToTheGatewayFlapsHandsOver` and `singleInterruptionOfTheGatewaysLinkCausesNoHandover`.

**Remains.** On a busy host, 1 to 6 of 170 instructions were still refused in four of five runs, which is untraced. `known-issue-tests/core/test_flapping_leader_link_refuses_instructions.py` is allowed to fail.
