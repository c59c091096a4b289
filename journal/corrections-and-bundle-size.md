# Corrections that cost what changed, and bundles that do not grow with age

## Problem

Every revision stored its whole statement, CSV and reading totals. A bundle had a file for every seal with an enrolment
(E14), and for every seal between a period and its correction. The totals of a period with scattered gaps could exceed
the 512 MiB that the settler reads (B14).

All timings here are from 8 pinned CPUs of a machine that other jobs kept busy. Sizes come from
`rubicell-vectors/correction-cost`, which uses the settler's classes without a cluster, and exclude the manifest.

## What to store for a correction

The case is all readings of 200 random batteries of 180,000, in a stress period. The first plan was a new statement format
with only the changed rows and lines. But a battery follows a new instruction about every second, so those 200 change 52,760
of the 98,448 lines.

| Option | Bytes | Outcome |
|---|---:|---|
| Whole files, as in e105f15 | 25,032,583 | |
| Changed lines as JSON | 7,734,733 for the lines alone | Rejected |
| Changed `delivered_j` as varint differences | 121,723, without their positions or the sums by second | Rejected: over the 100 KB target |
| **Changed rows and an index; recompute the rest** | 16,968 | Chosen |

The middle rows were computed from the two statements, and not built. Of the last, the rows are 9,124 bytes, the region
totals for invoices 3,944 and the index 3,900. The late readings are stored anyway, and they are the smallest description of
the changed lines.

So the signed format needed no change. Statement digests equal those of e105f15, and readers of `statement.json` and
`batteries.csv` see no difference. The costs: the first request for a correction takes 0.2 s, or 1.2 s at 2,000,000
batteries, and the archive alone no longer shows a correction's statement without a replay. Settling a correction still hashes the
whole CSV, so its time follows the fleet: 376 against 525 ms for the seal, one run each.

The index links to the previous revision and does not repeat its ranges, which would reach about 100 KB after 48
corrections of 24 journals. It holds the payload lengths, so earlier late readings are added again without their seals'
headers. A correction is stored whole once the late readings since the last whole one are as large as its statement and CSV.
That bounds the replay, and needs no constant.

An export still writes both files for every revision, because that is documented. `--skip-intermediate` avoids it.

## Saved totals

The packed column took as much as the plain masks once gaps were scattered. Masks are now stored as the distances between
bit changes, or plain if that is smaller. Deflate was rejected because settlers must agree on the bytes under any zlib. State
files are read without the verifier's limit, and `.entries` files are streamed.

| 2,000,000 batteries, then one late reading | e105f15 | Now |
|---|---:|---:|
| `totals.state` with 0.5% missing | 445,836,499 | 60,704,157 |
| Its correction, before region totals (4 KB) were added | 551,896,571 | 4,450 |
| Time for that seal | 4.3 s | 1.4 s |

This generator did not reproduce the 576 MB file: with 2% missing, e105f15 wrote 464 MB and could read it. A test reads a
state file of 576 MB instead.

A lost `totals.state` is computed again from the journals.

## Files in a bundle

| Option for the registry | Outcome |
|---|---|
| A snapshot of the fleet under a digest of its state | Not built. The leader would maintain a Merkle tree, and verifiers could no longer check when a change was journaled. |
| One cumulative file for each seal with a change | 7.5 MB for each enrolment |
| **Merge a file into the new one unless it is 16 times as large as all later ones** | Chosen: at most seven files |

I expected the released verifiers to accept any merge, since an entry's index decides and not its file. The Python one requires
`seals/1/registry.entries`, so the first file is never merged.

Seals needed the one change of format, `chain.entries`. Every 32nd seal extends a chain of up to 2,048, which stores 32 seal
entries for each seal. The 28 months of corrections then need about 21 chain files and at most 31 single seals. A correction
within 32 seals has no chain file, and the released verifiers still accept it under `/1`.

| An enrolment in each of 2,645 periods | e105f15 | Now |
|---|---:|---:|
| Files in the newest bundle | 2,657 | 16 |
| Files in a correction of the first period | 5,301 | 39 |
| Registry and chain bytes stored for each seal | 212 | 13,648 |

The bundle's bytes are unchanged: 666 KB and 1.5 MB. A request for one file no longer lists the bundle. Published bundles keep
their files. On a cluster that e105f15 had written, a period's second correction after the upgrade had 2 registry files, against 17
in its first, and both verifiers passed all 97 bundles.

## Verification time

The verifier continues from the previous revision when the next bundle has the same seal and identical input files. Hard
links make that comparison free. Grouping bundles by period first was the alternative, but cannot serve bundles that arrive one by
one. It also no longer encodes and decodes the totals between revisions, which is the gain of the second row.

| Alternating runs on the same `/1` bundles | e105f15, s | Now, s |
|---|---|---|
| Revision 0: least, median and greatest of 15 | 1.05, 1.17, 1.41 | 1.11, 1.19, 1.36 |
| Revision 8 alone | 3.49, 4.48, 3.81 | 2.96, 3.39, 3.02 |
| All nine revisions | 17.95, 15.72, 15.97 | 3.03, 3.06, 3.35 |

The same load under `/2` takes 1.34, 1.43, 1.53 s, which misses the aim of no regression. Timestamps gave 50 to 110 ms to the
serial tracking of spans, 35 ms to schedules and 60 to 90 ms to the rating check of each reading. Four changes together left the
ratio to e105f15 where it was, 1.22 against 1.23: compiling the rating check with C2, building its table beside the schedules,
counting digits without divisions, and ending with `halt`, which was removed again.
