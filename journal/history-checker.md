# The history checker in the repository

## Problem

Earlier [independent checks](independent-promise-check.md) used a checker that was kept outside the repository. Each new format version left it behind, and its
errors then looked like the product's. Format version 6 replaced the instruction entry, hubs' readings, the order of requests and both settlement algorithms at once.

## Decision

`checker/` is part of the project, and CI runs it briefly. It shares no code with the product or with `verifiers/python`. A model that wrote none of the
product updated it from `docs/` alone. No person has reviewed it.

| Option | Outcome |
|---|---|
| Keep it outside | It could not read the journal of the first commit that changed an entry |
| Import the Python verifier's parser and algorithms | Shorter, but that verifier changes with the product and by the same author, so a misreading would be shared |
| Keep every released entry type and algorithm in it | Not done. It creates its own cluster, so that code would never run. Golden bundles and upgrade runs cover old data |
| **The newest formats only, written from the specification** | Chosen |

## What it checks in format version 6

| Change | Workload | Check |
|---|---|---|
| Terms in each split | Three regions of homes; a quarter of the inverters lose 5% to 25% | The sum of the terms, and the trim's bound |
| Named readings, and one rule for PUBACKs | Hubs shuffle their slots on every connection. Half of the connections omit Request Problem Information | Each reading's battery and value in the journal. No "keep it" code to a client that did not ask |
| Early readings | 20 s early, then the true value live, after the seal, or never | At most one value of each rank, and the true one in the last revision |
| Coarse meters | 20% count whole Wh, and 10% steps of 10 Wh | No valid reading is refused |
| Sequences | Issue times in steps of 500 ms; a tenth of one client's requests is delayed by 300 ms | Journal order, and the cause of each `out_of_order` |
| `pay-as-instructed/4`, `gb-balancing/3` | Imported and measured baselines, ladders of 2 to 6 pairs, missing readings | Every region's amounts and assessment, against a third implementation |

That implementation agreed with the statements on its first run, under both algorithms, so [the specification](../docs/spec/baselines.md) sufficed.
The checker has no model of the control loop: its levels change too often for a region to settle.

## Findings

- **A refused change of ruleset was the checker's error.** It had kept only the last answer. With every answer recorded, the cause was a booking 6 hours ahead, for which the
  refusal is documented. The checker now accepts a refusal only if such a booking exists or the period has begun.
- **`P1_UNSENT` during an outage was the checker's error.** It now exempts an instruction only if the fault can remove the majority or all gateways, and the feed reports it.
- **`/v1/regions` stated `instructed_w` for a moment up to 6 ms before its `time`,** which was 2% off on a steep ramp. A change of that day had spread the answer over several tasks. Fixed.
