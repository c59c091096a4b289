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
- **Open: a stuck inverter among homes.** Five batteries of 5 kW had homes of 500 W, two had meters of 1 Wh, and one was stuck at +5 kW. At a level of -6 kW the output swung between -7.5 and +1.5 kW,
  reached -15 kW when that battery was flagged, and was steady after 57 s. The leader was killed at 35 s. In another region, six homes charged 1.5 kW each, and a settled booking of 3 kW fell to 0.6 kW
  for some seconds with no change of level. Each was seen in one run at `9d8466cb`, and neither was traced.
- **A measured baseline is only as good as 10 s of readings.** Six homes of 800 W whose 1 Wh meters stepped together gave 6,480 W instead of 4,800 W, for the whole instruction.
- **Coarse meters can cost a window.** Six batteries with steps of 10 Wh delivered exactly, and earned nothing in their first window of 10 s, in which no meter had stepped.

## Runs

All ran on 8 CPUs of a shared host, at load averages of 36 to 166, so their latencies mean little. The checker had 240 batteries.

| Commit | Options | Accepted | Readings | Regions recomputed | Result |
|---|---|---:|---:|---:|---|
| `f2e0fc32` | `--seed 7733`, three faults, `/3` | 2,108 | 33,666 | 104 | Only the two errors of the checker above |
| `e3382c91` with sequences | `--seed 11`, three faults, `/4` | 2,244 | 27,591 | 91 | `/v1/regions` above, and refusals of coarse meters, whose fix came later |
| `9d8466cb` | `--seed 21 --gb-balancing`, overlapping faults of seven nodes | 1,982 | 23,101 | 91 | No violation |
| `96498168` | `--seed 31`, a killed leader and a cut-off minority, `/4` | 1,251 | 17,052 | 65 | Three reports, all the checker's: it counted the offset of a battery that had left, and expected a ramp's point from before a re-split's own time |

The self-test detected every mutation in each: 78 in the first, and 83 later. Separate scripts, which are not kept, tried the following at `9d8466cb` with plaintext clusters and periods of 10 s.

| Trial | Result |
|---|---|
| Upgrades from `e105f15`, `da58602` and `1e4f68d7`, with an instruction running and a booking waiting | Statements unchanged; late readings corrected a period under its old algorithm; the repeated request got its old receipt; the booking ran; both verifiers accepted every bundle |
| Whole offers booked in 8 regions of unequal batteries that really empty, with the leader killed midway | All 14 blocks were delivered to 100%. First offers were 89.7% to 100% of what the true charges allowed |
| 13 messages of hubs and batteries: by slot, another hub's battery, unknown and later enrolled, a change of hub | Each had the documented answer, and the statements had exactly the committed joules |
| Homes at 10 kW, told 5 kW; told their own output; deaf to setpoints | 5 kW within 3 s; no pay; no pay |

## Homes, restrictions and month end

The checker now also compares holds, zone limits, opt-outs and reserves with the batteries' own histories, applies meter corrections in its reference settlement, and
recomputes `payout`. These runs had 150 batteries, on 4 CPUs of a shared host.

| Commit | Options | Accepted | Readings | Restrictions | Result |
|---|---|---:|---:|---:|---|
| `16914c8e` | `--seed 101`, killed leaders and gateways | 4,328 | 25,594 | | Two reports, for re-splits that start where a ramp passes the homes' output. The specification lacked that rule |
| `f3255b57` | `--seed 102`, also paused leaders | 3,517 | 21,184 | 38 | Two reports, for re-splits that end before a restriction. The specification lacked that too |
| `8b65aaeb` | `--seed 103 --gb-balancing`, starved gateways, a cut-off site, all nodes killed | 3,050 | 23,992 | 30 | No violation |
| `650319c5` | `--seed 90417 --battery-count 180 --small-retention`, 12 faults of ten kinds | 5,644 | 42,827 | 57 | Six reports, all the checker's. It refused the specified re-split of 0 W without an instruction, and a held last point that its request has twice |

Separate scripts, which are not kept, used running clusters as their users would. The first five rows are faults, and three of them lay between homes and another feature.

| Trial | Result |
|---|---|
| A cease in Chromium, with homes | The dialog never turned green. After the fix it did so only once the true output was the homes', with dead times of 12 and 30 s |
| Homes, one stuck inverter of 20, and a gateway's restart | +75 kW for a level of -10 kW, and a quarter of the level for 50 s. After the fix there was no spike, and half of the level for 18 s |
| The payout rule, applied by hand to those setpoints | Homes that were held at 0 W got nothing once any battery had power. The rule was changed |
| A former hub's reading after a retirement | It was never answered finally |
| 1,500 new seeds of the simulation at `8b65aaeb` | Six had under 90% of the level 3 s after an instruction. `a5ad6ef9` failed 4 of 2,500 seeds |
| Hubs on four libraries behind HAProxy, which renumber slots, restart, swap batteries before the import, and lose gateways and shards | All 930 totals of a battery and period were exact |
| Upgrades from the three releases, then late readings and a restore; an unmounted archive; an abandoned restore | Old statements were unchanged, and the totals were those of the acknowledged readings |
| Limits, reserves and opt-outs with homes, at the whole offer in each direction, then a restore; 24 spellings of their file | Every level was exact. Each file gave the clean result or an error that named the cause, except that a misspelt limit column is only listed in `ignored_columns` |

## Telemetry, floods and the faster barrier

The checker now also follows the telemetry, fetches declarations, submits a flood of 1,200 bookings, and divides TLS records at random bytes. These runs had 150 batteries, on 4 CPUs of a shared host.

