# One slow host set journal time once the replicas had restarted without the fifth

**Found by** a model that checked request histories on real processes.

## How it showed

Five replicas ran on three hosts. The host with one replica stopped, the other replicas restarted in turn, and one host drifted 1.6 s behind. 12 of 12 ceases were refused as `issued_in_future`.

## Cause

The [earlier fix](drifting-host-moves-journal-time.md) relied on the stopped replica's last sample, which a restarted replica lacks. The lower median of four samples was the slow host's.

## Fix

- A peer that was never heard counts as silent, so that any third running host decides.
- A local time follows its wall clock only if more than half of the hosts agree, and so not in a tie.
- If only two hosts run, and one drifts in its monotonic clock too, nothing shows which. A cease or cancellation is then accepted by either clock.

## Cost

In that tie, journal time is still the earlier clock, which seals nothing early. Other instructions are refused if it is the wrong one.

## Tests

`JournalClockTest.driftingHostIsNotTheMedianOfReplicasThatNeverHeardTheFifth` and `eitherClockOfOnlyTwoHostsMayBeRight`.
