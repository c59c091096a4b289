# An instruction just after a region's first connection was not paid

- **Found by:** the history checker, on real processes.
- **Symptom:** One of about ten history checks failed `P4_NO_BASELINE`: a region had no baseline from its first instruction on. [The console's test](console-test-dispatches-before-a-baseline.md) met such statements too.
- **Cause:** A battery became available with its first status, about a second before its first reading, and up to 7 s before a meter that reads 0 J gave an own use. A split in that time held it,
  and a held battery cannot be measured. The region then had neither a sample nor a complete sum of own use, for as long as it was instructed.
- **Fix:** A gateway reports a battery without an own use as offline until it has passed that value to the leader, which journals first values ahead of availability. A new leader gets all values with the rosters.
  A battery that shows no output gets the value `NO_OUTPUT`, which counts as 0 W. [own-use.md](../own-use.md#first-connection) has the options.
- **Tests:** `FirstConnectionTest`, of whose 19 cases 18 failed.
