# Carried state and bundles

## Problem

A period depends on dispatch entries from long before it: the fleet, the ruleset, and instructions that are
still running. A verifier cannot replay years to find them, so each seal holds a digest of that state. The
dispatch leader computes the digest on the thread that acknowledges instructions, with a budget of 25 ms at p99.

## The digest

Only the chosen option was built. The other costs are estimates at 1 GB/s of SHA-256.

| Option | Cost on the dispatch thread | Outcome |
|---|---|---|
| Serialize fleet and instructions at each seal | The fleet is 7.5 MB at 180,000 batteries, so over 80 ms at 2,000,000 | Rejected |
| Hash-chain the fleet, and keep a timeline of the instructions in force | Small | Wrong: `gb-balancing/1` pays gross offers and bids, so a replaced instruction counts until its own end. |
| Hash-chain the fleet, and serialize all unexpired instructions | 2.4 MB a seal under stress, growing with durations | Rejected |
| **One hash chain for each expiry period** | One hash of about 120 bytes an instruction; a few digests in snapshots | Chosen |

Expiry has a trap. A short instruction replaces a long one and then expires first, after which the long one would
seem to resume. Keeping each instruction as long as those it replaced would let one day-long instruction retain
a whole day. A marker of the newest expired instruction in each region is enough for `pay-as-instructed/1`, but
loses the order that gross volumes need. Each carried instruction therefore names its predecessor in each
region, and a gap in those links stands for an expired one.

Market entries are not carried. They have a header period, so seals list them and they replay like readings.

The first plan froze a period's fleet at its closing seal. A backdated enrolment breaks that: its readings arrive
for periods that closed before the battery was known. A revision uses the fleet at its own seal, and every other
change must be for a future period, which keeps saved totals valid.

## Bundles

| Option | Outcome |
|---|---|
| One file of whole entries for each seal and journal | A correction of a few readings would carry a whole other period (630 MB), or export would have to filter. |
| **Headers in one file, payloads in one file for each period** | Chosen. Store, archive and bundle have the same files, so export is a resumable copy. |

Headers are checked backward from the sealed hash. Going forward, a flipped bit shows only at the next entry, and
the message could not say which of the two was altered.

Which revisions exist is a function of the seals and not a settler's choice, so a withheld one can be detected
from any later bundle.

## Evidence

| Check | Result |
|---|---|
| A literal reference model over the whole history, against the incremental and the full replay | No difference in 100 seeds of 10 seals |
| Real GB acceptances of 1 and 2 January 2022, through journals, bundles and the verifier | 3,184 of 3,236 published bid volumes to 1 kWh |
| One flipped bit in each byte of a correction's replayed files | All rejected |

The reference model has the same author as the code, so it checks the shortcuts and not the reading of the rules.

## Bounding the state

A state file is read whole, up to 512 MiB. At 6,000 instructions a minute that each last a day, it would have reached
that in about twelve hours, and settlement would have stopped while dispatch went on accepting.

| Option | Outcome |
|---|---|
| Drop an instruction once it is replaced | Changes money under `gb-balancing/1`, and any later period may get that ruleset. It bounds nothing either: with ascending future starts, every instruction is in force at some time. |
| One limit at admission | An operator who reached it could not even cease, for up to a day. |
| **Two limits: a lower one for instructions that end over 1,800 s ahead** | Chosen. Short instructions leave the state within about an hour, so the reserve carries them at the design rate indefinitely. |

The count is in the replicas' snapshots and not in the sealed digest, so the verifiers do not depend on the limits.
