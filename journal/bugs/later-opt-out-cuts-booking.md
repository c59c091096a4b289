# An opt-out after a booking took its last 5 s

- **Found by:** a model acting as a tester.
- **Symptom:** four of ten batteries opted out from 2 s after a booking that another one follows. The first had 30 kW of 48 for its last 5 s, without an `at_risk` event.
- **Cause:** setpoints are extended 5 s into an adjacent span, 5 s before their end, and must then obey the opt-out throughout.
- **Fix:** they are not extended into a later restriction that would leave the level short. If it starts within a second of the span's end, the setpoints must end a second before it, and are replaced a second before that.
- **Tests:** `RestrictionTest.keepsABookingsPowerBeforeAnOptOutThatFollowsIt`.
