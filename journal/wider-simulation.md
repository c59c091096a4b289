# Widening the simulation

## Problem

The simulation passed every seed while running clusters lost readings and stopped dispatching. It had three blind spots. Faults lasted
seconds, and progress was checked only after they ended, so a fault that stops the fleet for as long as it lasts passed. A hand-written adapter
replaced the gateway and the battery client, so hubs, backlog credit and reconnection never ran. And ratings changed by 1 W, and only one clock was ever wrong.

## Decisions

**The production gateway and client, over simulated byte streams.** Extending the adapter with hubs would have tested the adapter. The gateway already
used only `Environment`. The client needed its randomness as an argument, and its time from its event loop. The speed stayed near 100 simulated
seconds for each CPU second.

**Scenarios, and not longer faults in every seed.** A liveness bound holds only for a single fault, and a minute costs as much as four ordinary seeds.
The seed's remainder selects the scenario, so a seed number alone still reproduces a failure. Days are affordable only while no server runs, because idle
replicas exchange heartbeats. So an outage of days stops them all, uses half-hour periods, and reaches its last seal by stopping them again.

**Restore only without loss.** The checkers hold one history. A restore that loses committed entries would need every checker to rewind, which is a second
model of restore. Keeping one complete disk of each journal lets all checks run unchanged across the new epoch, with torn writes and uncommitted tails.

**Cost.** On a contended machine, a seed took about 0.16 s of CPU with random faults, 0.5 s with a restore, 0.56 s with a held fault, 0.35 s with a clock step and
3.9 s with a long outage. That is 0.43 s on average, or about 4.5 minutes for 20,000 seeds on 32 cores, without garbage collection.

**Two seeded bugs are caught late.** `restore-from-oldest-log` first failed at seeds 1,734 and 7,934 on two commits, and `stalled-shard-blocks-hub` at 1,898 and 3,038.
The other 37 fail within 600 seeds.

## What it finds in the released servers

The scenarios other than restore, applied to `e105f15`: 70 of 600 seeds fail. Half of those 600 were held faults, a fifth long outages and a twentieth clock steps.

| Seeds | Fault |
|---|---|
| 5 | A1: a reading is refused by a later, lower rating |
| 16 | A2: a shuffled backlog is refused `too_many_gaps` |
| 27 | A3: journal time follows a clock step, or instructions are refused after one |
| 1 | B2: a hub commits nothing while another shard is down |
| 21 | G2, G3, B4 and relatives: a dispatch leader, metering leader or gateway that is slow or cut off from one role |

G1, a delayed leader, was not among them: kinds, targets and peer roles were uniform, and many pairs exchange no messages. Delay now has three times the weight,
and only roles that a node talks to are drawn. The rows about the archive, bundles, certificates, sizes and cluster identity are outside the simulation.

## What it found in new code

- The battery client queued an instruction index above 2^53. The gateway rejected the whole message, and the client resent it for ever.
- A gateway that was cut off from every node kept its batteries. Its new "retry under credit" answer reset their response timeout, and it could reach no peer to shed them to.
- With low bandwidth from the leader to the gateways, grants queued on the bulk connection while the probes on the control connection stayed fast, so no handover took place.
- The same between a leader and its followers made commits take up to 500 ms, in 1 of 1,350 held faults.
- A retry of an accepted and superseded instruction waited for a delivery result across a failover, for over 500 ms, in about 1 seed of 600.
- A ramp whose remainder was 0 W was continued into a 0 W entry, in about 1 seed of 600. It now gets a stop.
- A restore did not copy the shards' interval files, so resent readings were journaled twice.

## Wrong guesses

- Netty's ticker does not count from the origin of `System.nanoTime()`. Taking the client's time from it put every real simulator's readings in the future. The
  simulation could not notice, since both origins are 0 there. The conformance test now checks the seconds.
- A drift of 900 ppm held for a day put journal time 80 s ahead, because a silent peer's time is extrapolated with the local monotonic clock. That is not a physical
  fault: NTP corrects the rates of both clocks together. Long outages run without drift, and the other scenarios keep it.
- The liveness check was often refused `out_of_order`, correctly: the random operator had just issued an instruction dated a second ahead. It dates none ahead in those scenarios.
- "Each seal revises every period that has new readings" is false for a period over a day old, whose revision waits for a daily or requested run. The check applies to those periods at a requested seal.
