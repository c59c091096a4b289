# A benchmark that does not flatter the product

## Problem

The benchmark's links had a constant delay, and its batteries delivered exactly their setpoints at once. The barrier waits for the
largest window in flight, so jitter decides the acknowledgement p99, and the benchmark had none. Nothing measured delivered power.
And `delivery_ms` had one sample for each applied setpoint: a battery that got nothing improved it, and an idle battery that got 0 W diluted it.
A sparse split would have looked better for the wrong reason.

## Decisions

**One inverter class, with the ideal battery as parameter values.** The alternative was two implementations behind an interface. With one,
`--battery-model ideal --battery-parameters 'dead_time_s=10..18'` isolates a single defect, and the simulation shares the code. Dead time is
a transport delay: a queue of command changes, which an ideal battery does not allocate. A ramp is integrated exactly, and only when a
setpoint arrives or a second ends, so the model adds no timer.

**Waits follow the journal, not the messages.** Three definitions were considered:

| Samples | Flaw |
|---|---|
| Applied setpoints | Starving a battery improves the figure |
| Every battery of every instructed region | Idle batteries add zeros, so the p99 falls with utilization |
| Each battery whose journaled power differs from what it does, or must continue under a new instruction | Chosen |

The measurement keeps one cursor for each battery into its region's columns. It needs no knowledge of the split, so the same code measures
pro rata and the sparse split. Two cases needed a rule. A setpoint that is superseded unsent by 0 W, for a battery that is still idle, has no
event to end its wait; it ends at the successor's acknowledgement, the latest defensible time. And only a workload's own `outage` excuses a
battery from `delivery_ms`, because a server that drops connections must not gain by it.

**`slow_link_percent` comes from the journaled availability.** "Never dispatched" would count every battery that a sparse split leaves idle. For
`stress` both give 1.3.

**The `delay` fault is a queue in front of each sending thread.** `tc netem` is more faithful, but needs privileges, and cannot select one process's
packets on loopback by port, because either end opens a link. The queue keeps the order when the delay ends. It does not delay TCP's own
acknowledgements, so the same faults must also be run on separate machines.

**`stress` draws its random numbers in the old order.** `leader-pause` with seed 3 at scale 0.01 gives the same files as before, so old traces remain comparable.

**Warm-up gaps are capped at 2.5 s.** The warm-up copied the first 15 s of the workload, which are empty in `emergency`. Its first burst would have
measured the JIT compiler.

## The released servers under it

One run each, on 8 CPUs of a busy 32-core machine, so the times are contended. They check the models, and are not reference figures.

| Run | Measured | Expected beforehand |
|---|---|---|
| `emergency`, 3,600 batteries, 20 s: `ack_ms` p99; maximum | 218; 222 | 216; 219 from a prototype |
| `tracking`, 7,200 batteries, 150 s: error p99 | 4.1% | 4.8% from a numerical model |
| `response_ms` p50; p99 | 4.6 s; 10.6 s | 4.0 s; 8.7 s with a control loop |
| `non_delivery_percent` | 10.3 | 6.5 over 300 s. The short run has 5 s windows, and more of it is the first ramp. |
| `stress`, 900 batteries, the leader delayed by 70 ms for 8 s, and later cut off from api nodes and gateways for 6 s | A wait of 8.9 s; 200 refusals; no election | The fleet stops, and no election |

That last run had no violation. `P1_UNSENT` needs an instruction that stays current for 3 s, and a small fleet has so few regions that almost none does.
Judge such a fault by `max_setpoint_wait_ms` and `refusals`.
