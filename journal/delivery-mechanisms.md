# Each delivery mechanism alone

## Problem

The sending path had grown one rule for each symptom, many of them for links without delay. Nobody knew which still paid on field links.

## Method

Commit `df818d0` has every mechanism, and a switch for each: `RUBICELL_OFF=name`. Each cell below is one 8-core machine that ran servers and
simulators four times, in the order on, off, off, on, with seeds 61 and 62 and 30 s of load. `stress`, `emergency` and F2 had 36,000 connections.
The hub column had 270,000 batteries, 500 to a hub, on field links. None of the 272 runs had a violation or a refusal.

**The noise is large.** Eight cores saturate in a burst, and the unchanged code's acknowledgement p99 on `stress` ranged from 29 to 214 ms between
machines. So only a difference that both seeds show counts. A quarter of the machines with a smaller fleet would have told more.

Cells are the acknowledgement p99 in ms for the two seeds, **with → without** the mechanism.

| Mechanism (switch) | `stress` | `emergency` | Hubs | F2 | Decision |
|---|---|---|---|---|---|
| The hold (`hold`) | 45, 43 → 142, 135 | 64, 78 → 114, 172 | 88, 104 → 135, 137 | 181, 112 → 156, 158 | Kept |
| Long links first (`long`) | 40, 29 → 57, 53 | 70, 77 → 90, 90 | 93, 92 → 71, 94 | 192, 125 → 209, 120 | Kept |
| Changes before continuations (`defer`) | 79, 40 → 102, 121 | 88, 59 → 124, 50 | 200, 143 → 208, 201 | 151, 123 → 129, 120 | Kept |
| The pause after an announcement (`pause`) | 139, 214 → 180, 169 | 87, 65 → 113, 87 | 60, 106 → 124, 122 | 169, 147 → 180, 130 | Kept |
| One write for a hub's regions (`hub`) | | | 61, 140 → 85, 124 | | Kept: delivery p99 275, 262 → 418, 445 |
| The hold's memory of bursts (`memory`) | 60, 70 → 65, 86 | An overloaded host | 132, 96 → 93, 85 | 138, 113 → 135, 195 | Kept for [skewed traces](burst-hold.md) |
| The hold's end after eight gaps (`end`) | 30, 46 → 32, 77 | 135, 72 → 77, 161 | 119, 101 → 45, 37 | 148, 126 → 110, 109 | Kept; see below |
| Several setpoints in flight (`pipeline`) | 91, 94 → 56, 59 | 185, 70 → 136, 83 | 125, 122 → 107, 146 | 118, 223 → 187, 222 | Kept: an unanswered setpoint must not hold up the next |
| Resends alternate with fan-outs (`turns`) | 47, 50 → 105, 51 | 170, 78 → 115, 63 | 95, 80 → 88, 74 | 124, 140 → 154, 215 | Kept: a test starves a region without it |
| `SendLimiter` (`limiter`) | 92, 40 → 48, 113 | 141, 67 → 66, 57 | 88, 127 → 100, 133 | 177, 122 → 142, 241 | Kept for [a shared bottleneck](congestion.md), which these runs lack |
| Its signal from delay (`delay`) | 61, 48 → 97, 39 | 89, 73 → 77, 64 | 177, 126 → 123, 147 | 139, 110 → 134, 107 | **Deleted** |
| A region overtakes a fleet-wide fan-out (`overtake`) | 159, 91 → 74, 155 | 91, 79 → 72, 68 | 134, 207 → 85, 136 | 147, 105 → 142, 140 | **Deleted** |
| A fan-out postpones PUBACKs (`writehold`) | 54, 213 → 170, 189 | 119, 149 → 127, 105 | 98, 105 → 90, 95 | 126, 148 → 146, 125 | **Deleted** |
| Continuations are held too (`conthold`) | 53, 58 → 84, 46 | 88, 68 → 79, 54 | 48, 152 → 410, 133 | 276, 148 → 123, 122 | **Deleted:** delivery p99 in `emergency` 684, 441 → 485, 340 |

The host withheld 1.7 of the 8 cores in the run with 410. Without overtaking, the longest waits for a setpoint on `stress` were 7.0 and 3.8 s,
against 0.9 and 1.2, on a host that withheld up to 1.9 cores. The unchanged code had such waits on other hosts, up to 6 s.

Ending the hold only by decay more than halves the p99 behind hubs. It also delays the last setpoint of a burst beyond what two tests allow, so it was not adopted.

## Additions that were tried and not kept

Cells are without → with.

| Addition (switch) | `stress` | `emergency` | Hubs | F2 |
|---|---|---|---|---|
| PUBACKs at a fixed phase for each connection (`age`) | 151, 98 → 73, 76 | 77, 68 → 149, 76 | | 123, 170 → 100, 114 |
| Round trips less the gateway's read lag (`lag`) | 66, 57 → 63, 101 | 69, 78 → 67, 65 | 92, 99 → 119, 111 | 135, 150 → 152, 115 |
| A window margin of 24 ms instead of 12 (`margin`) | 140, 145 → 52, 131 | 185, 114 → 95, 105 | 84, 53 → 117, 121 | 173, 173 → 161, 180 |
| Limiting from a tenth of expiries instead of a quarter (`threshold`) | 48, 47 → 94, 51 | 189, 175 → 93, 109 | 72, 114 → 110, 72 | 134, 163 → 148, 165 |

**Wrong guess:** that the fixed phase would save cores. Batched PUBACKs can be 4 s apart, so batteries send PINGREQ, and a period of 2.9 s avoids
that. The gateways' cores did not change: 1.13, 1.04 → 1.11, 1.11.

## What remains

The aim of a third of the 94 constants is missed. This pass removed four, and the finding is that most of the remaining rules either pay or guard a tested case.
