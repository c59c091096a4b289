# Rounding refused a booking of 0 W before a booking at risk

- **Found by:** the history checker, on real processes.
- **Symptom:** A booking of 0 W that replaced 3 s of an export of 1.5 kW was refused, because a later export, which was already at risk, would lack 28,784 Wh. One of eight history checks reported it as `IN5_WRONGLY_REFUSED`.
- **Cause:** Cutting a span adds a flow, and each flow rounds each row's share. The later booking's shortage rose by 1 to 7 J in a model of that schedule, and any increase counted. Uncontrolled homes and a local optimum were the first two guesses.
- **Fix:** A level that already lacks energy may lack 2 J more for each row, in offers and decisions alike. One that lacks nothing still may not lose a joule.
- **Tests:** `OfferRangeTest.acceptsZeroWattsInPlaceOfAnExportBeforeAnExportAtRisk`, which failed without the fix.
