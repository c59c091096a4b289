# The reconnect storm at the gateway

## Problem

50,000 batteries reconnect at once with 1,200 readings each. Their backlog should drain in 30 s, TLS
handshakes included, without dispatch or live readings noticing.

## Backlog

| Option | Verdict |
|---|---|
| TCP backpressure: stop reading a connection | Rejected. Its confirmations would wait too, and with them the barrier. |
| One unacknowledged batch for each connection | Rejected. A gateway would still get 5 million readings at once. |
| Explicit credit, in order of request | Chosen. It costs two small packets for 2,000 readings, and bounds both memory and the node thread's work in each 20 ms. |

## Handshakes

Handshakes run on their own threads, and the socket then moves to the node thread. A profile of a
connecting fleet showed more time in Java, mostly the JDK's ECDSA check of the client's certificate,
than in BoringSSL's whole handshake.

| CPU for one mutual TLS 1.3 handshake, in memory (shared machine) | First 2,500 | After 5,000 |
|---|---|---|
| Gateway, JDK provider | 1.87 ms | 1.11 ms |
| Gateway, AWS-LC provider | 1.32 ms | 0.70 ms |
| Simulated battery, either provider | 1.3 ms | 0.6 to 0.7 ms |

The provider is one library call, and certificate validation stays the JDK's.
Session resumption would skip the certificates, but the
simulator disables it: after a power cut, batteries have no tickets.

**Wrong guess:** that the cheaper handshake would shorten start-up. Connecting 180,000 batteries took 55
to 85 s before and 62 s after. In that run a gateway spent 18 core-seconds on handshakes, 13 on JIT
compilation and 21 serving the batteries already connected. A simulator spent 35 on its side of the
handshakes and on issuing certificates.

## Memory

Asking the TLS session for the peer's name kept the parsed certificate alive, about 3.5 KiB a connection
in a heap histogram. The gateway now parses a copy and keeps the serial number. 18,000 connections then
hold 86 MB of heap, so a gateway's soft heap limit is 256 MB instead of 512.

## First result

Two full runs on one quiet 32-core machine, before the provider and priority changes, with field links
and a 2 s leader pause earlier in the run:

| | Run 1 | Run 2 |
|---|---|---|
| Violations; refused instructions | 0; 0 | 0; 0 |
| Readings acknowledged, and counted | 75.9 million | 74.6 million |
| Drain | 33.8 s | 30.2 s |
| Live `reading_ack_ms` p99 | 5.2 s | 4.3 s |
| Cores: gateways, simulators | 11, 12 | 11, 12 |

The results were exact, but the drain missed its target, live readings noticed, and 15% of setpoints expired.

## Profile and roofline

From async-profiler, each thread's `schedstat`, the safepoint log and the clients' histories. Other jobs shared the
machine's hardware threads, so all times below are high, and each whole-system figure is one run.

| Part | Measured | Floor | For the whole storm |
|---|---|---|---|
| Gateway's handshake thread | 1.14 ms a connection: 40% BoringSSL, 27% the JDK's certificate validation, 7% zlib | 0.55 ms of cryptography: hybrid key exchange, one signature, two checks | 57 core-s |
| Simulator's handshake thread | 1.54 ms: 28% key exchange, 19% issuing a certificate, 10% validating the gateway's | 0.6 ms | 60 core-s; certificates exist by then |
| Compiler and collector | 1.0 ms and 1.5 ms for each of a process's first 15,000 connections | 0 | About 30 core-s in the gateways |
| Gateway's decoding and upload | About a tenth of the node thread | | Under 10 core-s |
| Shard leader | About 0.5 us a reading, 28% of it in the interval set | About 0.1 us: 50 ns to encode, and two look-ups | 15 s of each of two threads |
| Commit | Under 150 MB for each copy | Under 1 s of disk | |

So the storm needs about 200 core-seconds. `stress` with field links leaves about 11 of the 32 cores idle, all of
them between bursts. **A drain that dispatch does not notice therefore takes about 18 s on one machine**, and
handshakes, not readings, set its pace.

The timeline at scale 0.4 showed why dispatch noticed. Handshakes ran during fan-outs, and gateway node threads
waited for a core longer than they ran (2.9 against 2.0 cores). Setpoints expired, links were classed as slow, and 89
instructions were refused for capacity. Resends, probes and PUBACKs that no longer shared a packet then kept about half of
the setpoints expiring for 4 s after the last handshake.

## Changes

