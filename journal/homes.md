# Homes in the split

[own-use.md](own-use.md) has since replaced the regional mean by a journaled value for each battery.

## Problem

A released battery serves its home, so a region's output is its setpoints plus `released_w`. Taking a battery removes its home from that term. The loop learned this only
from later readings, took more batteries, and repeated: a new level was 4% to 6% short for a minute. A level below the homes' load charged some batteries while their neighbours exported.

## Options

| Option | Result |
|---|---|
| Learn it from readings | The earlier state. Each round leaves about 40% of the error |
| Each battery's home power at the leader | Not built. It is a report of 2,000,000 values that change each second |
| The mean of the released batteries' present output | Not built. It is unknown while all are held, and lost at a failover |
| **The gateway remembers each home; the leader uses the mean, and then the gateways' sums** | Chosen |

`ResponseMonitor` keeps the output that a battery had when it was last released. Gateways sum that over the released batteries, and count the held ones.
The leader first filtered that sum plus the held batteries' homes. Since the gateways [filter each meter](control-loop.md), it takes the sum as it is.
Between a split and the next report, each battery more or less counts as the mean.

`Splitter` drafts setpoints for a number of held batteries, and repeats with a higher number until no more than that run. Batteries at 0 W make up the difference,
so the sum is exact without a search. With homes, `held` names the running batteries too, and its count is all that a check for a re-split needs.

## Details that decided the result

- **A correction releases no battery.** The mean can be wrong by kilowatts for one home. Correcting that by changing the batteries again would not converge in a small region.
- **A rotation releases none of the first 8.** Releasing one of four moved a level of 500 W to 2,217 W.
- **A release must be prompt.** A stop used to hold its battery at 0 W for a whole lease, which gave errors of 4% after each rotation.
- **The leader's count and the gateways' must mean the same.** A failed battery that was held again was in one only, and six of them left a level 1.2% wrong for minutes.
- **A restarted gateway knows only the homes that cannot be held.** One stuck inverter made the mean 5 kW, and -10 kW became 70 kW. The mean now needs half of the homes.
- **A new leader expects the journaled number of batteries.** After a site's loss it took the two thirds that reported for all, and `released_w` was -196 kW in a region with every home held.
- **A reading that names an instruction is no home,** and neither is the ramp that follows it. A fleet without homes was held at 0 W after a site's pause.
- **A setpoint near the home's power measures no response time.** Those batteries kept their remembered power for 49 s after a release, and most had been taken while a kettle was on. That was 5% of a low level.
- **A change of under 0.2% of the level is not split.**

## Results with the second loop

In simulated time, one region of field batteries and homes holds 30 random levels of 5% to 70%. A third of the meters count whole watt-hours, and 1% of the inverters are stuck.
The error is that of the true output, in about 420 windows of 10 s from 30 s after a change. Seed 12 led to one fix, and the others to none.

| 1,000 batteries, seeds 11, 12, 13 | Error p99, % | The same by the meters | Splits a minute | Held, % |
|---|---|---|---|---|
| Before (a5ad6ef9) | 4.48, 7.76, 5.61 | 4.59, 7.38, 5.54 | 15, 17, 11 | 73, 64, 88 |
| Now | 0.99, 1.44, 0.90 | 1.11, 1.32, 1.24 | 7, 11, 6 | 80, 67, 92 |
| Holding more at low levels | 0.80, 1.10, 0.89 | 1.04, 1.33, 1.00 | 7, 10, 6 | 83, 74, 93 |

With 5,000 batteries and 15 levels, the p99 was 0.63%, and 0.71% by the meters.

On a real cluster, on four CPUs of a saturated machine, `evening` with `--scale 0.1 --regions 20 --batteries-per-connection 100 --duration-s 200 --seed 7` had no violation and no refusal, and held 76%.
Its 72 windows in regions of 1,000 or more had an error of 0.32% at p50 and 2.37% at p99, which misses the target of 1%. That is one run. The worst windows are in a region's first
90 s, while the gain moves from 100% along the edge of its bounds. Moving it at once to the value without noise lowered the simulated p50 in five of six seeds, and the p99 in only one.

In simulated time, what remains is the released homes' own change within the loop's delay of about 7 s: about 130 W times the square root of their number. The last row releases at most
`(level / (50 x mean home power))^2` homes. It was at first not kept, because it would hold every home of a small region. With an allowance of 64 homes it is now [part of the split](control-loop.md#results).

## Costs

- A new level needs two or three drafts, and each split one more pass over the region.
- An import holds every home, because no split knows which ones charge from panels.
- The homes that are held at 0 W stay the same ones throughout an instruction.
