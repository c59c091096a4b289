# An overloaded gateway stopped sending, and blamed its batteries

**Found by** a model that traced, once a second, why gateways sent nothing in [a benchmark without idle CPU](accepted-under-overload.md).

| Symptom in the trace | Cause | Fix | Test in `OverloadTest` |
|---|---|---|---|
| No usable grant for 7 s | A grant follows all earlier updates on one link, and the leader sent those faster than they were applied. | During an outage, a gateway has one update outstanding. It holds only each region's latest setpoints. | `grantsDoNotQueueBehindSupersededSetpoints` |
| Most setpoints expired, with windows of about 40 ms | Late statuses age the uptime mapping by 2 ms a second, and the expiries that widen a window were read seconds later. | From 1 s of input lag, every setpoint has the longest window. | `setpointsDoNotExpireWhileTheirGatewayReadsLate` |
| Thousands of setpoints waited for the answer to the previous one | That answer was in the gateway's own backlog for up to 9 s. | From that lag, an unanswered setpoint holds up the next for 1 s. | `setpointDoesNotWaitForAnAnswerInTheBacklog` |
| Up to 26% of the batteries, all on loopback, were `slow_link` | The measured lag, 2 to 4 s, covers one read of each socket. A hub's backlog takes many reads. | From that lag, the age of a battery's last status is added. | `inputThatAccumulatesInASocketMakesNoLinkSlow` |
| Links did not fit the rest of any grant | Input lag had raised their least round trip. | Only an increase that the lag cannot explain counts for that decision. | `lateAnswersAndLateGrantsTogetherExcludeNoShortLink` |

**Cost.** On a gateway that is a second behind, the barrier waits for the longest window, and more confirmations join the backlog. For 1.5 s after a gateway's outage, its updates wait for the next grant, up to 20 ms.

**Not fixed.** A starved gateway can take longer for a single update than a grant lasts. The trace still had gaps of 4 s without a grant.
