# The cost of a gateway's delivery logic

## Problem

Behind hubs, gateways took 10.7 cores for 2,000,000 batteries, nearly all in Java. In a profile, delivery was about two thirds of the gateway's thread,
and most of that was cache misses. A session with its parts takes about 700 bytes. Messages visit sessions in the order of their hub, which is
their order in memory, but scans and fan-outs visited them by region. Each write to a hub also visited all of its sessions, 15 times a second.

## Method

`DeliveryBenchmark` ran `stress` with seed 1 at 6,000 instructions a minute: 180,000 batteries in 40 regions, 1,000 to a hub, on one gateway.
The machine was busy, so variants ran at the same time as a control, three times. The simulated leader shares the thread and evicts the
gateway's data, so the figures overstate a real gateway's. They only rank designs.

## What each change gains

| Version | CPU ns for a battery-second |
|---|---|
| Before (`1c0d7fec`) | 4,357, 4,338, 3,900 |
| **All changes** (`8b65aaeb`), six runs | 1,605 to 1,744 |
| Without a hub's bitmap of queued members: each write visits all its sessions | 2,697, 2,712, 2,689 |
| Without examining a session when it reports: a scan each second | 2,140, 2,078, 2,076 |
| Without one clock read for a message | 1,912, 1,782, 1,726 |
| Holding by link class, against moving held rows between bitmaps; one run with a profiler | 1,926 against 2,180 |
| Not kept: reading 32 sessions ahead in a fan-out | 1,573, 1,532, 1,506 |
| Not kept: a copy of the enrolment beside its session | 1,652, 1,629, 1,602 |
| Not kept: G1 with huge pages, against ZGC; one run at `75136c9d` | 1,803 against 2,073. G1 without them took 2,004 |

The dense columns were not measured alone, because the other changes need them. Reading ahead gains 6% of delivery, but it needs loads whose
results are discarded, in a list that must follow the fields of five classes.

Real processes, with 360,000 batteries behind hubs on two gateways, took 1.35 gateway cores at `b5215e04` and 0.92 at `244470e1`. That is one run
of each, includes changes to the reading path, and precedes the single clock read and the hold by class. It extrapolates to 5 cores for 2,000,000, against a target of 3.

## Decisions

**Columns for a region's work, and objects for a message's.** A status touches most of a session. As columns, each field would be another page
for a battery that connects itself, because those report in random order. So only what a region-wide step reads is a column: the state, the status
deadline, the last power and the write group. Rows are dense, and reused. Arrays by offset had the size of the whole region on each of 168 gateways.

**The search for overdue batteries is still a loop,** over one `int` column, ten times a second. It is 1% of delivery, so a timer for each session cannot pay.
Each tick also still visits every region, which was 2% of a gateway's thread with 330 regions.

**A session is examined when its reading arrives.** Only silent ones are visited at the end of the second. **Wrong guess:** that a sample from any moment
of that second would do. After a rotation, the totals had the taken battery from before the change and the released one from after it, and the level was
3% too high. A session's share is now subtracted and added again around each change.

**A renewal shares a write.** With one connection for each battery, deferred writes were 62% of the time in writes. Batched PUBACKs leave every 3 s, and
renewals left every 4 s. Deferring a renewal for 3 s would have shortened the lease that a battery has when its gateway fails. It is instead made early, at
the last status before a write: 8 writes in 24 s instead of 12, in `BatchedAcknowledgementTest`.

**Other commands.** In 90 s of `stress` with 7,200 connections there were 79,055 setpoints, of which 7 repeated the battery's power, 52,811 continuations,
23,365 probes, 1,526 renewals and 414 revocations. Only the probes could be fewer, and they keep the link classes current. That was not tried.

## What remains

The profile is flat. About a third is the first access to each part of a session, at 1 report, 0.4 setpoints and some continuations a second.
The 12 cache lines of a report would take about 150 ns at an assumed 5 GB/s for one core, and take about 500 here. Closing that needs a session of half the size.
Allocation is unchanged at 111 bytes for a battery-second, which includes the columns and bitmaps of each entry and the simulation's encoding of messages.

The package grew from 4,659 to about 5,480 lines, 270 of them for homes. Nearly every timing constant guards [a tested case](delivery-mechanisms.md). Those of a session now
follow from the status interval, and the longest hold from the window. The others describe networks and commits, which do not scale with the window or the lease.

## Layout, with 330 regions

`DeliveryBenchmark` ran 180,000 batteries behind hubs, in 330 regions at 6,000 instructions a minute, with G1 and compact headers as a gateway now has. The variants ran side by side on a busy machine, three times.

| Version | CPU ns for a battery-second |
|---|---|
| Before | 1,158, 1,365, 1,641 |
| The layout below, and reading 64 sessions ahead | 865, 1,020, 1,060 |
| **Also, a hub's continuations wait 30 ms** | 794, 997, 1,021 |
| The same without reading ahead | 844, 1,064, 1,085 |

The layout has four parts, which were not measured separately:

- **Only a session refers to its monitors.** The collector copies depth first, and had placed them by region, because a column reached them first. Their first access was a tenth of the profile.
- **One byte of flags for a row** replaces six bitmaps of each region. A hub's batteries span all regions, so each bitmap cost two misses for three batteries.
- **A setpoint stores no reference.** Under G1, each one into an old session costs about 3.5 µs on other threads, which this benchmark does not count.
- **An idle battery's status** no longer looks at the region's batch, and the search for late statuses skips a region until its earliest deadline.

**Not done: one object, or columns, for a session.** Its parts now lie together, and the profile has no entry above 7%. About 640 bytes at 5 GB/s would take 130 ns, so delivery is still six times its roofline,
and 1.6 to 2 cores for 2,000,000 batteries. Halving the session needs 32-bit times and indexes throughout, with comparisons that survive their overflow. [A later measurement](hub-cost.md#what-stands-in-the-way) found that it would gain only about 5%.

**Not done: skipping regions in a tick.** At 2,000,000 connections the whole tick was 3% of a gateway, mostly for results and rosters that had changed. At this rate of instructions, most regions have such work.

### Writes

| Writes for a battery-second, with a connection each | `stress` | Poisson | `emergency` |
|---|---|---|---|
| Setpoints | 0.12 | 0.24 | 0.05 |
| All, before → after | 0.471 → 0.466 | 0.583 → 0.578 | 0.938 → 0.921 |

PUBACKs alone need 0.33, and a command's write carries those that wait. Routine probes now use such a write, which is the small gain. The rest is continuations. P2 would let them wait for the next PUBACKs, but
a battery's readings name the older instruction until then, and `delivery_ms` would grow by up to 3 s.

**Behind hubs,** each instruction of a burst made a write of continuations. A late packet delays all behind it, so 7.3% of the setpoints expired. With a wait of 30 ms, 4.5% do, a hub gets 4 writes a second
instead of 10, and delivery's p99 went from 308 to 298 ms. Waits of 20, 40 and 80 ms gave 279, 291 and 266, so one seed cannot rank them.

One run of real processes on a busy machine, with 360,000 batteries behind hubs in 330 regions, took 1.02 gateway cores. That extrapolates to 5.7 for 2,000,000, against a target of 3.
