# An excluded battery ran later in a profile

- **Found by** a model that read the re-split code, and reproduced in simulated time.
- **Symptom.** A region with 5 kW and 500 W batteries followed a profile that fell in steps. A small battery that was idle at 10,200 W was excluded, and then exported 100 W at 1,530 W.
- **Cause.** Setpoints below 100 W are gathered on fewer batteries at each point separately. `ResplitPlanner` looked for excluded and departed batteries only at the remaining peak.
- **Fix.** It looks at every remaining point.
- **Cost.** A check of a region that has such a battery decodes up to 8 more columns.
- **Test.** `ExclusionTest.removesASetpointThatFollowsTheRemainingPeak`. The same case passed on real processes after the fix.
