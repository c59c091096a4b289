# Rebalancing shards

## Problem

A battery kept the shard of its enrolment. A cluster that began with one shard could add three, but its fleet stayed on the first.
A shard drops duplicates for 854 days, with 2.7 GB of intervals for 180,000 batteries, and both verifiers rejected a reading in any other shard.

## Options

Only the last was built. The others were ruled out on paper.

| Option | For | Against |
|---|---|---|
| Move each battery's intervals to its new shard | A battery has one shard for all its readings. | A transfer of gigabytes between two journals, with a freeze of those batteries and recovery for a failure of either side. The interval files are immutable and mix batteries. |
| Route by battery and period, and have verifiers enforce that | No state moves, and no reading is in two shards. | A reading may be 15 hours early, so a rebalance could take effect only 15 hours after its entry. A gateway that is cut off from dispatch would have to stop metering at each boundary. One misrouted reading would stop settlement for good, and a restore that loses the entry would misroute all of them. |
| The same, with a fence in each old shard | It could take effect within a period. | Two phases across journals, a hand-over of early readings, a new refusal for gateways, and no rebalance while a shard is down. The restore problem stays. |
| Route by arrival time, and leave duplicates to settlement | The gateway needs only the newest map. | Each resend across the boundary is journaled twice, and each later one causes a correction. A different value could displace the first. |
| **Route by battery and period, and let settlement accept any shard** | One entry, no transfer and no new failure state. Routing decides only where a duplicate is dropped, never whether. | Verifiers lose one check, and two shards' copies need an order. |

Settlement already had a bit for each battery and second, because a shard can lose an interval file. So counting once needed no new mechanism.
The shard check stays until a cluster's first rebalance, which keeps every released bundle's verdict, including the rejections.

## What the design needed

- **Ranges, not a table.** As no state moves, a move costs nothing, so each rebalance cuts the battery indexes into one range for each shard.
  The entry has 4 bytes a shard whatever the fleet's size, and consecutive indexes keep [batches small](reading-format.md). Retired batteries have no weight.
- **An order across shards.** It is seal, journal, index. Commit order is not defined between journals, and their clocks differ.
  Early batches are ordered by journal and index alone, because saved totals do not keep their seals.
- **The settlers' head start broke that order.** They sum each shard in turn every 15 s before the seal. With different values in two shards,
  a settler could have signed other bytes than a verifier computes. A rebalanced period with a duplicate is therefore summed again after its seal.
- **Credit follows the backlog.** A battery's backlog from before the boundary loads its former shard, so its credit comes from the shard of its last backlog message.
- **A restore can lose the entry and keep the readings.** It then journals the shard additions and a rebalance again. The ranges are a function of the fleet, so they are normally the same.

## Evidence

- `RebalanceSystemTest` takes a fleet from one shard to four under load, kills a gateway and two leaders after the boundary, and checks every client's history.
- In 300 simulation seeds, 214 rebalances put 2,551 readings into another shard than their enrolment's, and only 3 into two shards. The `rebalanced-` vectors, which both verifiers replay, are dense in such copies.
- A real cluster of 360 batteries was restored from dispatch disks and an archive that preceded two shard additions and the rebalance. Each period counted as many readings as before, 10,980 in all, and both verifiers passed.
  That trial showed that the report called the dispatch journal complete, although the readings proved otherwise. It no longer does.

## What is given up

A battery that sends two different values for one second is normally settled on the first that was committed. If one of them went through a gateway that
had missed the rebalance, the lower shard's wins within one seal, [up to `pay-as-instructed/4` and `gb-balancing/3`](bugs/later-value-displaced-a-reading.md). Under the algorithms before `pay-as-instructed/4` and `gb-balancing/3`, an early value in the former shard can likewise
stand against the true one. In neither case does a second count twice.
