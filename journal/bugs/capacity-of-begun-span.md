# The capacity of a span that had begun was too low

- **Found by** a model that read the query code. The simulated cluster confirmed it.
- **Symptom.** For a span of 8 hours that was half over, the query gave 10 kW, although about 20 kW is accepted.
- **Cause.** It divided the energy by the whole duration, while only the remainder runs.
- **Fix.** It uses the remainder, except under a `/1` ruleset, and gives 0 W for a span that has ended. This costs nothing.
- **Test.** `BookedEnergyTest.reportsTheCapacityForTheRemainderOfASpanThatHasBegun`.
