# A second verifier from the specification alone

## Problem

Settlers and `rubicell verify` share their replay code, so their agreement says nothing about that code or about
the specification. `verifiers/python` was written by a model that had read `docs/spec/`, the journal format and the
auditor's guide, and no Java source.

## Result

Its first run reproduced the 11 golden bundles and all 1,990 bundles of random seeds 1 to 60. That version is the
commit "Add a Python verifier written from the specification". The Java was read only after it, to answer the
questions that the specification had left open. Later changes to the Python are therefore not independent.

So the specification was complete for honest journals. Every gap concerned a dishonest or malformed one:

| Question | Java did | Python did | The specification now says |
|---|---|---|---|
| A ruleset or fleet change after the closing cut, with a backdated time | Applied it to corrections | Kept the old ruleset, and applied fleet changes | Reject |
| A receipt with the hash of an unrelated entry | Counted it as found | The same, as specified | Compare type, id and request digest |
| A market entry for an unknown region | Ignored it | Rejected it | No error |
| A carried `period_seconds` that differs from genesis | Used both | Rejected it | Reject |
| An early range whose seal does not list the period | Skipped the seal | Made it an input seal | The seal's list decides |
| Registry entries after the last cut | Ignored them | Rejected them | Not applied |
| A statement digest entry with a negative revision | Ignored it | Rejected it | Ignored |
| A malformed trust file | Exit 1 | Exit 2 | Exit 1 |
| How an operator computes `request_digest` | | Not needed | Specified, and checked against one real receipt |

The first two were holes, and both were reproduced with correctly signed bundles before the fix.

- **Backdating.** "For the future" relied on the entry's own time, and time was checked only inside a range. A
  lenient ruleset as the first entry after a cut turned a statement of 0.89 GBP into a correction of 44.44 GBP,
  which the Java verifier accepted. The question arose because the Python keeps totals between revisions, which is
  right only if the registry cannot change a closed period. Comparing times across ranges would need headers that
  a bundle lacks. The rule now uses the entry's position, as the rule for late readings does.
- **Receipts.** The operator cannot check an entry hash when it arrives. An api node could drop the instruction and
  sign the hash of an empty consensus entry. The id and digest are in the payload, so a receipt is now found only in
  a closing range.

Two limits remain, and the specification states both. Verifiers may disagree if only a partial sum overflows 64
bits. And no verifier derives an instruction's price and levels from its request digest.

## How the two are compared

Matching on valid bundles found none of the above, so the comparison has to cover refusals too. A settler writes
no bundle of a journal that it refuses; `UnsettledBundle` writes one without checking it.

| Test | Input |
|---|---|
| `PythonVerifierTest` | Seeded random journals, golden bundles, damaged files |
| `ForgeryTest`, `InvalidJournalTest` | Each case, in both verifiers, with the expected message |
| System tests that use `SettlingCluster` | A real cluster's bundles: equal exit status and digests |
| The [fuzz target](../docs/fuzzing.md) `verifiers` | Mutated journals with correct hashes |

The restore test found one more difference: the Python verifier refused a bundle path that followed an option.

## Speed

One period of 5,000 batteries (9,000,000 readings, 60,000 instructions), in CPU seconds, three runs of each at the
same time on an overloaded 32-core virtual machine:

| Version | Runs |
|---|---|
| First | 46.8, 50.2, 50.5 |
| No message formatting or range-check call for each reading; constant blocks without a loop | 42.6, 45.0, 45.3 |

The guess was a factor of two, and the gain is a tenth. The work stopped there: an auditor must be able to read this
code, and NumPy would be one more thing to trust. A full period of 324 million readings was not run.
