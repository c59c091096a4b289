# Meter corrections

**Problem.** A faulty meter that was found weeks later could not be corrected, because the first reading of a second stands.

## Entries

A proposal has an id, a reason and rows. An `operator` approves its digest. The leader then writes one market entry for each period, so a seal lists that period, a revision falls due, and it cannot be hidden from an audit.
The ledger has each approval's next period, so a new leader continues.

| Choice | Instead of | Why |
|---|---|---|
| Each period's entry repeats the whole proposal | That period's rows | A bundle alone then gives the digest that the operator approved. It costs rows times periods, which is limited to 64 MB. |
| Rows name batteries by id | By index | The operator can compute the digest from what it reads, as `reading show` does, and a restore reuses indexes. |
| A rule that transforms values | New readings of a higher rank | Three weeks of one meter are 1,800,000 readings, and a late reading would escape. |
| `audit` raises an alarm for every correction | Trusting the journaled approver | The payee writes the journal. The verifiers reject an approver of another role, but cannot know that the operator really approved. An operator's signature would show that, but its key is a TLS key that no trust file lists. |

No new algorithm version is needed. A verifier rejects an unknown entry type whose header has a period, so an older one refuses a corrected bundle, and every other bundle keeps its statement.

## The replay

A statement shows the net less the net without corrections, so a corrected period needs two sets of totals.

| Option | Result |
|---|---|
| Subtract each corrected reading from the saved totals | Saved totals fold a battery's complete window into its region's sum, so the battery's cap can no longer be applied. |
| Save both sets | A second stored format, for a rare event. A new correction would still need a replay from the start. |
| **Save only the originals, and sum the corrected ones from the start** | The saved state, the incremental revisions and the replay before the seal are unchanged. |

A settler therefore reads the whole period once for each later revision, and twice if that revision changes an earlier correction, because `changed-batteries.csv` needs the previous values. A verifier keeps the corrected
totals in memory between revisions. A batch's energies are changed in place after decoding, so the vectorized sums still apply.

`rubicell-verifier/correction-cost DIR --meter-correction 200 --bundles` ran once, for 180,000 batteries on 4 shared CPUs:

| | Revision 0 | The meter correction | Late readings after it |
|---|---|---|---|
| Settling, s | 5.2 | 2.4 | 2.4 |
| `verify` of that revision's bundle, s | 3.6 | | 6.7 |

## Checks

`MeterCorrectionTest.equalsThePeriodOfMetersThatWereRight` compares random corrected periods with journals whose readings had those values from the start. `PythonVerifierTest` compares the verifiers on the same generator.
It found that the first Java version settled the original readings with the corrected run's algorithm object, which accumulates amounts.
One model wrote both verifiers' code for this.
