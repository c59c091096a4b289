# Holding the level

## Problem

The [second loop](control-loop-from-sums.md) bounded a region's gain from windows of summed readings, and moved its estimate only to the edge of those bounds. In `evening` at 180,000
batteries its error was 3.4% at p99, against a target of 1%. Five open bugs had one cause: **a sum cannot say which batteries have finished responding.**

- Every correction changed some setpoints, which widened the bounds of the whole region again. A first trim took up to 90 s.
- A third of 1,000 meters at 1 Wh put 16 kW of noise into each sample, which hid the homes' changes of 3 kW, and showed as `excess_w`.
- One battery's derating could end without the sum leaving its bounds, so its trim stayed for 20 s.

## Options

| Option | Result |
|---|---|
| Move to the middle of the bounds at once | Tried on the second loop. It lowered the p99 in one seed of six |
| A regression of output on commands at the leader | Not built. Inverters are rate-limited, so a step's lag depends on its size, and 45 s of dead time needs a long window |
| **Each gateway predicts the output at which each battery will settle, and the leader adds the predictions** | Chosen. It is a Smith predictor for each battery |

The loop has three layers, and each changes its estimate only when its input rules that out.

1. `MeterFilter` bounds the power. While one constant power explains the readings, their energy is wrong by less than one step, so the bounds narrow with `1 / n`. A reading that
   no such power explains ends the run. The bounds of two readings are joined, so one wrong reading moves nothing. The same rule serves a fine meter, with 1% as its step.
2. `ResponseMonitor` divides those bounds by the range of commands that the battery may be answering. That bounds its gain. An output that does not move is *late*, and later *fixed*.
3. `LossEstimate` takes the weighted mean of the ordinary gains for every battery without one, and adds the others' losses in watts. It keeps no history of samples.

A correction now changes the prediction in the next report, before any inverter has moved, so the loop settles in about 2 s whatever the dead time. The first loop also learned for each battery.
It failed because it clamped single readings, and not because of where it ran.

## Results

`evening` at 180,000 batteries behind hubs of 100, with seed 7, on 20 shared CPUs. Each row is one run of about 200 s, with about 380 windows in regions of 1,000 or more.

| Build | Error p50; p99; maximum, % | All regions of 200 or more: p99 | Held, % | Response p50, s |
|---|---|---|---|---|
| 24dd7aae | 0.31; 3.44; 7.85 | 3.86 | 82 | 6.1 |
| The predictor, and holding more homes | 0.24; 2.34; 3.94 | 2.76 | | |
| With the held count in the loop, and inverters that start at their homes' power | 0.17; 1.28; 1.58 | 2.35 | 88 | 5.9 |

On an idle machine of 32 cores, 19f9d706 ran `evening` once on 180,000 TLS connections, for 110 s with seed 4101. The p99 was 0.86% in 156 windows, and the longest acknowledgement 117 ms.
The servers took 6.55 cores, against 5.89 for `tracking --regions 330`: gateways 0.32 more, with 88% of the batteries held instead of 65%, and dispatch nodes 0.29 more.

On separate hosts, 9ddf215e ran `evening` once on 2,000,000 connections, with a site lost from 100 to 150 s. The error was 0.13% at p50 and 1.73% at p99, and its p99 was 0.55% to 0.9% in each 10 s before the loss.
The median region was 1.4% short 14 s after the loss. [changing-gateway.md](changing-gateway.md) traces that.

`tracking` with `--scale 0.07 --regions 8 --duration-s 240 --seed 1207`, 1% of the inverters stuck and a third of the meters at 1 Wh, had a p99 of 2.87% with the second loop and 0.63% with 539bbfe6.
The response's p50 went from 7.4 s to 6.5 s. Each is one run on four CPUs of a saturated machine, and the later had 122 windows.

Each change alone, in simulated time: one region of 1,200 field batteries and homes, a third of the meters at 1 Wh, 40 seeds of 300 s, 840 windows. These seeds were also used for tuning.

| | By the meters: p50; p99, % | True output: p50; p99, % | Held, % |
|---|---|---|---|
| The second loop | 0.26; 1.64 | 0.24; 1.45 | 81 |
| The predictor | 0.13; 1.54 | 0.08; 1.35 | 81 |
| And at most `(level / (50 x mean home))^2` released homes | 0.13; 1.30 | 0.08; 0.94 | 84 |
| With 70 | 0.13; 1.07 | 0.08; 0.81 | 87 |
| With 90 | 0.13; 0.96 | 0.08; 0.71 | 90 |

On 100 new seeds of 1,300 batteries, 0.6% of the windows exceeded 1% by the meters with 70, and 0.3% with 100, which held 91% instead of 89%. 100 was chosen.
Without homes, and with 1% of 1,500 inverters stuck, 30 new seeds had a p99 of 0.57% by the meters, against 1.41% with the second loop.

The response was 5.5 s at p50 before, and is 5.3 s. 300 `held_fault` seeds from 80000 pass, among them the three that failed `LIVENESS`.

## The limit

The tail is at levels of 5% to 15%, and has two sources that no estimator removes.

| Source | Size in a window of 10 s | In 1,000 batteries at 5% |
|---|---|---|
| A meter of 1 Wh | 147 W for each one with any output, added in squares | 0.4% with all homes held, 0.8% with few |
| A released home changes its load within the loop's delay | About 130 W for each, added in squares | 1.2% with few homes held |

