# Two hosts that drifted together set journal time in a bare majority

**Found by** the model that fixed the case of [one drifting host](drifting-host-moves-journal-time.md). A model that tested recovery read the second symptom in the code.

## How it showed

In a simulated cluster, two of five replicas drifted 2 s behind and two others stopped. Journal time was then 2 s behind.
Conversely, the last samples of six stopped gateways kept five running replicas from following a correction of all their clocks.

## Cause

A local time followed any error of under 1 s without asking the other hosts, and a drift is a series of such errors. With two replicas silent, the median had three votes,
although the leader knew the clocks of every api node and gateway. A stopped host voted for ever.

## Fix

- A local time follows a small error only while its wall clock is within 100 ms of most hosts.
- While a replica is silent, journal time moves toward most running hosts, as far as any confirmed replica's time. This covers a drift of the monotonic clock too, as when chrony slews.
- A silent node's sample is ignored once all running nodes of other hosts contradict it.

Expiring samples by age was rejected: two drifting hosts of five would become a majority as soon as two others stop.

## What cannot be fixed

If two of only three running hosts drift in both their clocks, every measurement equals that of an execution in which the third drifts the other way. One wrong clock must not move journal time, so the two win.

## Cost

While a replica is silent, the hosts' median is computed once a millisecond, and most hosts together with one replica can move journal time at 50 ms a second.

## Tests

`JournalClockTest.twoDriftingHostsAreNotTheMedianAfterTwoOthersStop`, `otherHostsOutvoteTwoDriftingMonotonicClocksOfABareMajority` and `stoppedHostsDoNotOutvoteACorrectionOfAllRunningOnes`.
