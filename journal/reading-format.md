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
