# The reading batch format

## Problem

Readings are nearly all of the stored bytes and of the verifier's work: 324 million in a period. The format
should be no larger than Parquet with zstd (about 2.5 bytes a reading), decode in a few nanoseconds a
reading, and be decodable by a short Python program. Parquet can sort a whole period by battery first. A
journal entry cannot: it holds what arrived in a fraction of a second, and it is written once.

## Design

An entry's readings are sorted by instruction, battery and second. The instruction becomes a group header,
battery indexes become small gaps, and energies under one instruction are close together. Each column is
packed in blocks of 128 against the block's minimum. A block may move its high bits to a unary stream, which
makes it a Rice code; gaps between batteries are geometrically distributed, which is the case Rice codes fit.

No value is predicted from an earlier entry. The previous second's energy would be a good predictor for an
idle battery, but entries could then not be decoded alone, in parallel, or without the payloads of other
periods.

## Measurements

Synthetic input: one of two shards of 180,000 batteries in 40 regions, four ratings, a new instruction for
every region each second, Gaussian noise of 20 J, and a fixed random reporting phase for each battery. Sizes
include the 112-byte entry header. Each row changes one thing from the first.

| Variant | Bytes a reading |
|---|---:|
| **Chosen:** 400 ms batches, indexes contiguous by region and shard, unary part allowed | 1.84 |
| 50 ms batches | 2.76 |
| 200 ms batches | 2.06 |
| 1,000 ms batches, aligned to the second | 1.40 |
| Shard = index modulo 2 | 1.95 |
| Shard = index modulo 2, and regions scattered over the indexes | 2.49 |
| No unary part | 2.11 |

On a shared machine (thread CPU time, best of five, noisy) the chosen variant sorts and encodes in 23 ns a
reading and decodes in 6.0 ns. Without the unary part it decodes in 4.7 ns, but SHA-256 at 1 GB/s takes back
0.3 ns of that, and every copy is 15% larger.

The batch delay matters most, because a longer batch holds a larger share of the batteries. One second would
save another 24%, but a gateway may also hold an acknowledgement for a second to share a packet, and the sum
must stay under 2 s.

Scattered indexes cost 5.2 bits a reading. Only 0.9 of that comes from the shard assignment, and the rest
from regions that are not contiguous.

## Getting under Parquet

The full synthetic period took 1.96 bytes a reading, and Parquet with zstd, sorted by second, 1.82. Counting the
bits of each column showed two losses:

- A group's first battery delta is an absolute index, so it widened its whole block of small gaps. A jump to
  another region, or to the next battery of a backlog, did the same. **Patches** store such values apart.
- Energies cluster around the few setpoints that a region's ratings and charge levels give, but each paid for the
  whole range. **Bands** remove the gaps between the clusters, for one table look-up a value.

Bytes a reading. The synthetic column is 120 s of `SyntheticFleet`, with headers. The others re-encode the
payloads of one `reconnect-storm` run at scale 0.2, without headers.

| Variant | Synthetic | A period with dispatch | A period of backlog |
|---|---:|---:|---:|
| Before | 1.967 | 2.06 | 2.33 |
| One patch a block | 1.841 | 1.94 | 2.16 |
| Up to 16 patches a block | 1.841 | 1.59 | 1.49 |
| Bands in ascending order | 1.820 | 2.04 | 1.90 |
| Bands by frequency | 1.821 | 2.04 | 1.95 |
| Bands by first use | 1.826 | 2.04 | 1.82 |
| **Chosen:** up to 24 patches, and bands by first use | 1.701 | 1.56 | 0.97 |
| Only longer batches: 500, 750, 1,000 ms | 1.841, 1.822, 1.545 | | |

The full period (`replay-day DIR --periods 1`) now takes 1.70 bytes a reading.

Longer batches were rejected. A PUBACK shares a setpoint's packet only if that setpoint comes after the commit, so a
later commit costs gateway writes. Encoding every band width instead of estimating the best gained 0.004 to 0.009
bytes, and another rounding of the Rice parameter gained nothing.

| Nanoseconds a reading, alternating in one process on a shared machine | Before | After |
|---|---|---|
| Decoding, with the format change alone | 3.56, 3.71, 3.73, 3.53 | 3.60, 4.06, 3.79, 3.68 |
| Decoding, also with a plain prefix sum for groups that repeat no battery | 4.39, 3.82, 4.11, 4.63 | 4.03, 3.55, 3.91, 4.25 |
| The same with SHA-256 | 5.71, 5.02, 5.54, 5.94 | 5.21, 4.58, 4.91, 5.39 |
| Sorting and encoding | 26, 26 | 46, 50 |

The slower encoder costs 0.004 cores at 180,000 readings a second.

**Wrong guess:** that energies were the only waste. Bands alone just tie with Parquet, and gain 1% on live readings.
