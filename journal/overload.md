# Delivery when CPUs are short

## Problem

After the work on acknowledgement time, connected batteries waited 7 to 9 s for a setpoint on 8 cores with node restarts,
against 1.3 s at `8a7525d`. On a host that withheld much of its CPU time they waited 8 to 27 s. Three rounds of
[ablation](bugs/collected-history-checks.md) had found no single cause.

## Method

A temporary patch recorded, once a second, why each outdated battery had no setpoint, and every 20 ms what the sender was
waiting for. Overload came first from 81,000 connections on 8 cores. That takes three minutes to connect, so later runs had
27,000, and confined the three gateways to one CPU for 12 s, beside a busy loop. The same was then done to the simulators,
and to both. The machine's host withheld up to 10 of its 32 cores in these hours, so those runs show causes, not times. The
report now has `stolen_cores`.

## Cause 1: the gateway blamed its batteries

With a third of a core, a gateway needs 2 to 3 s to read all of its sockets once. Answers then missed their 2 s timeout, and
each timeout counted as a slow round trip. The [allowance for shared delay](rolling-restart.md#refusals-while-gateways-restart)
did not help, because a late answer no longer gave it a sample. Within 10 s, tens of thousands of batteries on loopback were
`slow_link`. They got no setpoint for up to 20 s, and **305 of 1,160 feasible instructions were refused.**

| Option | Verdict |
|---|---|
| Estimate the delay from the uptime in statuses | A mean, where the worst case is needed, and batteries control it. Not built. |
| The time since no socket was ready | Unbounded in overload, so a dead battery would never time out. Not built. |
| The kernel's receive timestamps | A control message with each read. Not built. |
| **The age of the last complete pass over the sockets** (chosen) | Level-triggered epoll serves ready sockets in rotation, so as many events as sockets prove that all older input was read. |

A round trip that this lag could explain now decides nothing, and the timeouts of answers and statuses wait for it. The client
library does the same for its response timeout.

The first version measured 400 ms while the real lag was seconds, and changed nothing. It took a loop that had left its polling mode for an
idle one, and a preemption is enough for that. The gate that holds handshakes back had the same fault.

| Confined gateways, one run each | `slow_link` at the worst time | Refused |
|---|---|---|
| With the first version | 32% | 0; 51 with the simulators confined too |
| With the second, and the other changes below | 0% | 5, after clients timed out; 0 with the simulators confined too |

When the *simulators* stall for seconds, their batteries do miss every deadline, and are rightly excluded.

## Cause 2: weights on a small machine

A restarted api node spends 35 core-seconds in the optimizing compiler. The gateways' threads meanwhile waited 1.6 s for each
second that they ran. Four variants ran side by side, on 8 cores each of an idle machine: 20,000 batteries, half on links of 0 to 5 ms
and half of 100 to 200, with a wiped leader, a killed api node and a killed follower.

| Variant | Longest wait, s | Regional delivery p99 / maximum | Fleet-wide p99 | Not applied | Acknowledgement p99 | Commit maximum |
|---|---|---|---|---|---|---|
| `8a7525d` | Not reported; `hold_overrun_ms` 829 | 337 / 1,595 | 580 | 0.5% | 232 | 107 |
| All changes of this file, but gateways at nice 4 | 2.4; 2,201 | 556 / 3,575 | 1,184 | 2.3% | 217 | 103 |
| Nice 0, and compilers at 10 instead of 11 | 1.1; 1,698 | 332 / 3,786 | 810 | 1.4% | 216 | 136 |
| That, and no yield | 1.3; 1,881 | 359 / 3,374 | 945 | 2.3% | 228 | 109 |

The longest wait covers links of up to 187 ms. The maximum and the overrun also cover those at the limit of 200 ms, which a trace
showed entering and leaving `slow_link`.

Nice 0 was chosen first. An [independent check](bugs/collected-history-checks.md#a-third-independent-check) then found its price: with 60,000
batteries behind hubs saturating 8 cores, a leader's loss took 500 to 996 ms, against 328 to 510 at nice 4. Further runs, side by side
on a machine that was about a quarter slower:

| Nice of gateways, compilers | Hubs: acknowledgement maximum | Restarts: longest wait, s | Regional delivery p99 |
|---|---|---|---|
| 2, 12 | 548 | 4.3 | 761 |
| 4, 10 | 853 | 5.5, 8.2 | 962, 879 |
| **4, 14** (chosen) | 323 | 5.7, 4.1 | 911, 821 |

**This is a trade-off, and the spread is as large as the gain.** The servers and simulators need 6.3 of the 8 cores on average, and more
than all of them while a node restarts, so the weights only decide who waits. Acknowledgement comes first. On such a machine
delivery during a restart therefore stays slower than at `8a7525d`, and the 500 ms bound is not assured.

## The options at full scale

Three more things made overload feed itself.

- **The yield.** A loop yielded after every poll, even when it was about to sleep, and a yield gives up the rest of a time slice. It
  now yields only after a millisecond of continuous work. Side by side at 27,000 connections, 1.9% of the setpoints expired
  before any confinement, against 7.7%.
- **PUBACKs.** After 200 ms of a fan-out they took every second write, to batteries that were still waiting for a setpoint. Such a
  write now carries that setpoint.
- **The doubling limit.** A late fan-out doubled the pacer's limit every 250 ms, which flooded the slowest receiver just when CPU was
  short. It now keeps a minimum rate instead.

One run of `stress`-like bursts with 180,000 connections and no link delay gave each variant the same 960 instructions, in rotation.
The rotation had the length of a period, so each variant always met the same phase of settlement. The host withheld about 0.5 cores.

| Yield | Shared writes | Doubling | Longer windows in a stall | Acknowledgement p50 / p99 | Over 25 ms | Regional delivery p90 / p99 | Expired |
|---|---|---|---|---|---|---|---|
| Each poll | No | Yes | No | 7.7 / 53 | 24 | 504 / 734 | 2.8% |
| Each poll | No | Yes | Yes | 10.9 / 76 | 87 | 545 / 793 | 3.3% |
| Each poll | No | No | No | 8.4 / 68 | 52 | 455 / 692 | 1.8% |
| Each poll | Yes | No | No | 7.5 / 26 | 13 | 464 / 858 | 2.6% |
| When busy | Yes | No | No | 7.7 / 29 | 14 | 430 / 694 | 2.2% |
| **When busy** | **Yes** | **No** | **Yes** | 6.8 / 27 | 12 | 409 / 573 | 1.9% |

Single steps are within the noise of so few bursts. On an idle machine the sum gains nothing in delivery, which stays at its
[roofline](setpoint-pacing.md#a-queue-model-of-delivery).

The longest waits that remain are cold starts in overload. `stress` at half scale and four times the rate, on 16 cores, had 13.5 s. The
trace puts that in the first 14 s, while neither end was compiled and up to 73% of the setpoints expired in the simulators' queues. At
most 3% of the fleet was `slow_link`, nothing was refused, and later waits were up to 6 s. Shared writes do not count towards the
minimum rate, which may add to those expiries; that was not varied.

## Short windows when every link stalls

If all short links jump to 60 ms, a window of 12 ms can only expire. A test's limit had been relaxed for that. Once a slice times out
with no answer to a later one, the margin is now 45 ms, and the test has its first limit again. The table above used the ordinary
window there; under heavy contention that reached 200 ms and held the barrier.

## Failures and wrong guesses

- **Late grants** were the first suspect again. Their median age stayed under 35 ms while the fleet was being excluded.
- **`SCHED_IDLE` for the optimizing compiler** gave the gateways their CPU at first, but that run had three elections against one.
  A safepoint probably waited for a starved compiler thread.
- **The storm's delivery maximum of 6 to 8 s** looked like the same fault. In a storm with a maximum of 7.7 s, no battery that stayed
  connected on a link of up to 187 ms waited over 1.7 s. `delivery_ms` also counts a battery that returns and gets a running instruction.
