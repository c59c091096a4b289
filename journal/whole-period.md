# One whole period of 2,000,000 batteries

The targets are 10 s from seal to statement, and 60 s for `export` and `verify` together on 8 cores. A period has 3.6 billion readings and a bundle of 9 GB. Its largest file, the dispatch payloads, has 2.7 GB.

## Method

`rubicell-system-tests/whole-period` writes a synthetic stress period, with snapshots, to the disks of three dispatch replicas and four shards of three. It then starts them with one settler and one api node, at the period's end.
The leader seals the period, and everything after that is the product's own path, with TLS over loopback. No gateway uploaded these readings, and one settler needs no peer's signature. `rubicell-verifier/live-period` does only the settler's replay, in one process.

Every figure is one run, on a 32-core machine with a load average of 20 to 110.

## Results

Both runs of the cluster put all 17 nodes and the commands on 4 cores, which other work also used. Both bundles verified. The disk was under the settler's reserve, so the evictor and the scrubber each read the archive during the export.

| Step | Before the changes below: sorted fleet, directory | After them: shuffled fleet, S3 (SeaweedFS on the same cores) |
|---|---|---|
| Seal to published statement | 12.0 s | 21.9 s, because the seal arrived while the settler was still catching up with the period |
| Archive | 83 s | 155 s |
| `export` | 89 s. CPU s: client 62, api node 98, settler 85 | 72 s. CPU s: client 48, api node 50, settler 84 |
| `verify` | 40 s, 113 CPU s | 66 s, 190 CPU s |

In `live-period`, where the settler keeps up, the shuffled fleet took **5.7 s** from the seal to the stored statement on 4 cores, in memory and without signing. The replay before the seal took 153 s of one core.

**The target of 60 s was missed on these 4 cores.** In the export, the api node's two threads each spend 1.3 s on a gigabyte, so one api node cannot serve the bundle in under 12 s.

## The limit

| Step | Least work | Least time on 8 cores |
|---|---|---|
| Seal to statement | The last 45 s of readings, 90 million, and 130 MB of output to encode and hash | About 0.5 s |
| Archive | Write 9 GB, and read it back. SHA-256 runs at 1.05 GB/s on a core here. | The disk's |
| `export` | 9 GB through two TLS links and SHA-256, about 25 CPU s | 3 s, or 7 s at 10 Gbit/s |
| `verify` | SHA-256 (9 s), decoding (8 ns a reading), and 60 bytes of memory traffic for each reading's sums (6 ns) | 8 s |

## A sorted fleet hid the real cost

Every earlier measurement enrolled its fleet in order of region. A real fleet, and the benchmark's, is in no such order. The sums had fast loops for a run of readings with one region, and a fleet-wide instruction, or none, made each
run one reading long. A cluster of 2,000,000 with 60 s periods showed it, by taking 3.5 to 7 s for a thirtieth of the readings. `SyntheticFleet` now has both layouts.

These are the nanoseconds that the sums take for a reading in `verify`, from a CPU profile of 240 million readings:

| Design | Sorted, 40 regions | Shuffled, 330 regions |
|---|---:|---:|
| Runs of one region | 9.6 | 146 |
| Blocks of 256 readings in any regions, with one loop for each array | 29 | 41 |
| **The same without calls in the loops, and one pass for a block of one region** | 12 | 28 to 33 |
| The same, with each batch divided into tiles of 6,000 to 24,000 readings that fit the cache | | 28 to 32 |

The calls cost so much because the verifier's compiler options inline little. The tiles gained nothing, and were not kept. Probably a batch reads each cache line of its shard about once anyway: it has 40% of the shard's batteries.
Getting nearer to the limit would need several batches for each pass over the arrays, or narrower arrays. That was not built.

`verify` of the whole shuffled period on 4 cores fell from 137 s (539 CPU s) to 36 s (134 CPU s).

## The other changes

| Change | Why |
|---|---|
| The spool hashes payloads as they arrive, and keeps the hasher's state every 4 MiB | SHA-256 of the range files was 10.7 of the 20 CPU s that the profile showed after the seal. The cut is not known before the seal, so one running hash would not do. |
| Corrections wait for their seal's revision 0 | In that cluster, three settlers shared 8 cores. Revision 0 took 14 and 19 s, and a correction was published 5 to 6 s before it. The gain was not measured. |
| A backlog of over two minutes is summed on all replay threads | One thread needs 150 s for a period, and a seal would have waited for it after a restart. |
| `export` starts with the largest file, has three ranges of each in flight, and uses three connections | The JDK's client decrypts a connection on one thread, and each file had one request at a time. |
| The api node and the settler pass a chunk's array on without copies | Garbage collection was 30% of the api node's profile. |

A wrong guess: an earlier profile blamed `WindowSums.assessSlot` and the saving of the totals, with 4 s each. They take 0.4 CPU s or less. That machine was overloaded.

## With all changes

One run of `whole-period` had a shuffled fleet, one settler and an archive directory, on 16 shared CPUs. From the seal to the published statement took 5.9 s, and archiving 120 s.
On 8 of those CPUs, `export` took 42.6 s, with 48 CPU s in the client, 57 in the api node and 76 in the settler. `verify` took 42.8 s and 205 CPU s. Together they miss the target of 60 s.

## On an idle machine

At `19f9d706`, the servers had 24 CPUs and the commands the other 8. The statement followed the seal after 9.2 s, and archiving took 80 s. `verify` took 23 to 26 s in six runs.
The first two exports took 40 and 45 s, and the next two 24 and 25 s. In the first, the settler used 77 CPU s, where serving takes about 12. The scrubber read a whole seal at once, and only then paused for its rate.
It now pauses between files. The disk was also near the settler's reserve, so the evictor checked the archive meanwhile.

## Left as it is

- `ReproducedFiles` computes one correction at a time, on all replay threads, in 1.2 s. An export asks for one bundle at a time.
- `export` and `verify` do not overlap.
- Three settlers upload the same files in the same order, so the archive can receive each three times.
