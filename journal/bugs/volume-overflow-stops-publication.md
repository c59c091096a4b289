# Accepted inputs overflowed a sum and stopped all statements

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** After a baseline of 1,000,000 MW and 5,200 cancelled bookings under `gb-balancing/2`, every settler failed with `long
overflow`, and published no later period.

**Cause.** Each displaced span adds to the offer and bid volumes, which were 64-bit integers, and nothing bounds their sum.

**Fix.** The volumes and their amounts have arbitrary precision. They are decimal strings in a statement, so no published byte
changes, and a journal that is stuck settles after the upgrade. A refusal by the leader would not have recovered such a journal.
`net_pence` is also stored in 64-bit records, so it saturates at 9.2 x 10^16 GBP.

**Cost.** A net beyond that limit is not exact, although its four terms are. Earlier verifiers refuse a statement with such
volumes.

**Test.** `LargeSumsTest`
