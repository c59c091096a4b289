# The second algorithm versions

## Problem

Replay was byte-identical, but it reproduced wrong bills. Rounding each line turned 12p into 0p (C7). An import after a
booking turned 10p into over 8,000p (H1). A battery enrolled after publication earned money (H2). Surviving bookings and `cancel`
could not be settled at all (C3), and displaced instructions filled the carried state (B1). Auditors should implement the
change once, and every byte of `/1` had to stay.

## Spans in the carried state

| Option | Outcome |
|---|---|
| Carry every instruction to its own end, as `/1` does, and cut at settlement | Wrong. A short instruction can move a booking's start and then expire, and a gap in the predecessor links cannot say where to. It also keeps B1. |
| Serialize all recent spans at each seal | At 2,000 fleet-wide instructions a minute, the last 120 s are 19 MB to hash on the thread that acknowledges. Not built. |
| Point to the earlier ranges that hold a period's displaced instructions | A bundle would need up to 144 ranges with their setpoints. Not built. |
| **Hold the open spans, and append each span to its expiry chain once it is final** | Chosen. A seal hashes only the schedule. |

A replica that starts from a snapshot of the first release has only digests of the open bookings, so it cannot cut them. While
any is carried, each entry therefore also carries its own cut, and settlement applies those. Having the leader journal the
surviving schedule would have ended that sooner, but a disagreement with the carried inputs would have stopped settlement.

The second part of the state exists only once a `/2` ruleset is journaled, so earlier seals keep their digests.

The first version kept a whole displaced span if any period that it overlapped had `gb-balancing/2`. Writing the leader's
ledger showed the hole: withdraw a pending `pay-as-instructed` ruleset, and that span fixes a day of prices that nobody journaled.
It is now clipped to the periods that bill it.

## The limit

Dropping displaced spans did not fix B1 by itself. Fleet-wide instructions at 2,000 a minute are 4.8 million levels in force
in one period, and the limit was 4 million, each counted at its worst case. The limit now counts a bound on each span's bytes,
from its actual id and numbers. Such a period has a statement of 384 MB and a closing state of 283 MB, and verified in 8.2 s
on 8 contended CPUs.

Under `gb-balancing/2` a displaced span still counts until its own end, because it is billed. Sums for each future period
would need the baseline and work for every second on the leader. Billing only spans displaced within two hours of their
period would bound it, but changes the agreed rule.

So displaced spans were made cheap instead. They never reach a statement, so statement and state now have separate bounds, and a large state file stores an
instruction once for all its regions: 24 bytes a span instead of 117. A displaced span counts as 80 bytes, for a verifier's memory. Fleet-wide instructions of
30 minutes at 2,000 a minute now never reach the limit; they did within a period. An hour of them (the vector `peak-120200-1800`) has state files of up to
74 MB, and its largest bundle verified in 13 and 28 s on 6 shared CPUs, the first in a heap of 2 GB. Longer fleet-wide instructions at that rate can still reach the limit.

## Rounding

| Option | Outcome |
|---|---|
| Lines without an amount | Breaks every reader of lines. |
| Lines rounded alone, and a total that is not their sum | A statement that does not add up |
| **Each amount is the increase of the rounded running sum** | Chosen. The net is rounded once, and the parts add up. Equal lines may differ by a penny. |

## Prices

A verifier ignores a late market entry and does not reject it. Settlers run the same code, so a rejection would let one
leader's mistake stop all statements. For the same reason, a covered period without prices uses the price of its first
instruction. An honest leader never relies on that, except for bookings that were accepted before the upgrade.

Bookings from `/1` fix nothing for the verifiers. Otherwise prices that were legitimately imported after such a booking would
vanish at the upgrade.

Switching the algorithm under an accepted booking reprices it, which is H1 by another route. The leader postpones or refuses
that. Verifiers do not check it, nor a change of parameters: the auditor pins ruleset digests.

The leader decides against its own copy of the ledger, which includes unapplied entries. Against the applied state, an import
could be answered as changed while an instruction just ahead of it in the log had fixed the period. Prices that the leader
carried forward are never a source for later periods, or a booking for tomorrow would bring today's price back after a newer import.

A withdrawal is a new entry type. Journaling the preceding ruleset again at that period would need no verifier change, but
that filler would itself override the next fix, which is H6 again.

## Eligibility

Rating changes were not in the registry digest, and cannot be added for the past. They join it from the first `/2` ruleset,
and the leader restates every battery's rating just before that entry, at 8 bytes a battery. It cannot restate only the changed ones, because
it does not know which they are.

Ineligible energy is a separate figure and not a fourth class, so `batteries.csv` and the three sums keep their meaning.

The check is one more pass over each run of readings, with one load for each. As first written, `/2` as a whole took a period of
324 million readings from 1.06-1.27 s to 1.33-1.55 s to verify (five alternating runs, 8 contended CPUs). The parts were not timed
separately; [verify-speed.md](verify-speed.md) has the later work.

## Evidence

| Check | Result |
|---|---|
| The Python verifier on 40 random journals and both examples under `/2` | All 1,371 bundles reproduced |
| Fuzzing for 150 s, with half of the seeds under `/2` | No finding in 172,937 journals, or in 9,116 inputs to the comparison of both verifiers |
| Real GB acceptances under `gb-balancing/2` | 3,184 of 3,236 published bid volumes, as under `/1` |
| Both verifiers of `e105f15` on the `/2` examples | Exit 1, naming the format |
| Two clusters created by `e105f15` and upgraded, one with three bookings open and a changed rating | All 21 earlier statements byte-identical. One booking was cancelled, two were delivered and paid, and both verifiers agreed on all 69 statements. |

The random journals found one bug before the first commit: the verifier's replay did not note the last period of the `/1`
instructions in its own range, so it omitted cuts that the replicas carried. Both verifiers and the reference model have one author.
