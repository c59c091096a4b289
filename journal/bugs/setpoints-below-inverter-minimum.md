# A long instruction was split into setpoints that no inverter delivers

- **Found by** a model that tested the core.
- **Symptom.** 1,200 W for 8 hours became 15 setpoints of 78 W and one of 30 W. Inverters with a minimum of 100 W delivered nothing for 45 s, and no shortfall was journaled.
- **Cause.** A split aimed at half of each capacity with no lower bound. Capacities below 100 W, and a profile's low steps, gave such setpoints too.
- **Fix.** A target is at least 100 W if the capacity allows, and smaller capacities are used only if the level needs them. An
  instruction's own entry must fit each battery's energy, so if it still has such setpoints, one re-split follows. That shortens its
  horizon until the capacities reach 100 W, and gathers a low point's setpoints on fewer batteries.
- **Rejected.** Counting capacities below 100 W as 0 would refuse instructions that the batteries can deliver in turns.
- **Cost.** One more re-split for such an instruction.
- **Remains.** Near 0 W on a ramp, each battery's power still passes through the range below 100 W, and a remainder below 100 W may fit nowhere else.
- **Rejected without trying.** A ramp's lowest sixteenth could run on a sixteenth of the batteries. That takes two of a setpoint's eight points at each end, and
  columns that the size check at acceptance does not count. It helps neither short ramps nor peaks under 1,600 W a battery. At 2,500 W, a ramp from 0 W loses 0.16% of its energy (computed).
- **Failed attempt.** A re-split every 2 s while the level is under 100 W a battery, with gathered points now and 2.5 s later. With 200 simulated batteries, the energy lost on a rising
  ramp of 600 s fell from 0.152% to 0.016%, for 14 splits instead of 1. On a falling one it went from 0.154% to 0.143%, and on a rising one of 100 s from 0.121% to 0.091%.
  The seconds with an error over 2% hardly changed (23 to 24, 23 to 21, 3 to 4), because a battery that joins between two points still ramps up from 0 W.
- **Test.** `MinimumSetpointTest`.
