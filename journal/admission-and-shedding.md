# Admission and shedding

## Problem

A gateway with half of the CPU time that it needed lost its whole fleet, and a saturated one spent its handshakes on clients that had left.
It should keep the connections that it can carry, and admit new ones only with spare time.

## Method

One gateway served 10,000 to 18,000 TLS connections under 2,000 instructions a minute. A script measured the process's CPU time for 12 s, and then
allowed it a share of that for 27 s, by SIGSTOP and SIGCONT in periods of 50 ms. The machine was shared and often had twice as many runnable threads
as CPUs, so two equal gateways once needed 0.43 and 0.68 cores. Each figure is one run, and shows a cause more than a value.

## Why everything was lost

The loop reads ready sockets in rotation. With half of its time, 16,000 clients all waited equally long, so they all reached their timeout of 6 s
together: 950 were left after 27 s. With 0.9 nothing was lost, because a late read takes several reports for one system call.

## Options

| Option | Connections served at the end, with half of the CPU time |
|---|---|
| None | 6% of 16,000 |
| Disconnect a share that follows the lag, in each second with a lag over 0.5 s | 6% of 24,000 on two gateways, with a cruder throttle |
| Disconnect down to the measured rate of reads, a quarter at a time | 2% of 16,000 |
| Suspend down to 1.5 s of reads, measured for 1 s | 39% of 18,000. But with 0.9 of the CPU time, only 58% |
| Suspend down to 2.5 s of reads, measured since the loop became busy | 24% and 10% of 18,000, and all of them with 0.9. The rate of reads kept falling, so kept clients timed out too |
| **From a pass of 2.5 s, suspend down to 1.5 s of reads** (chosen) | See [the result](#result) |

- **Disconnecting feeds the overload.** It costs two writes, a close and the release of the TLS state, as much as seconds of service. It also runs
  cold code, so the compiler took half of the process's time. The lag grew by a second in each second until almost no connection was left, and each
  excess disconnection later cost a handshake of 1 ms.
- **Suspending costs one `epoll_ctl`,** takes effect in one tick and can be undone. It needs no new message: to a client and to delivery, a suspended connection is a
  silent link, which both already handle. The closes wait for spare time. Output waits too, because retries to silent batteries cost as much as service.
- **One second is too short to measure the capacity.** A fan-out, a collection and a compilation can fill it.
- **Hubs need sockets that are read to their end.** One read takes 64 KiB, which is a second of a hub of 1,000. With one read in each pass, passes stay short while input piles up.

- **A large hub is disconnected instead.** Delivery kept working for the batteries of suspended hubs, and the leader kept giving them power. Suspension left 6% of 100,000 batteries and 15% of 170,000.
  With a limit on the node thread alone, disconnection left 13% at the worst time and 26% to 33% at the end. Limiting each step to 40% of the hubs changed nothing.

**Wrong guess:** that a loop which is never idle should refuse connections. With the limit at a lag of 50 ms, the surviving gateways of a site's loss closed their ports
just when they were needed. The limit is now 0.5 s.

## Handshakes

Handshake threads used to block while the [gate](reconnect-storm.md#changes) was closed, so connections waited unseen in the kernel's queue, oldest first. They now accept at
once, read the ClientHello and start the newest, one in each turn of their loop. That needs no limit on handshakes in progress, which slow clients could fill.

With the queue alone, a gateway that could do 100 handshakes a second collected 19,600 waiting sockets. Accepting those took its spare time, and the clients that it then closed doubled
their backoff to 30 s. So the port closes while the queue would take over 8 s. A fixed length was not built: one that protects a starved gateway turns away a healthy one's share of a lost site.

A handshake takes 0.9 ms, of which 60% is cryptography and 20% the JDK's validation of the certificate. It allocates 60 KB. With a soft heap limit of twice the live data, a storm made
the collector run continuously. A gateway's limit now also leaves room for 4 s of its current allocation, up to 384 MB. With both ends of 9,000 connections in one process, two alternating
runs each, the collector took 1.8 and 1.8 s instead of 6.3 and 5.5 s, beside 20 s of handshakes. The peak memory was 730 and 640 MB instead of 520 and 540.

The benchmark hid all of this by allowing 512 attempts for each simulator thread. It now paces only a battery's first connection.

With 2,000,000 connections on separate machines, one core for each gateway and 6,000 instructions a minute, fan-outs never end. The gate then allowed handshakes a quarter of the time, and
the median gateway left 16% of its core idle while a lost site's batteries waited. Handshakes now wait only for a burst of instructions or a lag of 50 ms. Credit keeps the old gate.

In that run a gateway with late grants asked all 167 others for room, and so opened links to them. That took 6% of its node thread when it had none to spare, and some ran out of file descriptors. It now asks a fixed
sample of eight, and scales their offers.

## Reconnection behind hubs

The p99 after a site's loss was 26 to 30 s. With 36,000 batteries behind 360 hubs it is 4.8 s, so the tail needs load. A log of every failure with 540,000 batteries on 16 busy CPUs, whose p99 was 24 s,
showed how it arises. The surviving gateways refuse connections for a few seconds, because they lack grants or time. A refused client's rotation then reaches the silent site, and that
handshake stalls for 6.5 to 10 s. Its single second attempt may be refused again, and it then waits out 20 s.

| Change in `BatteryClient`; none was measured alone | Before |
|---|---|
| A handshake at the site that has just failed is joined by another after 1 s | 6.5 to 10 s |
| A refused second handshake is repeated every 2 s | Never |
| A failover whose handshake stalls tries the next site beside it | After 20 s |
| A failover that every gateway refused may be repeated after 4 s | 30 s |

The same case then had a p99 of 6.5 s and a maximum of 6.7 s, on a machine that was less busy.

## Result

These runs limit the node thread's CPU time alone, and let the compiler and collector run beside it, as in a process that is no longer new.

| Share of the CPU time | Of 15,000 connections, dispatched and metered | Refused or unsent instructions | Target |
|---|---|---|---|
| 0.9 | 100% | 0 | 80% |
| 0.5 | 43%; 40% in a run of nearly the same code | 0 | 40% |

Once the limit ended, 97% were back after 18 s, on four busy CPUs that the whole cluster and the simulator shared. With eight CPUs, two runs of earlier variants had all back within 15 s.

**The roofline at one half is about 40%.** Setpoints do not fall with the connections, because the remaining batteries take over the power, and a gateway's ticks are fixed. Those are about
a quarter of the node thread's time, so half of that time leaves a third for connections. Longer passes gain the rest. Where a quota covers the whole of a new process, the compiler takes up to half of it.

**Hubs missed the target,** until [they got their own rule](#large-hubs). A late read of a hub takes seconds of its input, so the rate of reads understates the capacity. Detaching 70,000 batteries then stalls the loop for seconds more.

## Large hubs

One gateway on one CPU served 162 hubs of 1,000 batteries under 1,000 instructions a minute. The whole process, compiler and collector included, got half of its measured CPU time for 40 s. The machine
was shared, and each row is one run. Cells are committed readings, backlog included, as a share of what the fleet creates. `HubShedder` judges by the rate of statuses in every row.

| What happens to the excess hubs | Worst 10 s | Last 10 s |
|---|---|---|
| Disconnected at once, after 3 s of overload | 9% | 39% |
| **Suspended after 1 s, and 3 s later disconnected, one in each tick** (chosen) | 10% | 50% |
| The same, but only one in 400 ms while input waits | 7% | 7% |

The audited first row had no violation, so no accepted instruction was unsent, and refused 269 of 1,370 for capacity. In the first two, all hubs were back within 10 s of the CPU.

**The trough is the cost of ending sessions.** In a profile of it, that took 30% of the node thread, half of it in one stream of setpoint indexes, which is now a loop. Fan-outs and scans for
batteries that were already silent took 25%, and input got 26%. Disconnecting 90 hubs in one task stalled the loop for 4 s, so the kept hubs timed out too. **Wrong guess:** that the closes
could then wait for spare time, as with single batteries. The work for suspended batteries never leaves any.

Readmission had no limit, so all hubs returned within a second and overloaded the gateway again. For 20 s after a disconnection, an idle second now admits a quarter of the former connections.

### Removing the trough

One gateway served 396 hubs of 1,000 batteries on about 0.47 cores. A script then allowed its whole process half of that for 30 s, by SIGSTOP and SIGCONT. Cells are the statuses that it handled, as a share of
the fleet's. Each row is one run on a busy machine, and includes the rows above it. The first had 162 hubs. From the second to the fifth, a profiler ran within the quota.

| Change | From 5 s to 30 s | What took the time |
|---|---|---|
| None | 4% to 17%, with a lag that grew to 25 s | Input got 18%. Examining unread sessions took 15%, the compilers 22%, and updates, fan-outs and ends of sessions 25% |
| Suspend at a lag of 1 s instead of 2.5, do not examine suspended sessions, and disconnect them after 5 s | 1% to 21% | Ends of sessions 18%, the rosters that they changed 11%, and the compilers 22%, for that cold code. The kept hubs timed out |
| Disconnect only with spare time, and give input turns of 4 ms instead of 0.7 once it lags | 18% to 30% | The scan for late statuses took 13% |
| Count a lag under 300 ms as spare time, not 50 | 12% to 29%. It was meant for readmission, which then took 10 s instead of over 13 | That scan 18%, and fan-outs and updates 19% |
| **Skip offline suspended batteries in that scan, and take them out of the roster** (chosen) | 29% to 34% in each 5 s | Not profiled |

**The wrong guess above was half right.** Closes can wait for spare time, but only once a suspended battery costs nothing.

The final code, one run each and without a profiler:

| Fleet | Share of the CPU time | Statuses handled, from 5 s to 30 s | Target | 99% of the disconnected were back after |
|---|---|---|---|---|
| 15,000 connections | 0.9 | 100%, with a lag of about 2 s | 80% | Two were disconnected, for 3 s |
| | 0.5 | 37%, and 20% in the worst 5 s | 40% | 15 s |
| 396 hubs | 0.9 | 73% | 80% | 29 s |
| | 0.5 | 31% | 40% | 17 s |

The machine's load was 80 to 180. In the third row the gateway still lagged after the limit had ended, so other programs took part of its CPU. Only the gateway was limited, and no run reached the end of its audit.

**What stands in the way:** setpoints do not fall with the fleet, because the remaining batteries take over the power. With 31% of the hubs, the gateway still applied 70% as many. Its ticks and grants are fixed, and
the compilers took another tenth of the quota. Keeping every hub, and reading only every third status into the control loop, might do better. It was not built.

## The order of handshakes

**Newest first was wrong while the queue never empties.** A fleet that connects at a gateway's pace left its first handshakes waiting until their clients moved: 6,104 of 72,000 in one run. Each later returned to
its preferred gateway, which cost up to 7 µs for a battery-second in a workload without faults. Handshakes now start in order, and one that has waited for 5 s yields to all newer ones. The benchmark also
keeps 96 first connections in progress for each thread, instead of 512, which had queued 7 s of handshakes. The two changes were not measured separately.

## What a handshake costs

These are shares of the handshake threads in a profile of 14,400 first connections, at 1.0 ms each.

| Part | Share | Option | Verdict |
|---|---|---|---|
| X25519; ML-KEM | 10%; 15% | Prefer X25519 alone in a storm | Rejected: whoever causes a storm would downgrade every session |
| Two signature checks and one signature | 25% | [Resumption](site-loss.md#tls-resumption) | Still needs a shared ticket key and its revocation |
| The JDK's parsing and path validation | 17% | A trust manager for one level of authorities | Not built: it would save about 10% with our own code in the trust decision |
| Netty's channel and engine, BoringSSL's messages, and the kernel | 33% | Handshakes without Netty's pipeline | Not built. It is the largest remaining part |

With 2,000,000 connections, G1 and the client's [new retries](bugs/hubs-disconnected-in-a-short-overload.md), a gateway in the storm spent 0.44 cores on its node thread, 0.25 on handshakes, 0.04 on C2 and 0.03 on
the collector. Half of the hosts had 99% of their connections back after 13 s instead of 36, and nine tenths after 32 s instead of 72. The node thread had become cheaper too. The 21 fastest took 8 s. That is the floor for this handshake:
the first clients leave after 1 s, and 5,950 handshakes of 0.7 ms take 7 s on the 0.6 cores that are left. **What stands in the way is spare CPU:** the slowest hosts had 3 to 5 of their 8 cores stolen, or node threads above 0.6 cores.

## The message path

Three gateways of 7,000 connections shared one run, and each had three samples. Cells are µs of the node thread for a battery-second.

| Variant | Samples | Kept |
|---|---|---|
| Unchanged | 28.5, 27.0, 25.3 | |
| A poll every 2 ms instead of 1 | 27.8, 25.7, 24.2 | No: 4% for later confirmations |
| The descriptor's object beside its stream in memory | 29.0, 27.3, 25.9 | No |

Four changes were not timed alone. These are their shares of the node thread in a profile before them.

| Change | Share |
|---|---|
| One clock read for each socket read, and none for a PUBACK | 4% with single batteries and with hubs |
| `clock_gettime` and `epoll_wait` take plain addresses, without a memory segment or a thread transition | Part of that, and under 2% |
| A reading carries its enrolment, instead of four look-ups of its session | 2% to 4% with hubs |
| A hub's next battery id is predicted before it is hashed | 2% with hubs |

With single batteries, system calls are 40% of the thread and TLS records 11%. The MQTT and reading code outside delivery is under 10%.
