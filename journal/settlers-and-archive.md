# Publication, the archive and restore

## Problem

Three settlers must agree before anything is published. Any of them may return with an empty disk after
the replicas have deleted the entries it lacks, and the archive may be down. At the target of 2.5 bytes a
reading, a year is about 14 TB, so neither keeping everything locally nor replaying from the start works.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Collecting signatures | Buffer each peer's signatures until the local replay arrives. Memory then grows with the peer's lead, and a restart loses them. | A settler ignores offers that it has not reached, and asks when it gets there. Peers answer from their manifests. |
| What is compared | Only the signed bytes. A settler with damaged saved state would then archive it over a good copy. | The signed bytes and an unsigned digest of the files. The cost: a release that changes a state file's format cannot form a quorum with an older one. |
| Durability | A record for each statement. | One manifest for each seal, written after its files are synced and its digests journaled. Anything later is recomputed. A crash, an empty disk, deleted entries and a restore all use that one path. |
| Publishing and archiving | Archive first, so that a restore can never reissue a statement. An archive outage would stop all statements. | Independent threads. `restore` reports the last seal that it recovered. |
| Range files | Spool entries in arrival order and copy them at the seal: up to 800 MB inside the 5 s target. | Spool by journal and period, rename at the seal, and copy only the bytes after the cut. |
| Listing statements | Ask one settler. A lagging one answers that a published revision does not exist. | Content from any settler; listings and absences from a majority. |
| Finding the last seal | List the bucket. | Exponential search on consecutive manifest names, the same code for directories and buckets. |

These were decided by argument. The rejected options were not built or timed.

## Measured

From the seal's journal time to the publication of revision 0, for 13 consecutive seals of `bench --workload
stress --scale 0.01 --period-s 10` on a busy 32-core virtual machine: 993, 552, 429, 304, 173, 537, 134,
294, 97, 119, 122, 113 and 127 ms. At 18,000 readings a period this is fixed overhead and JIT warm-up. It
says nothing about a full period.

## Wrong guesses

- The first draft of the divergence test expected the two correct settlers as a statement's signers, and
  failed. The settler with a false Merkle frontier computed the right statement and validly signed it; only
  its checkpoint differed. The logs showed the statement staying invisible until the correct pair had signed
  the checkpoint. The test now asserts the checkpoint's signers. An independent review found that assertion as
  strict about who may sign, and the old one wrong: it forbade a valid signature on correct bytes. But nothing
  examined the statement any more, so the test now also exports that bundle and verifies it with both verifiers.
- A restore seemed to lose nothing about archived statements. It loses their journaled digests, which follow
  the last archived seal. Settlers of a later epoch append them again, and `RestoreTest` checks it.

## Replaying before the seal

A full live period took 11.7 s from seal to statement with three settlers on 8 cores, against a target of 5 s. Each did
the whole replay after the seal, mostly in cold code.

The obstacle to summing readings on arrival is that a later instruction can end an earlier one and so change a
reading's class. But no instruction starts before its entry's time. Once the dispatch replay has passed a second and its
attribution grace, that second is final. Every 15 s the settler rebuilds the schedules, moves its totals over and adds
the readings that became final. It reads them back from its spool and checks their hashes. At the seal it compares every
header that it used with the chain-checked sealed ones, and discards the totals unless they are a prefix. So it still
signs only its own replay. A period without any dispatch entry gets no early work.

Three processes with the settlers' store and replay on 8 cores, fed a synthetic full period in time order, and given
the seal at the same moment. Signing and the network are not included.

| | Replay, s | Hashing the files, s | CPU of each after the seal, s |
|---|---|---|---|
| All after the seal (one run) | 6.2 to 6.4 | 0.4 | 16 |
| With the early replay (two runs) | 1.2 to 1.6 | 0.3 to 0.4 | 4.0 to 4.7 |

The early work takes 7 s of one thread over the 1,800 s, in steps under 100 ms after the first. The files are still
hashed after the seal, because that is how settlers notice a damaged disk. On a cluster with 180,000 batteries behind
hubs and 100 s periods, all on 8 cores, `seal_to_statement_ms.max` was 719.

Archiving follows publication, but shares the disk. A script wrote 300 MB beside a loop of 10 KiB synced writes, twice
each way. With one sync at the end the loop's worst write took 107 and 96 ms; with a sync every 2 MiB, 35 and 24 ms,
and the copy took 1.7 s against 0.2 to 1.5. Archive copies now sync every 2 MiB.

## Backdated periods and many corrections

Some runs with 10 s periods reported 5 to 9 s from seal to statement. The trace is each seal's journal time, the times of its files
and the publication log, in `reconnect-storm --period-s 10` with all processes on 8 cores. Every delay over 5 s belonged
to the first four seals: a cluster that is backdated by 20 minutes closes 121 periods while its JVMs start. Later seals
took at most 3.1 s, because a new seal waits for only one correction.

| Cause | Evidence | Change |
|---|---|---|
| Completing a seal synced each file and all its parent directories, on the replay thread | Seal 3 was opened 3.6 s after the last statement of seal 2 | Another thread syncs, and each directory once |
| The settler had the lowest priority beside 17 starting JVMs | The replay thread ran for 0.7 s and was runnable for 9.6 s (`schedstat`) | It has the gateways' priority for its first 30 s |
| Each revision started up to ten threads | | Under 10,000 rows it starts none |
| A revision of 180,000 batteries wrote 4.3 MB of totals, and built its CSV as a string | 122 corrections took 32 s | Totals are varints, and the CSV is written as bytes |

| Version | Last of the 121 start-up statements, s | Later revisions 0, at most, s |
|---|---|---|
| Before; 180,000 batteries behind hubs | 18.7 | 3.1 |
| First and last change | 7.3 | 2.5 |
| Also the third, but settlers now at nice 19 instead of 10; 36,000 batteries | 14.1 | 10.0 for the fourth seal, then 2.0 |
| All four; two runs that were stopped after six seals | 5.3, 4.9 | 0.6, 3.0 |

**The start-up burst is still at the target of 5 s on 8 cores.** It needs 0.6 s of the replay thread, which waits 3.4 to
4.2 s for a CPU. The default priority would shorten that, but a settler that restarts at peak would then take CPUs from
gateways, so it was not tried.

With the first and last change, a seal's 123 corrections took about 11 s instead of 17 to 32, and the first seal's took
24 s. In a profile of that phase, formatting the CSV is a quarter of the settler's time, at 180,000 rows in id order,
and hashing a tenth. The format requires one CSV for each revision, so 650 corrections still write 4 GB on each settler.
