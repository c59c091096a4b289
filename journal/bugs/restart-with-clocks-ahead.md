# Replicas that restarted with clocks ahead sealed periods that had not ended

**Found by** a model that tested a limit in the documents with real processes.

## How it showed

All three dispatch replicas restarted, two of them 120 s ahead. Revision 0 of 12 periods was published up to 113 s early. With all clocks right again, a cease was refused as `expired`.

## Cause

Without a peer that had kept running, the replicas' median stood, although every other node had the right time.

## Fix

Every node sends its wall clock with its probes. A replica that starts over 5 s from the last entry, without a confirmed peer, waits 2 s for them, and takes the
hosts' median if more than half of the hosts are behind the replicas. Afterwards it does not slew toward a wall clock that most hosts contradict; otherwise the
two replicas would reach the same wrong time in 40 minutes. The nodes of one host count once, so that one clock is never a majority.

If most hosts are ahead too, the replicas see exactly what they would after an outage. Only an administrator could tell, and a power loss must need none.

## Failed attempts and rejected options

- Letting one replica and most hosts move the time forward failed the simulation's seeds 710169 and 710170, with journal time ahead. A step forward now needs half of the
  replicas, unless most of them are behind the last entry.
- With the wall clock and the archived index in each heartbeat, a replica behind a link of 2,000 bytes a second did not become ready in `SlowTransferTest`. Both moved to rarer messages.

## Cost

- A start of all replicas after an outage of over 5 s takes up to 2 s longer.
- If at such a start most hosts are behind, by less than the outage lasted, journal time starts behind although the replicas are right. That is the same
  observation as this bug. It is resolved this way because a time that is behind can be corrected, and a seal cannot.
- `LeaderWatch`, `RoundTripProbe` and `RecoveryResponse` have a new component in format version 3.

## Tests

`HostClocksTest`, and the restart at the end of the simulation's `clock_step` scenario.
