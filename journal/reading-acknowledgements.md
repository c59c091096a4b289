# The acknowledgement of a live reading

## Problem

`reading_ack_ms` runs from the end of a reading's second to its PUBACK, and its p99 should stay below 2,000 ms. It was
1,985 to 2,118 in a reconnect storm, and 2,114 and 2,787 with faults and many long links.

## Where the time goes

A temporary trace followed every 64th connection through a storm of 90,000 batteries on 16 cores. Ages are in ms.

| Step | p50 | p90 | p99 | Spent on |
|---|---|---|---|---|
| The report reaches the gateway | 473 | 887 | 1,079 | Waiting to share a confirmation's packet |
| The shard has committed it | 668 | 1,169 | 1,400 | Waiting for a dense batch |
| The PUBACK is written | 1,355 | 1,586 | 1,856 | Waiting to share a setpoint's packet, then the write queue |

The floor is a round trip and an fsync, so nearly all of this is chosen, to save packets and bytes. In a full storm,
93% of the readings later than 1.9 s were on links of at most 150 ms, and 82% were of batteries that had stayed connected.
Without a storm, the late ones are those of long links: 980 ms of phase, 450 of batching and the round trip.

## The PUBACK's deadline

All twelve gateways of a run carry the same load, so three of them ran each variant. There were six runs of
`reconnect-storm --duration-s 45`, with different [scheduling](reconnect-storm.md#dispatch-during-the-storm). The machine
was overloaded in three.

| Deadline | Written after 1.9 s, overloaded runs | p99 in the other three | Writes before the outage in those, against the first row |
|---|---|---|---|
| 1,250 to 1,550 ms | 5.8%, 2.5%, 6.9% | 1,774, 1,768, 1,751 | |
| 250 ms earlier | 4.7%, 1.0%, 4.4% | 1,564, 1,593, 1,531 | +11%, +3%, +13% |
| **Earlier only while the write queue is slow** (`FlushAdvance`, [since deleted](server-cost.md)) | 4.4%, 1.2%, 2.2% | 1,811, 1,733, 1,747 | 0%, +1%, -2% |
| That, and 100 ms earlier | 3.2%, 2.0%, 3.9% | 1,667, 1,665, 1,636 | +5%, +4%, +5% |

The third row halves the late share under overload, and costs nothing otherwise. **Wrong guess:** that an earlier
deadline would be enough. When the event loops are starved no variant reliably stays under 1%, so the larger gain came
from keeping handshakes away from them.

## Long links and elections

These two were not timed alone.

- A link of over 200 ms gets no setpoints, so its report waited for a confirmation that never came. The client now moves
  its phase forward by the excess round trip. It measures that at CONNACK, which a storm inflates, so a client with a long
  first sample repeats it with a PINGREQ after 4, 8, 16 and more seconds. Feedback from late PUBACKs was not built: one
  fault would move the whole fleet to the same phase.
- After a shard's election, resent readings waited for a second full batch. For its first 500 ms a leader now appends
  after 40 ms.

With 180,000 connections, 2% of them on links of over 1 s, eight faults and an outage, p99 is now 1,956 ms (one run at `08e709d`).
Of the readings later than 1.9 s, 55% were at a gateway's kill and the reconnections after it, 20% at a gateway's pause and 16% at the
outage's start. Under 1% were at the two faults of a shard's leader, and 11% were on links of over 700 ms.

A reading that is sent to a paused gateway waits for the pause. With one of twelve gateways paused for 2 s, that alone is
over 1% of the readings only in a run shorter than about 20 s; with one of two gateways, in a run of up to 2 minutes.
