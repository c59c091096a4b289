# Dividing a month among households

**Problem.** Nothing turned a statement into what each household is owed. The goal was a month of 180,000 households in under a minute on 8 cores, from verified bundles.

## The weight

| Option | Result |
|---|---|
| Each battery's delivery in each assessment window, against its share of the baseline | The fairest, but it needs the readings: 1,440 replays of about 7 s. |
| The magnitude of a battery's attributed energy | Pays a stuck inverter for working against the instruction. |
| Attributed energy in the direction of the region's sum | The first version. It is in `batteries.csv`, which the statement's signature covers. |
| **That in the instructed direction, plus an equal part of the remaining delivery for each instructed second** | It needs one more column, `readings_attributed`. |

The first version was wrong for homes, as a review against a trial's setpoints showed. With a baseline of -33.7 kW and a level of 10 kW, 77% of the delivery came from batteries that were held at 0 W, and they got nothing.
With a level below an exporting baseline, two batteries with a small export got everything. The batteries' own use is not metered while they are held, but its sum is known: the delivery less the attributed energy.

The count shares a word with the sums of the unattributed readings, so the replay touches no further array. Using the delivered energy and not the instructed one keeps a dead inverter from earning a part of its own shortfall.

## Rounding

Exact fractions have 1,440 different denominators. A rate in pence for each joule was rejected: its rounding error times a region's 5 x 10^10 J is about 50 pence a period, always in the aggregator's favour.
Each battery's share is truncated to 10^-9 pence instead. That moves at most 0.3 pence of a month of 180,000 batteries to the aggregator, and moved 1 penny at 1,800,000.

A later run rounds the whole span again and subtracts what was paid. Dividing only a correction's difference would not do: a correction changes the weights too.

## A second implementation

`verifiers/python/payout.py` was written from the specification by a model that had not read the Java command. It reuses the Python verifier's replay, so it verifies each bundle, and
takes a battery's household from that revision's own registry, where the command reads only the newest. Its first version wrote the same bytes as the command, on random journals with household changes,
moves, retirements, negative periods and corrections, and on a real cluster's bundles. `PythonPayoutTest` keeps that comparison.

The rule needed no guess. The specification was silent on the `'` before an id when rows are matched, on gaps between periods, on how an earlier run is checked, and on `account.csv`.

## Speed

`rubicell-verifier/payout-bundles DIR BATTERIES 1440` writes a month in which 330 regions deliver in every period. Its periods share one `batteries.csv` in the page cache, so a real month adds the reading of 11 GB
at 180,000 batteries. These are wall times of `rubicell payout` on 4 CPUs of a machine with a load average of about 50.

| Households | Time, s | CPU, s |
|---|---|---|
| 180,000 | 16.5, 17.5 | 59, 64 |
| The same, with `--previous` and `--account` | 20.1 | 65 |
| 1,800,000 | 112 | 415 |

The rows ascend by id, as the registry's sorted ids do, so a merge finds each battery without a hash table. The registry is read once, from the newest bundle, because a household change cannot affect a closed period.
