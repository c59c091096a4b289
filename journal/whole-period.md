# One whole period of 2,000,000 batteries

The targets are 10 s from seal to statement, and 60 s for `export` and `verify` together on 8 cores. **The first was missed
on 4 shared cores, with 13.2 s. The second was met over loopback, with 48 to 51 s.** Nothing overflowed or timed out.

## Method

No cluster ran this period. `rubicell-verifier/live-period DIR 2000000` generates the journals of one 1,800 s stress period
with 23 shards and 3.6 billion readings, and replays them as they are generated. The bundle takes 9.0 GB. Its largest file,
the dispatch payloads, takes 2.67 GB.

For the export, `BundleServer` in `rubicell-benchmarks` replaced the only settler of a local cluster. It serves the bundle
through the settler's file cache and query server. The api node and `rubicell export` were the real ones, with TLS.

All processes of a run shared 4 cores, or 8 where stated, of a machine whose 32 cores had a load of 30 to 120. The files were in the page cache.

## Results

| Step | Wall time | CPU time |
|---|---|---|
| Replay before the seal (one run, lowest priority) | 92 s in all, at most 2.8 s at once | |
| From the seal to the stored statement (the same run) | 13.2 s | |
| `export` with a profiler, load about 30 | 42 s | client 56 s, api node 37 s, server 31 s |
| `export` with one copy of each response removed, load about 120 | 60 s | client 51 s, api node 42 s, server 34 s |
| `verify`, two runs | 26.7 and 29.4 s | 94 and 92 s, with 4.4 GB resident |
| `export` on 8 cores, two runs | 35.5 and 31.8 s | client 57 and 55 s, api node 88 and 63 s, server 32 and 15 s |
| `verify` on 8 cores, one run | 15.8 s | 95 s |

The removal of the copy showed no clear gain, and was not kept.

The 13.2 s exclude the settler's SHA-256 of every range file, signing and the commit of the digest. The upload to the archive
was not measured.

## Where the time goes

- After the seal, `WindowSums.assessSlot` takes about 4 s on all cores. Saving the totals for later corrections takes about
  4 s on one core, and publication waits for it. It could run by groups of slots, or after the publication.
- `export` reads four files at once, but each with one request at a time. The dispatch payloads are 29% of the bundle, so they
  probably finish last. Read-ahead within a file is the next step. Only one thread decrypts.
