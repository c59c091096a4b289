# What a passing verification must cover

## Problem

Both verifiers exited 0 for a span without one of its periods (A11), for an instruction that the operator never sent (H3), for
a billed booking whose receipt was never compared (H4), and for an old revision beside a newer checkpoint (H5). Each checked
what it was given, and said nothing about the rest.

## Decisions

| Case | Options | Chosen, and why |
|---|---|---|
| An instruction without a receipt | List it; fail | List it and fail, because scripts read only the exit status. `--partial-receipts` keeps the list for an auditor with one control room's receipts. Ceases and cancellations count, since they change the bill without a line. |
| A booking from before the span | Fail; put its entry in the bundle; check it against the carried state; name its bundle | Name it. Nearly every first period bills an earlier instruction, so failing would demand the whole history. The carried state lacks the issue time that the request digest covers, and `/1` freezes it. Its entry would bring another range's headers into each bundle. |
| Naming that bundle | Its period; its entry index | The index. A bundle has only the previous seal, so the verifier cannot know the period of a day-ahead booking. `export --entry` finds it by a binary search over checkpoints. |
| A newer checkpoint | Fail; report | Report the seals that were not examined. Another party's checkpoint is normally newer. Totals now name the seal as of which they hold. |
| An invoice's source | Whole statements; a stored file of region totals | The file. A month of stress statements is 20 GB. Revisions from e105f15 fall back to the statement. |

Requiring identical JSON from both verifiers showed one old difference. Python also searched the seal before a bundle's first
for withheld revisions, and Java did not. Now both do.
