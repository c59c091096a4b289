# Hubs were disconnected in a short overload, and then waited at the silent site

**Symptom.** With 2,000,000 batteries behind hubs and the leader's site paused for 18 s, the p99 of reconnection was 7 s in some runs and 23 to 29 s in others.

**Trace.** Three runs of `24dd7aae` logged every client's failures and each gateway's lag. All hubs left the silent site after 3 to 6 s. In one run, surviving gateways then disconnected 136 hubs
at 8 s, while the others' batteries attached, and 348 more from 21 s on, just after the site had returned. The measure counts a battery's last reconnection from the fault's start, so the second group
alone makes the p99. Most of the first group waited until 15 to 19 s for a handshake that had stalled.

| Cause | Fix |
|---|---|
| A gateway took its rate of reads for its capacity. A late read of a hub takes seconds of input, so any lag of 2.5 s looked like an overload. | `HubShedder` uses the rate of statuses, and counts attachments as work. |
| The gateway disconnected at once, although it caught up a second later. | It suspends hubs first, and resumes them if the rate recovers within 3 s. |
| A client forgot the site that its failover had left, returned to it as its preferred one, and waited 6.5 to 10 s there. | It remembers that site, and waits 1 s. A large hub waits 1 s anywhere. |
| A second handshake was repeated only after a refused TCP connection, and never joined by a third. | An attempt adds one every 2 s, until each site has one in progress. |

The last cause also fits the 2,000,000 direct connections, whose completion times clustered 18 s apart: a gateway closes a handshake that has waited for 15 s, and the client
then backed off and tried the silent site.

**Wrong guess:** that the tail was the closed ports. They caused under 25 refusals in the first 10 s of any run.

**Tests.** `HubOverloadTest`, and `BatteryClientTest.repeatsASecondHandshakeThatTheGatewayCloses` with the three that follow it.
