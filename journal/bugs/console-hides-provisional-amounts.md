# The console's day total and grid did not mark provisional amounts

**Found by.** A model that tested the tools of operators and auditors, by reading.

**Symptom.** Only an opened statement showed that its system price was provisional.

**Cause.** The listing of statements does not say so.

**Fix.** The console reads each latest `gb-balancing` statement once, and the total names the periods that are provisional or not yet checked. A new member in the listing was not chosen, since archived manifests lack it.

**Cost.** One download for each such statement, for at most 2 s of a refresh.

**Test.** `ConsoleLabelsTest.marksProvisionalAmountsInTheDayTotalAndTheGrid`.
