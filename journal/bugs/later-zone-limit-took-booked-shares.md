# A later zone limit took an accepted booking's power

- **Found by:** a model acting as a tester.
- **Symptom:** 80,000 W was booked under a limit of 80,000 W. A limit of 5,000 W started half an hour later. The booking got 50,000 W, without `at_risk`.
- **Cause:** a zone's limits use one set of fractions. From 30 minutes before the lower limit, they moved to the fullest batteries. Only setpoints protected a share, and a booking has none before its start.
- **Fix:** the look-ahead ends with the region's next booking. It first ended at that booking's start, and a model that tested this found that a booking across the lower limit's start got shares below 100 W.
- **Second fix:** the same model found that setpoints which end before a restriction do not protect a profile's later step. The look-ahead now also stops at the end of such setpoints.
- **Not chosen:** shares for each limit. Half-hourly limits would need 48 tables a day for each zone.
- **Still open:** a booking that starts within a loan's time after a tighter limit ends gets that limit's fractions until then, and offers beside a tighter limit are too low.
- **Test:** `RestrictionTest.keepsTheSharesOfABookingThatPrecedesALowerLimit`, `keepsTheSharesOfAStepThatShortenedSetpointsDoNotCover` and `gathersSharesForABookingThatStartsJustBeforeALowerLimit`.