| Change | Effect |
|---|---|
| `RecoveryGate`: no handshakes or credit during a fan-out | See the comparison below |
| Handshake threads at nice 3, not 10 | At 10, a starved thread held up its gateway's safepoints for 75 to 186 ms; at 3, for at most 53 ms in another run |
| No certificate compression; the simulator issues from a template and validates each gateway once | Process CPU for each of 15,000 connections, compiler included: gateway 2.31 to 2.08 ms, simulator 3.19 to 2.12 ms |
| The client passes its backlog on without copying, and shares the encoding buffer | Peak heap of one simulator with the whole storm: 4.1 to 2.2 GB |
| The simulator's soft heap limit follows its live data | Its collector: 45 to 10 core-s |
| A roster change re-examines only new sessions | 14% to 5% of the node thread, with 90,000 sessions |
| The leader sorts a backlog upload before deduplication | The interval set: 28% to 14% of its thread. The denser [format](reading-format.md) takes most of that back. |
| Twice the credit, at three times the rate | Two gateways: about 1.0 to 2.0 million readings a second |

What failed:

- The gate's first test of "busy" was the length of the output queue. Each commit's PUBACKs tripped it, so two
  gateways with hubs got a quarter of their credit (54 s against 46 s). It now asks how long the queue has been busy.
- Excluding the security packages from C2 saved 0.07 to 0.11 ms of compiling a connection. Higher C2 thresholds moved
  the time to the handshake thread, and Netty's `useTasks=false` changed nothing in the gateway. C1 alone saves 0.5 ms, but
  would slow the setpoint path.

**Not reached:** a several times cheaper handshake. Both ends together went from 5.5 to 4.2 ms, and connecting 180,000
batteries still takes 47 s. The remainder is cryptography (1.2 ms), the JDK's validation, Netty's engine, and
compiling the same code in 22 processes. Dropping ML-KEM or validating certificates by our own code would weaken a
safe default, and resuming sessions would change what the benchmark asks.

**Wrong guesses:** that metering's appends delay the dispatch journal's `fdatasync` (commit times during the drain equal
those before it), and that a battery's live readings queue behind its own backlog (under 2% of the late ones were from
batteries that had just returned).

The profile also found a receive livelock, unrelated to the storm: a starved gateway read every ready socket for each
slice of writes. See [gateway-io.md](gateway-io.md).

## Result

`bench --workload reconnect-storm --duration-s 45 --warm-up-s 12 --seed 7101` at `a0b2876`, on 32 cores beside
low-priority builds. It also contains the changes to gateway I/O, pacing and thread scheduling.

| Measure | Result | Target |
|---|---|---|
| Violations, refusals, elections | 0 | 0 |
| Readings acknowledged, and counted | 73.7 million | |
| Drain | 23.6 s | 30 s |
| Live `reading_ack_ms` p99 | 2,022 | 2,000 |
| `commit_ms` p50, p99 | 7, 48 | p99 13 |
| Received setpoints that were not applied | 11% | |

