# Refusals, clocks and stalled shards

## Problem

A refusal makes a battery delete a reading, so it is the one irreversible thing that a gateway does. Three refusals
rested on knowledge that could be wrong: today's rating (A1), journal time (A3), and a gateway's view of both. Separately,
a message was all or nothing, so one stopped shard (B2) or one unattached slot (B5) stopped everything else in it.

## Journal time

A step of 30 s on three of five replicas, for one second, moved journal time for good, because it never decreases.
Batteries followed at once, and came back at 75 ms a minute.

| Option | Verdict |
|---|---|
| Believe a step once it has lasted some seconds | Not built. A wrong time server lasts, and would still seal 30 days. |
| Slew the median | Not built. One replica that restarts during the fault adopts the wrong median, and imposes it when it leads. |
| **Slew each replica's own time, and take the median of those** | Chosen. A majority must restart to impose a step, which is also how an operator accepts one. |

A replica that starts with a wrong clock would stay wrong after it is corrected, and such replicas would add up to a
majority. So a step toward the median is taken at once. The first version did that for any difference, and delayed
samples then ratcheted time backward; it now needs more than the 100 ms of jitter.

A majority that restarted with clocks ahead still sealed those periods, and this was first thought indistinguishable from an outage. But a replica
that kept running knows the elapsed time. Samples now say whether they have ever agreed with journal time, and a starting replica takes the
latest such time. Letting any slow clock object was rejected: one host that boots behind would hold back the cluster. The cost is that accepting a
true step needs all replicas stopped together. If the restarted replicas reach no such peer during their recovery, they still seal early.

## Early readings

The seal format already carries ranges for periods that are not closed, so an early reading needs no store of its own: it
is journaled. The cost is that the first value stands. A battery whose clock ran ahead has used up those seconds, and
its true readings for them are dropped. That is why the bound is 15 hours, a time zone, and not the horizon, and why
such a battery is not dispatched while it lasts.

Released firmware steps back 75 ms for each `time` record, with no limit on records. So the gateway sends 30 at once,
and no client has to change. A lengthened second holds more energy, so a battery above a quarter of its rating gets one.
The skew that stops dispatch is 30 s, the attribution grace. At 5 s, a cluster that is 10 s wrong would have excluded every
battery that has a correct clock of its own.

## One mechanism for a message that cannot be taken whole

The readings that can be taken are submitted. The others wait for up to 5 s, or are dropped if their shard is stalled,
and the message is then answered with a code that makes the client keep it. An ordinary message still occupies no memory.

Per-shard queues were not enough for hubs. A message that spans a stopped shard is never acknowledged, so after 256 of
them the hub sends nothing. It has to be answered. The hub then resends it as backlog at full speed, so its credit is paced.

36 hubs of 1,000 batteries each spanned two shards, and one shard was stopped for 153 s. One run each, on a loaded machine:

| | Before | After |
|---|---|---|
| The healthy shard's new readings a second, of 18,000 | Fell to 11,300 | 17,700 to 18,200 |
| Reconnections of hubs | 190 | 0 |
| Readings queued in gateways | 3.1 million | 120,000 |
| Duplicates sent to the healthy shard | 1.0 million | 11.8 million |

The duplicates are the cost: a hub does not know which of its readings were committed. Both versions caught up afterwards.

## What went wrong

- **An answer is also a sign of life.** An isolated gateway answered 0x97 each second, so its batteries never left it. The
  simulation found this with a held fault. A gateway without a grant now stays silent.
- **A gateway without batteries tracked no shard,** looked healthy during a shard's outage, and had the others shed their
  batteries to it. The system test found this with two gateways and one battery.
- **Holding does not help MQTT.js.** Version 5.18 resends one message at a time, and neither subscribes nor publishes until each is
  answered, so it can never attach. Remembering the previous connection's slots would fix that on one gateway, but could credit
  a reading to the wrong battery after a hub has renumbered elsewhere. Instead, a hub with a client id that has sent one
  message and no subscription in 5 s is taken to read reason codes, and gets 0x87. A Paho hub that has subscribed, or has
  published again, still gets a DISCONNECT. This is a judgement from behaviour, not a proof.

## Two devices with one identity (D6)

On one gateway they displace each other, and a boot id returns. On two gateways the leader could compare rosters, but a
battery that changes gateway is in both for up to 9 s. The shard already knows: one of the two has its live readings
dropped as duplicates, second after second. That signal also covers the seconds that an early clock used up.

## A publisher and a subscriber on different gateways (E6)

Relaying statuses and confirmations between gateways was not built: it would put a second hop into the barrier's path for
a pattern that only command-line clients need. The publisher is disconnected with the reason, so its next connection may
land on the right gateway.

## The lookups of a replaced hub

A gateway looks up each battery that has left a hub once a second while the hub reports it. That was suspected of filling the lookup queue, and does
not. A slot has at most one lookup waiting, so a connection adds at most 16,384 to a queue of 1,048,576. On real processes, a hub reported 16,384 former
batteries each second. Another battery's connection then took a median of 20 ms and at most 140, against 10 ms before.
