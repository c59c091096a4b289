# A moved battery misses the start of a booking (open)

**Found by** a model that checked the promises on a running cluster. It saw gaps of 0.6 to 1.2 s at a period's start.

**Cause.** A move ends the battery's session, and its new offset is `offline` until it has reconnected after its backoff.

**Failed attempt.** Reconnecting without a backoff. In the simulated cluster, the gap was 687 ms after a backoff of 500 ms, and 288 ms after 100 ms or none.
The booking's first re-split leaves out the offline battery, and the next one follows after 250 ms.

**Second failed attempt.** The new offset took the state of the old one, so that the booking's first re-split included the battery. The table shows the milliseconds until a booking
of the region's whole capacity had its level in the simulated cluster, whose batteries send their first status 200 ms after connecting. A booking of 80% had it after 26 ms in every case.

| Backoff in ms | 10 | 100 | 500 | 900 |
|---|---|---|---|---|
| Unchanged | 546 | 546 | 886 | 1,286 |
| With the old state | 240 | 546 | 947 | 1,346 |

It gains nothing within most of the protocol's backoff of up to 1 s, and replicas of two releases would disagree on the state. It was undone.

**Why it is open.** `docs/fleet.md` promises that the session ends, and the specification gives a new offset the state `offline`. A fix would have to change both.

**Test.** `EnrolmentChangeTest.movedBatteryFollowsABookingFromTheStartOfItsPeriod`, which is expected to fail.