- The slowest commit of each burst was 11 to 28 ms during the drain, and 7 to 22 ms in all but two other bursts. Those
  two make the p99. One (61 ms) came before the outage. In the other, just after the disconnection, four answers took 111
  to 134 ms although their entries were appended on time. A second run showed the same at the same point: the late answers
  arrived in one millisecond, while the leader kept appending and no JVM was at a safepoint. The probable cause is [in the client](#late-answers).
- 87% of the late readings took 2.0 to 2.2 s, and they occur without the storm too: the PUBACK deadline of 1.65 s, a
  fan-out's 200 ms, the queue after it, and the link. The deadline has since been lowered to 1.55 s.
- 10% of received setpoints were not applied before the outage, and 20% during the drain. So dispatch still
  notices a little: the simulator's side of each handshake, the compiler and the collector do not wait for the gate.

The gate alone, with `--scale 0.4 --duration-s 36 --warm-up-s 10 --seed 1` on 16 shared cores, one run each. With the gate, the
simulators still waited for a core for longer than they ran, which accounts for some of the expiry.

| | With the gate | Without |
|---|---|---|
| Drain | 16.4 s | 13.4 s |
| Live `reading_ack_ms` p99; maximum | 2,013; 3,203 | 3,445; 6,796 |
| Received setpoints that were not applied | 17% | 21% |
| `commit_ms` p99 | 41, from bursts outside the drain | 19 |

An earlier run with the gate, before threads were pinned and on a quieter machine, left 2.4% unapplied.

## Credit for large hubs

A connection gets one credit for each round trip. With a fixed 2,000 readings, a hub on a 150 ms link could upload
13,000 a second, however many batteries it served. The independent check found this; the earlier storms had only single
batteries and small hubs. A credit is now 16 readings for each attached battery, from 2,000 to 32,000, sent as several
messages. A larger fixed credit was not built: it would put as many bytes ahead of a small site's confirmations.

`bench --workload reconnect-storm --batteries-per-connection 2000 --gateways 3 --duration-s 36 --period-s 60 --seed 3`,
one run each, on two 8-core virtual machines, without a violation:

| Credit | Drain | Acknowledgement p99 | Delivery p50 / p99 | Live readings p99 | Refused for capacity |
|---|---|---|---|---|---|
| 2,000 | 225 s | 229 ms | 62 / 530 ms | 7.8 s | 2 of 1,200 |
| 32,000 | 29.5 s | 231 ms | 72 / 793 ms | 7.5 s | 1 of 1,200 |

**The late readings were the simulator's.** In a profiled repeat, 96% of the late readings were of batteries that had
stayed connected. The simulator built each hub's 2.6 million readings in the task that attached it, 4.9 core-seconds in all,
and the other hubs of that thread sent nothing meanwhile. After 5 s of that a battery counts as offline, which would explain
the refusal; it did not recur. Each battery's backlog is now a task of its own. **Wrong guess:** that the late readings were
those unacknowledged at the outage. The measure excludes them.

**Sixteen readings a battery was also wrong.** It means 83 round trips for every hub of 125 or more batteries, so hubs of 100
were still draining 93 s after a workload's end. And 32,000 readings are 5 s of a 1 Mbit/s link, which the benchmark does
not simulate. `CreditWindow` now sizes a hub's credits from the time that they take.

One run each on 8 cores, stopped before the audit, without a refusal:

| Fleet and outages | Drain | Live readings p99, ms |
|---|---|---|
| F2 behind hubs of 2,000, before both changes (audited; the host withheld CPU time) | 25.9 s | 3,693 |
| The same with both | 19.4 s | 1,460 |
| Hubs of 100 | 17.6 s | 1,440 |
| Hubs of 1,000 on two gateways, and a second outage of 60,000 during the drain | 25.6 s | 1,300 |
| 36,000 batteries in hubs of 4; three overlapping outages of a third or more | 20.2 s from the first | 1,460 |
| 100 single batteries with three days of readings each | 91 s | 1,830 |

A single battery still gets 2,000 readings for each round trip, so the slowest link sets the last row. Larger credits would
need a larger burst in its input limit.

## Dispatch during the storm

A temporary trace timed every hop of every instruction, every disk call and each thread's wait for a CPU. All runs here are
`reconnect-storm --duration-s 45` on 32 cores. At `8a7525d`, `commit_ms` was 13 / 59 / 75 (p50 / p99 / maximum).

| Hop, p50 / p99 in ms | `8a7525d` | With the fourth row below |
|---|---|---|
| The client's timer | 0.1 / 6.1 | 0.1 / 1.9 |
| To the api node | 1.0 / 7.9 | 0.7 / 2.9 |
| To the leader | 2.0 / 19.7 | 0.6 / 3.8 |
| Split and append | 0.1 / 1.9 | 0.1 / 1.0 |
| Commit | 6.3 / 38.5 | 2.2 / 6.1 |
| Of that, one write and fsync | 0.9 / 5.6 | 0.6 / 2.4 |
| Back to the api node | 0.4 / 3.4 | 0.2 / 1.0 |
| To the client | 0.7 / 5.7 | 0.4 / 2.1 |

The slow instructions waited for CPUs: the dispatch node threads ran for 0.6 cores and waited for 0.6. In a burst the leader
needs more than a fair share of its CPU, and then a short time slice no longer lets it preempt. **Wrong guesses:** the shared
disk, collections, and re-splits. All 161 re-splits fell in the two seconds of the disconnection, and the 60 slowest instructions
came later. The medians of the right column add up to 4.4 ms, which is about the floor with a free CPU for each hop.

A script changed the priority of all gateway, metering, settler and simulator threads between the bursts of one run, with 90,000
batteries on 16 cores, no link delay and three storms. Each row has 480 instructions.

| Those threads | Commit p50 / p90 / p99 | Acknowledgement p50 / p90 |
|---|---|---|
| Unchanged | 14.4 / 24 / 31 | 26 / 98 |
| Nice 10 more | 6.3 / 11 / 18 | 15 / 36 |
| `SCHED_IDLE` | 4.2 / 7.3 / 10 | 22 / 123 |
| Off three CPUs, to which the api and dispatch loops are confined | 10.7 / 19 / 38 | 20 / 188 |
| Off three CPUs, and nice 10 more | 6.1 / 11 / 22 | 18 / 138 |

`SCHED_IDLE` has one weight, so handshakes then compete equally with the loops that the barrier waits for. The trace also showed
those loops entering a burst hundreds of milliseconds behind with their input. So the gate now closes too while input has waited
for 10 ms, and the simulator has one for its own handshakes. One full run each, with [yielding loops](thread-scheduling.md),
stopped before the audit:

| Nice of loops, of handshakes | Links | New gates | Cores that the host withheld | Commit p50 / p99 | Acknowledgement p50 / p90 / p99 | Readings p99 | Drain, s |
|---|---|---|---|---|---|---|---|
| 5, 8 | Field | No | 2.3 | 10.9 / 44 | 185 / 224 / 242 | 2,330 | 38.6 |
| 12, 19 | Field | No | 2.4 | 9.4 / 31 | 153 / 221 / 232 | 2,080 | 33.5 |
| `SCHED_IDLE` | Field | No | 0.1 | 4.8 / 14.5 | 153 / 216 / 227 | 2,230 | 28.0 |
| 12, 19 | Field | Yes | 0 | 5.1 / 11.3 | 22 / 201 / 220 | 1,760 | 21.7 |
| 12, 19 | No delay | No | 0 | 5.7 / 22 | 9 / 68 / 215 | 1,750 | 16.7 |
| 12, 19 | No delay | Yes | 0 | 5.7 / 14.9 | 9 / 27 / 158 | 1,720 | 19.2 |

The values are now 9 and 16, because at 12 a gateway gets 6% of a CPU that it shares with any other program. Two later changes
were not timed alone:

- A burst may exceed the gate's budget. Fan-outs used that up, and the gate then opened in the middle of bursts.
- Among short links, a new link counts as short for five round trips. A storm inflates the first, and the barrier then waited for up
  to 212 ms.

With everything in this file, at `981a12d`, one traced and audited run (seed 503) had a commit of 5.5 / 13.8 / 15.4 ms, readings at a
p99 of 1,706 ms and a drain of 22.3 s, without a violation or refusal. **The commit's p99 still misses 13 ms.** Of its 25 slower
instructions, 21 were in two bursts and all spent most time at the leader or its followers, whose threads still waited 0.2 cores
for a CPU. The fsync's p99 was 2.2 ms.

Two later runs had 17.5 and 15.3 ms, which looked like a regression. Alternating on one seed, `15d528d` had 16.4, 10.8 and 13.4 ms, and
`4e6597f` 16.1, 13.2 and 10.3. So there is none, and the target lies inside the spread: 15 instructions make the p99, and one slow burst has 40.

**Acknowledgements without link delay still notice the storm.** They wait for the slowest of about 30 gateway and simulator
loops, and those spent 6.5 cores waiting for a CPU in the last row. Only servers and batteries on separate machines can remove that.

**The drain has little slack on a contended host.** Five runs at `08e709d`, from which the host withheld 4 to 8 cores, drained in
36 to 62 s. Their commit p99 was 43 to 137 ms and their readings' p99 2.2 to 5.3 s. The gates were open for 28% to 33% of the time,
near their minimum. No instruction was refused, and the one audited run had no violation.

### Late answers

In several traced bursts on 8 cores, answers lay unread in the client's socket for 31 to 79 ms and then arrived in one millisecond,
while its later requests kept reaching the api nodes. Netty reads sockets only once its task queue is empty, and a client that is
short of CPU time takes a burst's whole length to empty it. That fits the earlier 111 to 134 ms, which did not recur. Requests
are now scheduled tasks, which run after the next read. The benchmark also compiles its client earlier: the two hops through it took 0.9
to 1.3 ms at the median in three contended runs, against 1.9 and 2.3 in two.

### The search for a local port

Linux gives `connect` even ports first, and the default range has 14,116. Beyond that many connections to one address, each call
scans them all: 1.35 ms, against 0.02 ms with `IP_LOCAL_PORT_RANGE` set, which is more than the handshake. With 15,000 or more
connections to each gateway, this slowed the simulator at the end of a storm and after each gateway failure.

## Cores and memory

| Server cores during the 47 s at `8a7525d` | |
|---|---|
| Gateway node threads; at half scale, 48% of that in system calls and 18% in TLS records | 7.6 |
| Handshakes, of which 70% is native cryptography | 0.9 |
| Metering node threads | 0.8 |
| Dispatch node threads | 0.6 |
| Optimizing compilers, in processes that are two minutes old | 1.0 |
| Collectors | 0.6 |
| All servers | 12.9 |

Nothing large here is waste, so a storm still exceeds the 10 cores of `stress`. Memory was: a soft heap limit of 256 MB for api and
metering nodes took those eight from 4.3 to 3.0 GB, and all servers now have 14.3 GB in a storm.
