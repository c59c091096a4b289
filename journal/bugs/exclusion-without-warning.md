# An exclusion that took a booking's power gave no warning

- **Found by** a model that tested dispatch, which also suspected the second case.
- **Symptom.** Excluding eight of ten batteries left 10 kW for a booking of 40 kW, without a warning. A booking that lost one
  battery to a move and gained another showed no missing energy, although the arrival gets no setpoint of it.
- **Cause.** Power was checked only for spans that end after a planned move or retirement. Arrivals counted from their move, in both
  power and energy, even within a span that had started.
- **Fix.** Every booking is compared with the batteries that the region has throughout its span.
- **Cost.** Batteries that are offline can now cause the warning for power too, as they did for energy.
- **Tests.** `BookedEnergyTest.warnsOfAnExclusionThatTakesThePowerOfABooking` and `countsNoArrivalForASpanThatStartsBeforeItsMove`.