The first is an error of the measure, and not of the power. Both fall only by holding more homes, which costs their households.

## What readings cannot show

An inverter may take 45 s to respond, and a held battery's home is not measured. In each case below, two fleets send the same readings and need different setpoints.

| Case | The two fleets | Evidence |
|---|---|---|
| An inverter has never responded | It is stuck, or its dead time is 45 s. Compensating gives an excess when the second responds, and waiting gives a shortfall for the first | With 3 witnesses instead of 10, `InverterLagTest` finds the stuck one in 15 s, and `reachesAndHoldsLevelWithLateBatteries` gives 11,000 W for 9,000 W |
| A rotation starts a battery that has never run | Its dead time is shorter or longer than that of the one that stops, so any order of the two changes gives an excess or a shortfall | Not tried: moving 1% of the level each 10 s would hide that, at six times the re-splits, and with setpoints near 100 W in the small regions concerned |
| Homes change while they are held | They have changed or not. A release shows it after the response time | From 1 kW to -2 kW in 20 homes, a level of 10 kW gave -17 kW for 5 s |
| A battery changes gateway within 49 s of a new level, and its output is unlike its own use | Its home has changed, or it still answers the previous level | Taking it for a home made a region [oscillate](bugs/late-response-is-taken-for-home.md) |
| Levels reverse within the response time | A reading may answer either direction, so it bounds no gain | A loss of 7% in export alone stayed untrimmed under reversals 1.2 s apart |

## Details that decided the result

- **Witnesses.** A late battery may be stuck, or slow as its vendor's others are. It counts as stuck if at most half of the batteries whose readings can show it are late, or a tenth if it has never responded.
  With the held count as that number, the compensation released a witness and undid itself each second.
- **A failed battery keeps its trim until its failure is journaled.** The sums lose it up to a second sooner, which swung -6 kW to -2 kW.
- **A slow battery keeps its setpoint.** Used last, it lost the setpoint at 20 s, responded to it at 22 s, and put 8 kW into a region that no longer asked for it.
- **The split's count of held batteries is compared with the gateways'.** A lasting difference is a lasting error of one mean home each.
- **A hub's clock.** Half of the last run's worst windows were at 31 s, in all regions. The first `time` record had waited behind the attachments, and the next one corrected
  228 of 1,800 hubs by over 250 ms, which shortened one second. The gateway now repeats it after 8 s.
- **Noise is learned.** A meter of 1 kJ steps, or a home that changes each second, ends a run at every reading. The amplitude of readings that rise and fall again then serves as the step.
- **Tried and removed:** correcting the low bias of a stepped home's first bounds, which halved a mean error of 0.06% and left the p99; and releasing fewer homes in a rotation, which changed 1 window in 2,000.
- **A hold at 0 W is no home.** A battery that was released from it before its home was known counted as a home of 0 W until its meter had stepped twice. A run of `evening` at 36,000 batteries
  (539bbfe6, seed 31, 123 windows) had a p99 of 2.64%, all in excess and worst after a rotation. With the fix, the same run had 0.79%.

## What each rule is worth

Twenty-three rules were disabled one at a time, under the loop's 165 tests. Twelve made a test fail. Eight of the others were then run on random levels in four simulated fleets: 1,000 homes, 40 batteries with 10 Wh meters,
200 with a level every 4 s, and 100 with long dead times and frequent limits.

| Rule | Without it | Verdict |
|---|---|---|
| A reading under an unknown setpoint widens the range | No change; the [arrival's range](changing-gateway.md) covers it | Deleted |
| A gain is not narrowed during a response | No change | Deleted |
| A conflict of gains lengthens the response time | No change | Deleted |
| A command that has lasted half of the wait starts the next range | 0.213% rms instead of 0.205% in the homes | Kept |
| A change near the range waits 12 s | 0.215% | Kept |
| A lower command ends the wait for a response | 1.03% instead of 0.85% with 10 Wh meters | Kept |
| Commands allow for delayed readings; a hidden response is assumed | No change, but these fleets have no stalled links, and `shortfall_w` was not measured | Kept |

## Wrong guesses

- The first trim was taken for the whole tail. Removing it halved the median and hardly moved the p99.
- The simulated region hid the benchmark's start. There, inverters started at 0 W seconds before the warm-up held them, and the mean home was learned as 300 W instead of 560 W.
- The first version used floating point, which these modules forbid.

## Costs

- **Lag is no longer chased.** Under random levels 1.2 s apart and inverters of 500 W/s, the loop applies no trim, and the mean output of 480 s is 99.2% to 102.7% of the mean level in nine seeds.
  The second loop gave 99.4% to 100.5%, because it took lag for a gain. That test's limit went from 0.3% to 0.6% for three seeds, and the setpoints got one of 0.2%.
- When unknown homes are exchanged for others, the first 2 s can be off by their difference. One test's limit for those seconds went from 2,000 W to 3,360 W, which is that difference.
  The second loop had held more than it needed there.
- With meters that are 3% noisy, a region of 30 has about the second loop's error, but 8 re-splits a minute instead of 3.
- A reading takes the monitor 44 ns instead of 31 ns, with 20,000 batteries in order. That is 0.03 cores at 2,000,000.
- It is no shorter. The leader lost about 250 lines, and the gateway gained about 310.
