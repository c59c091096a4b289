# A moved battery misses the start of a booking (open)

**Found by** a model that checked the promises on a running cluster. It saw gaps of 0.6 to 1.2 s at a period's start.

**Cause.** A move ends the battery's session, and its new offset is `offline` until it has reconnected after its backoff.

**Failed attempt.** Reconnecting without a backoff. In the simulated cluster, the gap was 687 ms after a backoff of 500 ms, and 288 ms after 100 ms or none.
The booking's first re-split leaves out the offline battery, and the next one follows after 250 ms.

**Why it is open.** `docs/fleet.md` promises that the session ends, and the specification gives a new offset the state `offline`. A fix would have to change both.

The same check found that a dead battery stays `available` while it is idle. Its readings then equal those of a healthy one, so only power that no instruction asked for could show it.

**Test.** `EnrolmentChangeTest.movedBatteryFollowsABookingFromTheStartOfItsPeriod`, which is expected to fail.
