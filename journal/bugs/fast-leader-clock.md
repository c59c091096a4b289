# A leader with a fast monotonic clock was the median of a bare majority

**Found by** a model that read the consensus code. A simulated cluster confirmed it.

## How it showed

With two of five replicas stopped and the leader's monotonic clock 8% fast, journal time was 1,560 ms ahead after a minute.

## Cause

The samples of stopped peers were extrapolated with the leader's clock, which thus had three of the five votes.

## Fix

A sample older than 2 s counts only while fewer than two peers are heard. A journal of three with one replica stopped still extrapolates that sample, because it has no other third one.

## Cost

None.

## Tests

`JournalClockTest.leaderWithAFastMonotonicClockIsNotTheMedianOfABareMajority`.
