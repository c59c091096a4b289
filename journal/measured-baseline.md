# The baseline of a region for which none was imported

## The problem

A baseline of 0 W by omission pays for the homes' own use. Most clusters import none, so the leader needs one at the moment of an instruction, without delaying it.

## Where it comes from

| Option | Result |
|---|---|
| Settlement computes it from the readings before the first instruction | The readings are often in an earlier period, so a bundle would need another's. A late reading would change the baseline, and withholding one could pay |
| Refuse the instruction | A feasible instruction must not be refused |
| **The leader journals the gateways' telemetry** | One small entry before a region's first instruction of a period. An auditor must check it |

The leader samples each region once a second while it has had no setpoints for 45 s, the longest dead time that dispatch allows for, and averages [the last samples](#coarse-meters). It leaves out samples with under 98% of the batteries, as when a fleet connects.
A region that is instructed without a pause keeps its last measurement, which is replicated state. Idle regions' measurements are also journaled once a period, because a new leader can decide an instruction before any gateway has reported.

If no entry gives a second a baseline, as after a restore with gaps, settlement pays nothing for it, and says so.

## Coarse meters

The first version averaged 10 samples. A meter shows its energy to within one step, so the error of a mean over `T` seconds is about `0.4 x step x sqrt(n) / T` for `n` batteries.
The table is from `MeasuredBaselineTest`, with six homes of 400 W whose meters step together, which is the worst case.

| Window | Meters of 1 Wh | Meters of 10 Wh |
|---|---|---|
| 10 s | 2,160 W for 2,400 W; 35% too high was seen on a cluster | 0 W |
| **`2000 / sqrt(n)` seconds, from 10 to 300** | Within 1% | Within 20%, which is one step in 300 s |

Five minutes for every region was rejected, because a verifier reads the window twice: a sixth of a period. Choosing the window by the samples' variance was rejected too: ten samples of 0 W from coarse meters look exact.
A pause of 50 s between instructions gives only five samples, so it replaces a longer measurement only once that is half an hour old.

## Two limits

**A window can lose one step of each meter.** Take a battery with a meter of 10 Wh that is instructed to export 3 kW for the last 5 s of a window, and does so from an empty register. Take another whose register holds 15 kJ,
and which idles in those 5 s. Both then follow the instruction. Their readings are equal in every second, so a rule that pays the first window of one pays the other for nothing. Letting a window's surplus cover its neighbour's
shortfall would do that for every fleet, by 600 W a home. The loss is at most 10 Wh a battery and window, and over many batteries the registers' contents cancel.

**A region that was never idle has no observable baseline.** A battery that follows a setpoint gives the same readings whatever its home uses. So two regions with different loads have equal journals, and any value is wrong for one.
Refusing the instruction or paying nothing would punish a desk for an upgrade during continuous dispatch. The leader journals the released output as late as it can, so a booking gets a true measurement if there is a pause before it,
and `audit` raises its alarm otherwise.

## A wrong guess

I first journaled an entry for every period that an instruction covers. With half hours that is at most 49. A test with periods of 30 s, 1,000 regions and an instruction of 24 hours needed 2,880 entries of 28 KB, and timed out.
Journaling each instruction's first 50 periods was still too much: 1,344 bookings over periods of 2 s made 60,000 entries. The leader now journals an instruction's first period at acceptance, and each other one once it is at most 50 periods ahead. Settlement takes a measurement after the fixing instruction only if it is the region's first, and precedes the period.

## The audit

A verifier reads the entries of the measurement and 14 s around it again. The measurement must lie between the least and the greatest total of its seconds, give or take 5%. Comparing it with their mean was rejected: telemetry is
about 2 s old, so in a small region one kettle at the edge of the span moves the mean by over 10%. Keeping every region's totals for each second was rejected too, because it would slow every verification for a check that most periods repeat.

A mismatch does not fail `verify`, which would block that period's invoice for good. `audit` raises an alarm.

## Leaving the old versions

The older versions pay wrongly, so the leader replaces them. `/1` becomes `/2` at the next boundary, because `/2` keeps the prices of open bookings, and until then only a cease is accepted. The newest version starts after the last accepted
instruction. A desk that always has bookings gets there too: bookings that are accepted afterwards fall under the new ruleset, and do not postpone it. Only a change that names an earlier period is refused.
