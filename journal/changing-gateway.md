# The level while batteries change gateway

## Problem

In `evening` on 2,000,000 connections, the error's p99 was under 1% until a site was lost, 3.6% for the next 20 s, and 1.4% while the batteries moved back.
Split by direction, the trace showed two different faults. Importing regions were 2% short 14 s after the loss. During the move back, only exporting regions were short.

`FieldRegion` reproduces both in simulated time. The figures below are from it: 1,500 field batteries and homes on three gateways, a third of the meters at 1 Wh, and 8 to 12 seeds that were also used for tuning.
Each is the root mean square of the true output's error in the worst window of 10 s. A level of 40% is 2,000 W for each battery.

## Causes

| Cause | The missing fact | Change | Case | Before | After |
|---|---|---|---|---|---|
| A lost gateway's batteries were replaced together, after 6 s or 15 s. Their leases end from 8 to 15 s | When each lease ends | `Service` takes each offline at that time | 40%, all back in 30 s | 5.2% | 0.5% |
| | | | Import of 15%, all back in 14 s | 2.9% | 0.9% |
| A battery that arrived just after its lease had ended was still ramping down, and 2,500 W was learned as its home. The first readings of a held one also raised the mean gain by 0.35% | That the commands before a session are unknown | The monitor learns nothing from its first range | 40%, all back in 14 s | 1.25% | 0.4% |
| The former gateway counted a moved battery's home for 5 s more | The duplicate's part of the homes' sums | A column in `RecentBatteries` | 8%, moving back for 100 s | 0.2% short on average | 0.0% |
| The released output was frozen while batteries were missing, which hid the others' homes | What the missing homes were last known to give | `HomeEstimate` keeps that, and reduces it as they return | 8%, all back in 14 s | 2.0% | 1.4% |
| A battery that was held at 0 W and went offline caused no re-split, although its home was released | Which held batteries are reachable | The check counts only those | 8%, all back in 30 s | 3.9% | 2.6% |

The rows were built in this order, and each "before" includes the rows above it. The last cause probably also explains a `max_setpoint_wait_ms` of 60 s in `evening`, which is the time to the next rotation.

The final build ran on 12 new seeds, with renewals in the cycle of PUBACKs. The first column has the tuning seeds and one phase of renewals, so the two are not strictly alike.

| Level, and the last battery's return | At the start | Now | Its worst seed |
|---|---|---|---|
| 40%, 14 s | 1.2% | 0.4% | 0.7% |
| 40%, 30 s | 5.2% | 0.55% | 1.1% |
| Import of 15%, 14 s | 2.9% | 0.7% | 1.4% |
| 8%, 14 s | 1.1% | 0.6% | 1.2% |
| 8%, 30 s | Not run | 2.6% | 4.6% |
| 8%, moving back for 100 s | 0.4% | 0.3% | 0.7% |

## On a cluster

`evening --scale 0.04 --regions 4 --batteries-per-connection 20 --duration-s 135 --seed 4107` ran with 13 random faults, on four CPUs of a busy machine. Three killed one of its two gateways, so that half to all of the batteries moved within 3.5 s.
It had no violation, but the worst of 40 windows was 6.5% off, which the simulation had not shown.

A hub confirms its setpoints before it sends a reading, so for a second its batteries counted both as held and as missing. `HomeEstimate` kept that error as the output of the missing homes, until the last of them was known, 25 s later.
That fault came with the fourth row above. A battery without a first reading now counts only as missing, and the same run had 1.8%. Each is one run. The 1.8% was not traced; it is in 1,330 homes at an import of 591 kW.

No cluster has lost a site with slow reconnections since these changes.

## When a lease ends

A lease is 80% to 100% of the hold timeout, by a hash of the battery's offset, which the leader can compute too. Only the lost gateway knew the time since its last renewal, which is up to 3 or 4 s.

| Option | Verdict |
|---|---|
| **Draw that age from a second hash** | Chosen. One battery is replaced up to 3 s early or late, but the number that still run is right at each time |
| Gateways report their leases' ends | Not built. A new leader would lack the lost gateways' reports, and it is a value for each battery that changes every 3 s |
| Renew on a grid of journal time | Not built. Renewals would no longer share the writes of PUBACKs |
| Offset the lost batteries in `released_w`, also under the same level | Not built. Each return would need a re-split, while the leader is busiest |

This replaced two mechanisms: a detector of growing rosters, which chose between 6 s and 15 s, and a window without re-splits after an outage of all gateways. `LastOutage` keeps the one fact that
they had covered, for batteries that no roster lists.

## A new level during the loss

The lost batteries stay available until their leases end, so a new level was accepted on their capacity, and their former power was not offset. The missing facts were which batteries no gateway can reach,
and which setpoints those have. The leader already had both: each gateway's roster, and the index that it last acknowledged. `LostBatteries` treats them as opted out of any level that started after that index, with their setpoints as their output.

| Option | Verdict |
|---|---|
| Treat every deprioritized battery so | No. A straggler's batteries do get setpoints, and a gateway with late grants stops its superseded ones |
| A journaled link class for lost batteries | No class is free, and a new leader would still lack their setpoints |
| **The leader's rosters, once a gateway has been silent for 2 s** | Chosen. It is the time after which a stall of all gateways refuses instructions, and after which a gateway's sums expire |
| The same after 500 ms | Not built. Each short pause of a gateway would refuse feasible instructions, and re-split every region twice |

In 600 field batteries at 1,500 kW, a reversal to -150 kW 1.5 s after the loss is 126 to 145 kW off from 8 to 10 s, while inverters still ramp, and 32 to 75 kW while the leases end. The lost third gives 500 kW.
That remainder is an excess of up to a sixth of the lost power. The lost batteries may take longer to ramp down than the running ones take to rise, but that is untraced.

**Cost.** Under a newer level, the returns of lost batteries cause re-splits, at most four a second in each region. In `simulate-faults --site-loss`, four seeds, the leader is 43% busy meanwhile instead of 32%, and the longest acknowledgement takes 227 ms instead of 219 ms. A first version that read every roster took 52%.
An instruction that needs the lost batteries is refused from 2 s after the loss, even if they return a second later.
A leader that is elected during the loss takes the newest setpoints for those that the lost gateway had.

## The limit

The homes of batteries whose leases have ended are released, and nobody measures them. Each differs from the mean by about 730 W, added in squares. With 270 of them, that is 12 kW, or 2% of a level of 8% in 1,500 batteries,
which is what the simulation shows. The gateway that knew each home's last power is gone.

At such a level those homes are also a quarter of the output. They start within a second, while the batteries that make room for them ramp down from half of their power, so the region is about 4% above its level for 4 s.

The figures above were first measured with all leases renewed in one phase, and the loss at a lucky second: at the other three, 0.5% was 1.4% to 1.7%. A real gateway renews with each connection's PUBACKs, which spreads
the phases. With that in the simulation, and four new seeds, it is 0.3% to 0.5% at each second. A hub's batteries still share one phase, but hubs are few, and return before their leases end.

## Tried and removed

- Holding another home for each one that was lost, instead of lowering the setpoints, changed 2.6% to 2.4% in one case, and 1.1% to 1.2% in another.
- Waiting 12 s before an arriving battery's output counts as its home gave 1.2% in the third window, and 6 s gives 0.7%.

**Wrong guess:** that the error during the move back came from gains and limits that stay at the old gateway. At a level of 66%, where limits matter most, it is under 0.2%.
