# Restore

## Problem

The first restore read only the archive and replayed it from index 1. Three faults followed from that (A5, A6, B16).
It discarded every entry after the last archived seal, even from healthy journals. An instruction that had been ceased in
that tail ran again and was billed, and an exclusion was undone. And at 14.5 ns a reading, a year of 180,000 batteries
would have taken 23 hours.

## Decisions

These were decided by argument. The rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Which copy to keep | The directory of the best replica. One corrupt frame or a deleted prefix makes it useless, and it ignores the settlers, whose spools hold committed entries of every journal. | Merge entry by entry. The hash chain makes any intact copy as good as another. Signed entries take precedence, then committed ones, then tails in Raft's order. |
| An uncertain tail | Drop it. With fewer than a majority of disks, nothing shows that it was not acknowledged. | Keep it and name it. |
| Starting idle | Let the new leader append a cease. Gateways could be sent the old setpoints first, and the instruction would be billed for the whole outage. Or give the epoch entry that meaning, which the frozen algorithms would ignore. | The restore writes an ordinary cease into the new logs. No verifier changes. |
| The time of the cease | Always the last dispatch entry. An idle journal can be minutes old while batteries deliver, so a lost shard would cost legitimate revenue. | That time only if entries may be lost. Otherwise the last entry of any journal. |
| A seal whose readings are lost | End the dispatch journal before it, which discards acknowledged instructions. Or journal an annulment, which keeps receipts valid but changes the seal rules in both verifiers for a double failure. | Replace it by an empty entry and link the chain again. Indexes stay, because readings name them. Receipts after it no longer match, and the report lists them. |
| Readings of a battery whose enrolment is lost | Keep them. The replay then fails, or pays them to the next battery that gets the index. | Remove them from their batches and count them. |
| Exclusions after the last archived seal | Archive the whole unsealed dispatch journal each second: 86,400 objects a day that are never deleted. | Archive only exclusions and revocations at once. They only restrict, so they need no signature. |
| Who makes archived snapshots | Settlers run the state machines, which costs each of them the memory of all shards. Or replicas upload, which gives 17 more nodes the archive's credentials. | A settler downloads a follower's existing file, and signs its digest. The restore checks that its last entry is on the recovered chain. |
| How often | At each seal. A quiet dispatch journal's snapshot is larger than its period. | After 16 times its size in entries, or 48 seals. |

A snapshot has one settler's signature, not a quorum's, because replicas take theirs at different indexes. Statements do not
depend on it: settlers replay the entries, and check each seal's carried-state digest.

## Measured

On a contended 32-core machine, `restore --dry-run` took 2.4, 2.7 and 2.8 s after `bench --workload stress --scale 1
--batteries-per-connection 500 --instructions-per-minute 20 --duration-s 330 --period-s 20`, which has 180,000 batteries and 20
seals. No log had reached the 32 MiB at which a replica writes its first snapshot, so that is a replay from index 1.
`RestoreTest` shows that both journals start from archived snapshots. Its second restore runs under `gb-balancing/2`.

One cluster with 18,000 batteries, 60 instructions a minute, periods of 2 s and `segment_kib = 128` had its archive copied at four ages. These are the
seconds of `restore --dry-run` from the archive alone, in three alternating runs on 6 shared CPUs. A history of months has not been timed.

| Seals | Archive, MB | With snapshots | With the snapshots removed |
|---:|---:|---|---|
| 79 | 81 | 1.51, 1.60, 1.49 | 1.64, 1.45, 1.54 |
| 154 | 161 | 1.47, 1.45, 1.52 | |
| 304 | 320 | 1.56, 1.82, 1.76 | |
| 604 | 641 | 1.77, 1.99, 1.64 | 2.29, 2.33, 2.45 |

## Wrong guesses

- Keeping each journal whole seemed to be independent of the others. It is not: seals name shards' entries, and readings
  name enrolments. Both directions needed a rule.
- Surviving shards turned out to be evidence too. A reading that names an instruction beyond the recovered dispatch journal
  shows that its disks are old copies, so the journal is then not reported as complete.

## Gaps

At first, a gap in the dispatch journal ended that journal. See [the fix](bugs/restore-ends-dispatch-journal-at-gap.md).

## Accounting for every entry

Testers later found six ways in which a restore exited 0 after a loss. Each had inferred an end or a default where it lacked a fact. These were decided by argument.

| Question | Rejected | Chosen |
|---|---|---|
| A lost part of a large change, or a lost period of a meter correction | Put it in the gap, whose index the cease needs. Or let the ledgers skip late entries, which changes how released entries replay. | The restore repeats it, and everything that follows it, in order. |
| Whether an unreadable entry is a gap or the end | Only a recorded commit index decides. It lags, and spools have none. | Any later entry of a copy that is not of another chain. |
| The archive's last seal | List every manifest: with 50 corrections a seal, about 900 requests for each year. | A binary search, and then one listing after its result. |

`RestoreRandomDamageTest` damages random entries in random copies. In its first 25 seeds it found a mistake in the first fix: a lost part stayed pending, and was repeated again at each later gap, after newer changes.

Damage to the very last entry of the only copy is still not always found. In a replica's log it looks like a torn write, and in a spool no successor confirms the header.
