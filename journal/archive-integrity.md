# Keeping published bytes

## Problem

Six faults had two roots. A seal was one unit with all its corrections, so one correction that lacked an input or space
stopped every later period (E12). And a file was trusted on old evidence: a manifest that was absent a moment ago (A10), a
manifest adopted without its files (A17), a digest checked a minute ago (A18), an upload that was once read back (E13), and
the age of a file as proof that nothing needs it (B3).

## Decisions

These were decided by argument. The rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| A correction that cannot finish | Leave its seal open and go on. The seal is never archived, so no disk is ever freed. Or let the manifest list the corrections that were deferred, on which settlers would disagree. | Every correction has its own manifest, and the seal's lists only the periods, which follow from the journal. Corrections read only archived files, so replicas need not wait for them. |
| Running corrections | Between seals on the replay thread. A fetch from an unreachable archive then blocks it for 30 s. | A second thread, at the cost of a second decoded registry. |
| Manifests that differ in their signers | Wait for all three signatures, which one stopped settler prevents. | A conditional create. The others adopt the winner's bytes, so a later repair restores exactly those. |
| Checking what is served | SHA-256 of the file for each chunk of 512 KiB, which is quadratic. Or the modification time, which bit rot leaves unchanged. | The SHA-256 pass also records a CRC-32C for each 64 KiB, and each read checks its blocks. |
| A file that exists nowhere | A fallback in each reader. | The cache's last source computes the file again, and the manifest's digest decides. Exports, corrections, archiving and repair share it. It runs only when the archive answers that it lacks the file, so an outage starts no long replay. |
| Archiving past a lost file | Wait, as before. That stopped archiving for good and filled the replicas' disks. | Go on with an alarm. A range counts as lost only once the replicas have deleted it, so waiting protects nothing. |
| What to keep locally | Every registry file, by name. Merged ones are superseded copies, and it misses a relative: a baseline imported days ahead is in an evicted seal when its period closes. | Ask the replay's own indexes: the schedule, the early ranges of the carried state, and the retained bundles. |
| Finding damage | Read everything each day: 14 TB for each year of history. | 4 MiB/s for each settler from random starting points, half of it for the seals that can still be repaired from a settler. |

## Measured

One run on a contended machine, with 10,003 batteries, periods of 2 s, and each settler on a file system of 12 MiB: one battery's
backlog corrected 100 periods. Corrections waited for space, and all were published 9.7 s after the upload. The last 48
revisions 0 on one settler, which span that time, took at most 101 ms from their seals.

## Wrong guesses

The first test of publication without the archive also passed on the old code. It restarted the settlers to hasten eviction, and
a start reads the registry, which protects its file for a minute.

While the archive is unreachable, an empty settler asks its peers how far it reaches, and copies everything later. That passed
for the first two replacements in `ArchiveFaultTest`, and the third never became ready: the first two had used the answer
without keeping it. They now store it.

## Still open

A `totals.state` that version 0.1.0 wrote cannot be computed again byte for byte, so a lost one is rebuilt in memory for each
correction. For the other files of that age, see `bugs/version-1-files-not-recomputed.md`.
