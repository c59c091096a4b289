# A feasible ramp through 0 W was refused

- **Found by** a model that tested dispatch.
- **Symptom.** A ramp from +50 to -50 kW over 4 hours got `insufficient_capacity`. The same power with a point at 0 W was accepted.
- **Cause.** The energy of each direction was counted as a triangle over the whole segment.
- **Failed attempt.** Ending the triangle at the crossing is not enough, and `SplitterTest` showed it. Batteries are chosen
  separately for each direction, so one with a setpoint at only one end does ramp over the whole segment, against the others.
- **Fix.** For a segment of 10 s or more, the triangle ends at the crossing, and every re-split has a point there. An immediate
  instruction's entry must keep the operator's points, so a re-split follows it after 250 ms. Shorter segments keep the old bound.
  `SplitterTest` integrates each battery's energy over those setpoints, with the same limits as before.
- **Cost.** One more re-split for each region of such an immediate instruction.
- **Limit.** The entry's own setpoints cannot always fit. With five full and five empty batteries, only the full ones can export at the first point and only the
  empty ones can import at the last. Each then ramps over the whole segment, and moves twice its share of the energy. Only a refusal or another entry format avoids that.
- **Effect of that limit.** Those ten batteries ran a ramp from 20 to -20 kW over 100 s in the simulated cluster. After 200 ms an empty one imported 8 W, and the sum was right. After 500 ms all had
  the re-split, also when the leader crashed, the gateway restarted or the disks filled just after the acknowledgement. No battery got power that it could not deliver, so a refusal would do more harm.
- **Tests.** `RampResplitTest.acceptsARampThroughZeroThatFitsTheEnergy` and `keepsEveryBatteryInTheDirectionOfARampThroughZero`.