| Commit | Options | Accepted | Readings | Result |
|---|---|---:|---:|---|
| `90bee86a` | `--seed 110801`, 14 faults of the dispatch leader | 4,518 | 27,320 | No violation |
| `4c16f195` | `--seed 110802`, 11 faults, most of them of gateways | 4,519 | 28,303 | None of P2 or P3. Two instructions were unsent for over 3 s, beside a starved or a paused gateway. The feed missed the latter, because two confirmed holds of 0 W counted as its power. A third report was the checker's |
| After `5bfa3611` | `--seed 110803`, a flood and six other scenarios | 2,827 | 20,059 | Three spans were unsent for over 3 s just after the start, at a load average of 163 to 240. The leader had stalled before the flood began. The self-test detected all 100 mutations |

| Separate trial | Result |
|---|---|
| `BatteryClient` is killed nine times, with other devices each time, and bytes are appended to its outbox | Those bytes destroyed the last synced reading. Nothing else was lost |
| A cancellation after its batteries went offline | It had no event |
| 97 bookings at up to the whole offer, on 24 random fleets. In half of them, a fifth of the batteries went offline | Each was delivered to 99%, or its schedule showed missing energy beforehand |
| Random OpenADR events from a separate server, with killed instances and leaders | Schedules and limits equalled those of the priority rule in all 25 rounds |
| A rotation of the authority under dispatch, with a node down and a revoked operator | All 257 instructions were accepted, and the old and revoked certificates were refused |

## Changes of voters and shards

Two scenarios remove voters and add them again while the leader is paused, killed, or restarted on an old or empty disk. After each step they pause just enough of the present
voters that only a majority of the former ones would commit. The administrator rebalances beside all other faults, and each reading must lie in a shard of its own period.
These runs had 150 batteries, on 4 CPUs of a shared host.

| Commit | Options | Accepted | Readings | Result |
|---|---|---:|---:|---|
| `19f9d706` | `--seed 120101`, starved gateways and a flood | 5,088 | 29,931 | Two gateways counted the batteries that had left a starved one: `reporting_count` was 25 in a region of 20. Another report was the checker's, whose batteries confirmed a setpoint after their history was written |
| After `cdec6d3c` | `--seed 120102 --add-shard --small-retention`, 12 changes of a voter and 4 rebalances | 6,352 | 37,212 | No violation. The self-test detected all 107 mutations |
| `5dae1ebb` | `--seed 120101`, five starved gateways, after the fix of those totals | 4,116 | 24,235 | No violation |
| `f0e3cd36` | `--seed 125902 --gb-balancing`, on 8 CPUs: changes of voters, all nodes killed, a cut-off site, a flood and starved gateways | 3,743 | 27,545 | One report, the checker's: it took a leader that its own fault had just killed for one that had exited |

| Separate trial | Result |
|---|---|
| 44 bookings of up to the whole offer, with homes | 43 were delivered to 99.3%. One got 98.6%, and 98.8% at `4ccb6eb3`, without an `at_risk` event |
| 25 rounds of random OpenADR events, with two instances and killed leaders | Schedules and limits equalled those of the priority rule, and the usage report equalled the statements |
| `sigsum-witness` with an outage, lost state, a settler down, and a fork | Each gave the documented alarm, or none |
| Floods of 4,000 instructions, with a cease and with a killed leader | Each id had one final outcome. Another identity waited at most 285 ms without the kill |
| A day of 90 homes in four minutes, with limits, opt-outs, a change of zone, cut-off batteries and a killed leader | No setpoints exceeded a limit, the audit passed, and both payouts were equal |
| Growth to five voters and three shards with kills, a shrink after a lost host, and a restore. Every reading was sent again after the growth and the restore | All totals were those of the acknowledged readings |
| Clusters of `e105f15`, `da58602` and `1e4f68d7` upgraded to `f0e3cd36`, grown, rebalanced, corrected and restored | The old statements were unchanged, three old periods of each were corrected, and both verifiers accepted every bundle |
| Two settlers added beside a running audit, then two of five down, and a restore | No alarm, and both verifiers accepted every bundle |
| 40,000 restrictions added and ended four times, with the leader killed during each request | Each request took effect whole |

## Review of changed tests

| Change | Verdict |
|---|---|
| The tests of hubs' slot tables, the library probe, order histories and learned limits were deleted | Their mechanisms are gone. `HubReadingTest`, `HubLibrariesTest` and `SequenceOrderTest` name the same outcomes. Only the names were compared |
| `holdsMeanOfRandomLevelsAtTheStressRate` had its tolerance doubled | Looser, and then replaced: the mean of three seeds is within 0.3% of the level, or 0.5% with delays of 30 s |
| The test of undeclared limits under frequent levels allows 4%, not 1% and 2%. Two tests of an ended loss wait 20 s, not 0 and 10 s | **Looser.** That is the price of deleting learned limits |
| `detectsNonDeliveryWhileSetpointsChange` waits 49 s, not 45 s | Looser, so that 45 s of dead time is no failure |
| The simulation checks a split's terms with the product's own `findViolation` | Less independent. The history checker computes that sum and bound itself |
| `fitsEveryBatterysEnergyWithoutAResplit`, an expected failure, was deleted | Its known issue stayed open |
| The expected failures for prices in a restore's gap, an early reading before a derating, and old machines after a restore were removed or now assert today's behaviour | The first two became limits, not fixes. For the third, clients now compare epochs |
| Readings may be journaled once in each rank, and may exceed the rating by 36,000 J | As strict for the new rules |
