# Holding the level

## Problem

Dispatch was open-loop. Batteries that deliver 92% left the region 8% short for good, with `shortfall_w` 0. The one reaction, a
lockout after 9 s below half of a setpoint, removed healthy batteries that respond in 10 to 18 s, in both directions.

## Options

| Option | Why not |
|---|---|
| Integral control of the region's error | It is either slow or unstable under a dead time of 30 s |
| One ratio for a region, moved only as far as the last 45 s of commands require | It is stable, but cannot cover a loss of 40% in 35 s. Taking "moved and then settled" as evidence fails for a region: three batteries that respond after 1, 12 and 30 s settle twice before they are done |
| A gain for each battery in the journal | An entry for every change of 180,000 estimates |
| **Evidence for each battery on its gateway, one ratio on the leader** | Chosen |

A gateway already sees each reading beside its setpoint. `ResponseMonitor` measures the battery's delay at a step, and takes its output as
evidence once that delay has passed and the output has stopped rising. Until then the last evidence stands. A report carries four sums
for each region. The leader keeps nothing that a failover could lose, and the journal holds only the trim and the batteries that deliver nothing.

## Details that decided the result

- **A battery that has not responded yet** cannot be told from a dead one before 45 s, and dead ones are 0.5% of a fleet, but up to 2% of the
  running batteries of a small region. After 6 s such a loss is reported as provisional. The leader counts it in full up to 10% of the
  level, and tapers it to nothing at 20%, where the region as a whole is late. A plain limit of 8% would, by calculation, overshoot by 8% for
  20 s with three late batteries.
- **Evidence must survive a trim.** If a changed setpoint discarded it, the trim would vanish with the next report, and return.
- **A large loss is a limit, and a small one a gain.** A battery that gave 1.8 kW of 5 is expected to give all of 1.5 kW, and not 36% of it.
- **An inverter may start more slowly than it changes,** so no output at all is never final before 45 s, whatever delay was measured.
- **A failure is reported for 5 s after its last evidence.** At first it lasted only while the battery had a setpoint. A reconnecting battery
  loses its share while it is offline, so the finding vanished before any report carried it.

## Results

`tracking` in the model of [sparse-split.md](sparse-split.md), 18,000 batteries, three seeds: error p99 0.76%, 0.98% and 0.95%, with regions
from about 200 batteries; response p50 5.6 to 5.7 s. `ControlLoopTest` holds fleets of 3 to 20 within 1%, with delays of up to 30 s.

A battery that delivers nothing, and moves to another gateway at each reconnection, is found only if it keeps a share for 22 s there.
