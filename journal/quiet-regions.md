# Quiet regions

## Problem

At 2,000,000 connections, the typical acknowledgement took 106 ms, of which 71 were at the barrier. Half of all instructions waited for a gateway that had nothing
in flight, and had merely not yet answered the announcement. The slowest of 168 gateways decided each one, and three hosts that lacked half of their CPU held two thirds.
At 180,000 connections, 80% of the instructions waited for such a report, for 1 ms at the median and 12 to 16 at p99.

## Options

| Option | Why not |
|---|---|
| Wait only for the gateways that have batteries in the region | Every gateway has some in every region |
| Remove slow gateways | A host is slow for tens of milliseconds at a time, and moving its batteries costs seconds |
| **A gateway gives up its right to send in a region** | Chosen |

## Decision

A report lists the regions that have a setpoint queued, unexpired or unanswered. The leader needs no new report for any other, if the gateway had applied that region's
previous setpoints. A gateway that must send there again lists the region in its next grant request, and waits for that grant. No message was added.

This is the first statement in a report that does not stay true, so `models/quiet.pml` needs three conditions that the others do not. Only the leader may use it, only
from its latest report, and only from a report of its own term. A delayed report could otherwise hide a grant of the previous leader.

- **New setpoints need no grant,** because the leader knows that it has sent them. A second instruction for a region therefore waits as before.
- **A region stays active while an answer is outstanding,** even past its deadline. That answer usually asks for a resend, which would otherwise wait about 20 ms, and resends
  decide the p99 of delivery. The other choice was not measured.
