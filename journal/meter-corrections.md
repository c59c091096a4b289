# Meter corrections: a design that needs no new algorithm version

Nothing here is built. A faulty meter that is found weeks later cannot be corrected, because the first reading of a second stands. This note checks that corrections fit `pay-as-instructed/4` and `gb-balancing/3`.

## The design

- **Entries.** A proposal has an id, a reason, its caller, batteries, a span of seconds, and a scale or a replacement value. An approval by an `operator` names the proposal's hash. The leader then writes one market entry for each period of the span,
  which repeats both callers and that period's part. Its header has the period, so the seal lists it, a revision falls due, and it cannot be hidden from an audit.
- **Meaning.** Counting and ranks come first, and are unchanged. The last correction that covers a counted reading transforms its original value, and eligibility and the caps then see the result. A correction creates no reading, so a missing one stays missing,
  and a repeated correction changes nothing. Both properties of the [baseline rule](baseline-rule.md) hold for the transformed readings.
- **Statements.** A region gains an optional `meter_corrections` member, with their ids, the change of energy, and the net less the net without them. A period without such an entry keeps its bytes.

## Why no version is needed

A verifier rejects an unknown entry type whose header has a period. An older one therefore refuses a corrected bundle, and never computes a wrong result. Every bundle without the entry keeps its statement.

## What it costs

Saved totals hold sums and not readings, so a revision with a new correction must replay its period from the start, twice if it shows the pence separately. Keeping every reading's value was rejected: it would store a period twice for a rare event.
Market entries are already read before any reading, so the transform is known in time. It belongs in `ReadingTotals.addReading`, with the corrected batteries excluded from the vectorized path as those with a rating change are.
