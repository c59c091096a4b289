# A limit that ended before a booking kept its shares

- **Found by:** a model acting as a tester.
- **Symptom:** a booking that started just after a limit of 200 W had 30 kW of 40 for up to 35 s.
- **Cause:** shares suited the tightest limit up to the booking's end, also one that ended before its start. A change of the schedule was noticed only after 60 s.
- **Fix:** in an idle region, they suit the limits during the next booking, and a zone is examined when that limit changes. If a level runs under the tighter limit until the booking starts, its setpoints hold the shares. That booking is reported at risk.
- **Tests:** `RestrictionTest.givesABookingItsPowerAsSoonAsALowerLimitEnds`, `spreadsGatheredSharesAsSoonAsABookingNeedsThem`.
