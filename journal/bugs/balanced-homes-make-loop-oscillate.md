# Large homes with a mean near 0 W made the loop oscillate

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Half of the homes charged 3 kW from panels, and half drew 2.95 kW. A steady level of 10 kW alternated between 7 and 13 kW.

**Cause.** A region with a mean below 100 W was split as one without homes. Each battery that started or stopped moved the output by its whole home, and the correction stopped or started one again.

**Fix.** A split uses the own use whenever its mean magnitude is 100 W or more.

**Test.** `OwnUseTest.holdsALevelOfLargeHomesWhoseMeanIsNearZero`.
