# A cease from a fast clock blocks its regions (open)

## Found

A model that tested restarts set one host's clock 55 s ahead, restarted all dispatch replicas, and dated a cease by that clock. It was
accepted, and correctly dated instructions then got `out_of_order`.

## Cause

After such a restart, a cease is accepted by any clock that disputes journal time. Its `issued_at` orders other instructions
while it is at most 60 s ahead.

## Why it is open

Two remedies were rejected by argument. The cluster cannot tell this case from one in which that host alone is right. There, capping the
recorded `issued_at` at journal time would let an older instruction run after the cease, and refusing the cease would leave the fleet running.

## Test

`WrongJournalTimeTest.ceaseThatIsSecondsAheadDoesNotBlockItsRegionOnceMostClocksAreRight` is expected to fail. It admits the cease by a
step of all clocks, not by a restart.
