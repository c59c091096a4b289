# Gateways that cannot send

## Problem

The leader took any grant request as a sign of health. So a gateway whose grants were all too old (G3), or that ran for 40 ms of
every 740 (B4), kept its batteries' shares for ever, and a silent one kept them for 7 s (D7).

## Decisions

- **Health is holding a usable grant.** The request now carries the age of the one held. An outage ends only after three timeouts
  without a gap, which makes B4 one long outage.
- **Lateness is relative.** With 30 ms on every node a grant arrives 120 to 130 ms old, so a fixed limit of 125 ms would switch
  the whole fleet to and fro. A gateway is avoided only if another's grants are twice as fresh.
- **A grant is usable for seven eighths of the window,** not half. Safety never depended on that limit, since the deadline counts from
  the request. With 30 ms on every node, at 180,000 batteries, `slow_link_percent` rose from 1.3 to 9.5 and nothing was refused.
- **A link that does not fit is not tried,** and its superseded setpoint is stopped. At 7,200 batteries with that delay, this alone
  took `hold_overrun_ms` from 1,869 to 414 and `slow_link_percent` from 7.8 to 10.1, in one run each.
- **A gateway asks its peers before it sheds.** The leader cannot tell a gateway that it does not reach. Shedding without asking would turn
  every loss of quorum into a reconnect storm, and stop the readings too.
- **An overdue status is found in a column of deadlines,** every 100 ms, without touching a session. A battery reports once a second, so
  a cut-off site is avoided after 0.4 to 1.6 s. The target of 1 s for every battery would need more frequent reports. A cut-off gateway's
  batteries are avoided within 0.8 s.

## What failed

- A gateway without batteries tracked no shard, and so offered room during a shard's outage. The request now names the shards.
- With irregular pauses, a gateway passed 1.5 s without a gap of 500 ms, took a battery back and stalled again (1 of 2,500 seeds). One that
  has shed now needs 5 s without any stale grant.

## Costs that remain

A battery on a gateway without a grant cannot be stopped until it has moved or its lease ends. In the runs of
[leader-placement.md](leader-placement.md) with such gateways, `hold_overrun_ms` was 11 to 15 s. Under 300 ms of delay a gateway stays
registered, so every acknowledgement waits the whole barrier of 252 ms.

## A shard that is itself at fault

With 2,000,000 connections, two metering hosts lost half of their CPU, and one shard changed its leader five times in 30 s. At any time some gateways had no leader for it, and a few of their peers did.
One offer among eight was enough, so 24 gateways at once disconnected 25,000 clients a second, and over 100,000 batteries left dispatch for the sake of readings that they would have kept anyway.

A gateway whose grants are on time now needs offers from half of the peers that it asks, and a peer whose uploads have stalled makes none. It then takes 15 s instead of 3, so that advised clients connect
elsewhere before they lose their session. That fits the 30 s of the liveness promise. Never moving for metering's sake was rejected, because one cut link would then block a gateway's readings for ever.
`FailoverAdviceTest.keepsItsClientsLongerWhileItCanStillDispatch` is the test.
