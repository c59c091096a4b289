# A coarse meter's readings were refused

**Symptom.** A meter that counts whole watt-hours reports 3,600 or 7,200 J for a second at 5 kW. The gateway refused each 7,200 J as `exceeds_rating`, finally, so
45% of a region's energy was settled.

**Cause.** The limit of 110% took one second's reading for that second's power. A meter's resolution was nowhere in the rule.

**Fix.** Each reading may have one step of 10 Wh more. Carrying a balance for each battery was rejected: readings arrive in any order and at any gateway, so a refusal would depend on both.
The new algorithms cap a window's sum instead, so the step cannot be claimed every second.

**Cost.** A scale error is refused only once it exceeds the step: about 8 times the rating of a 5 kW battery. A `/1` period has no cap of its own, so its late readings can be that large.

**Tests.** `MeteringTest.refusedReadingsBlockNoOther` has both limits. The simulation's batteries meter their rating plus one step.
