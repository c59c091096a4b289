# Reporting every booking that becomes short

## Problem

An `at_risk` event needed an entry that caused it: an instruction, a cancellation or a restriction. Most shortages have none. Batteries go offline, homes use more than they did, a
battery is excluded or moves, or a zone's shares change. The schedule's `missing_wh` showed them, but only to an operator who polled it.

## Decision

The leader projects every region that has bookings at intervals, with the same projection as offers, and journals what no entry has reported. It reuses entry 86 with a `cause_index` of 0.

| Option | Verdict |
|---|---|
| A check for each kind of cause | Rejected. Homes that drain their batteries cause no entry but changes of charge levels, which never stop |
| A periodic projection | Chosen. It runs every 5 s, or so that it takes at most a fifth of one core |
| Replicating what has been reported | Rejected. It would save only a repeated event after a change of leader, at the cost of a table in every snapshot |
| An event for each change of `missing_wh` | Rejected. It changes at every check. An event follows at 0.5% of the span's energy, at each doubling, and after a return |

A projection knows only declared limits, so a running booking also counts the inverters' predicted loss less the journaled trim, if two checks find it. The telemetry's `shortfall_w` would have been
simpler, but it includes the time that batteries take to respond, so every start and ramp would be reported.

## Measured

`ReferenceFleetTest` with 80 seeds has 240 bookings on 12 batteries. Half are at their whole offers, and one random change follows the bookings.

| | Delivered to within 1% | Not |
|---|---|---|
| Not reported | 141 | 0 |
| Reported | 52 | 47 |

So about half of the reports are for bookings that are delivered after all. The journal has 16 charge levels, and the projection counts from the unfavourable end of each. Without homes, the setpoints
say where a battery is within its level, and the check uses that. With homes it would hide up to a level of each battery, so it does not.
