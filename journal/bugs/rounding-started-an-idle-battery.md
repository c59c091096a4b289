# A plan's rounding started an idle battery

**Symptom.** Of 12 random schedules with 30 reversing blocks that were sold out, one delivered 95.4% of a late booking. Schedules of six blocks had never shown it.

**Cause.** A re-split rounded each group's share of the plan down, and gave the remaining joules to the battery with the longest time to go. That share was raised to the least setpoint, 100 W.
So a battery that the plan left idle took 100 W of every import, which the others lacked hours later. Near a span's end, the setpoints also outlast the plan, and that difference went to the same battery.

**Fix.** The groups' shares are scaled to the whole level. A share under half of the least setpoint is dropped, and what remains goes first to batteries that already run. The same 12 schedules then delivered at least 99.2% of every booking.

**Test.** `OrderedCapacityTest`. A linear program on the batteries' true charges, solved every 20 s, showed when the schedule became infeasible: by 90 J each second.
