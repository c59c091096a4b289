# The cost of restrictions

## The problem

Four requests within the documented limits stopped dispatch in every region:
[many zones](bugs/zone-limit-file-stopped-dispatch.md), [one large zone](bugs/large-zone-limit-stopped-every-leader.md),
[overlapping limits](bugs/overlapping-zone-limits-stalled-replicas.md) and [retained opt-outs](bugs/retained-opt-outs-stalled-the-leader.md).
Each change discarded a region's derived restrictions, and every replica derived them again inside a later entry's apply, by a search of the region's batteries at 66 ns each.
The leader also computed and journaled all of a region's shares in one task.

## The design

| Part | Runs on | Cost |
|---|---|---|
| `ZoneMembers`: the zone of each region offset | Every replica | Constant for each changed battery |
| `RestrictionIndex`: restrictions by zone, battery and region | Every replica | The ids that an entry names |
| `RegionRestrictions`: rows and limits for a span | The leader, on demand | The region's restricted batteries plus its restrictions. The enforcer's time slices count it |
| `SharePlanner` | Copies on the node thread; computes in the background | One job at a time, of about 20,000 batteries or one region |
| `ZoneSharesBatch` | | At most 500 KB, and each waits until the previous is applied |

A late proposal is safe. It raises shares only by what was free when it was made, no other change of that zone can precede it, and the region is verified after it.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Refuse a limit on a large zone | A cluster that already holds one must start, and obey it. Imports that grow a zone would need the check too |
| Compress the shares | It moves the limit, because shares follow each battery's energy |
| Apply each part of a zone at once | It is safe, but batteries of later parts would have 0 W meanwhile, and each part would derive the region again |
| Keep one entry for each zone, paced | 100,000 entries for one file, and a large zone would still not fit |
| Only stop deriving on followers | A new leader's first fleet-wide instruction would search all batteries, which took 133 ms |
| Keep each zone's member arrays current in apply | The first limit of a zone would cost its size on every replica |

## Results

All eleven nodes and the client shared 4 cores, on a host with a load average of 20 to 55. Each figure is from one run.

| Case | Before | Slowest acknowledgement after | The import's answer |
|---|---|---|---|
| 30,000 zones of 180,000 batteries | 30 s of failures | 123 ms | 3.0 s |
| The fifth file of 50,000 opt-outs, in 4 regions | 1 to 3 s | 380 ms | 9.1 s |
| 50,000 overlapping limits of one zone | Over 60 s of failures | Under 500 ms | |
| 30,000 zones of 2,000,000 batteries in 330 regions, with 100 instructions a second for those regions | Not run | 267 ms of 7,329; 32 ms before the import | 9.4 s |
| The same zones in one region, with 10 instructions a second for another | Not run | 679 ms of 699 | 6.4 s |

Only 660 of the 2,000,000 batteries were connected, so these runs lack the load of readings and deliveries.

## What remains

One region's limits and the copy for its shares are each computed in one task. With 2,000,000 batteries in one region, that delayed an instruction beyond 500 ms once.
