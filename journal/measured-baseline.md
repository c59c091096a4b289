# The baseline of a region for which none was imported

## The problem

A baseline of 0 W by omission pays for the homes' own use. Most clusters import none, so the leader needs one at the moment of an instruction, without delaying it.

## Where it comes from

| Option | Result |
|---|---|
| Settlement computes it from the readings before the first instruction | The readings are often in an earlier period, so a bundle would need another's. A late reading would change the baseline, and withholding one could pay |
| Refuse the instruction | A feasible instruction must not be refused |
| **The leader journals the gateways' telemetry** | One small entry before a region's first instruction of a period. An auditor must check it |

The leader samples each region once a second while it has had no setpoints for 45 s, the longest dead time that dispatch allows for, and averages 10 samples. It leaves out samples with under 98% of the batteries, as when a fleet connects.
A region that is instructed without a pause keeps its last measurement, which is replicated state. Idle regions' measurements are also journaled once a period, because a new leader can decide an instruction before any gateway has reported.

If no entry gives a second a baseline, as after a restore with gaps, settlement pays nothing for it, and says so.

## A wrong guess

I first journaled an entry for every period that an instruction covers. With half hours that is at most 49. A test with periods of 30 s, 1,000 regions and an instruction of 24 hours needed 2,880 entries of 28 KB, and timed out.
Journaling each instruction's first 50 periods was still too much: 1,344 bookings over periods of 2 s made 60,000 entries. The leader now journals an instruction's first period at acceptance, and each other one once it is at most 50 periods ahead. Settlement takes a measurement after the fixing instruction only if it is the region's first, and precedes the period.

## The audit

A verifier reads the entries of about 25 s around the measurement again. The measurement must lie between the least and the greatest total of its seconds, give or take 5%. Comparing it with their mean was rejected: telemetry is
about 2 s old, so in a small region one kettle at the edge of the span moves the mean by over 10%. Keeping every region's totals for each second was rejected too, because it would slow every verification for a check that most periods repeat.

A mismatch does not fail `verify`, which would block that period's invoice for good. `audit` raises an alarm.

## Leaving the old versions

The older versions pay wrongly, so the leader replaces them. `/1` becomes `/2` at the next boundary, because `/2` keeps the prices of open bookings, and until then only a cease is accepted. The newest version starts after the last accepted
instruction. A desk that always has bookings gets there too: bookings that are accepted afterwards fall under the new ruleset, and do not postpone it. Only a change that names an earlier period is refused.
