# `fleet list --where` matched nothing for a misspelt value

**Found by.** A model that tested the operator's tools.

**Symptom.** `--where excluded=TRUE` and `--where availability=ofline` printed no row and exited 0, as if no battery were excluded or offline.

**Cause.** Values were compared as text, without a check.

**Fix.** Booleans and availabilities are read in any letter case, and numbers by value. Any other value of those columns is an error that lists the valid ones.

**Cost.** None.

**Test.** `ListBatteriesCommandTest` and `UsageErrorTest`.
