# Long runs: an hour of faults, a live period and a whole day

Unless stated otherwise, each ran once, on its own 8-core virtual machine.

## An hour of random faults

`bench --workload random-faults --scale 0.01 --duration-s 3600 --period-s 20` at `9d64768`: 360 faults and 96
elections. All 120,000 instructions were accepted, the slowest in 362 ms. All 6,516,264 readings were counted and 183
statements verified, with no violation.

| Sum over a role's nodes | Minute 10 | 20 | 30 | 40 | 50 | 59 |
|---|---|---|---|---|---|---|
| Dispatch memory, MB | 2,843 | 2,948 | 2,981 | 2,819 | 3,079 | 2,996 |
| Metering memory, MB | 1,362 | 1,394 | 1,488 | 1,457 | 1,481 | 1,485 |
| Settler memory, MB | 1,016 | 1,106 | 1,155 | 1,201 | 1,127 | 1,181 |
| Gateway and api memory, MB | 1,350 | 1,253 | 1,288 | 1,278 | 1,261 | 1,266 |
| Open files, all roles | 4,430 | 4,409 | 4,456 | 4,429 | 4,448 | 4,471 |
| Dispatch disk, MB | 108 | 150 | 199 | 164 | 199 | 222 |
| Settler disk, MB | 93 | 147 | 248 | 341 | 262 | 246 |
| Metering disk, MB | 12 | 21 | 30 | 39 | 45 | 51 |

This shows less than it seems to. The faults restart processes: at minute 59 the oldest had run for 17 minutes, so a
slow leak would not appear. Dispatch and settler disks rose and fell with deletion. A metering replica wrote only
about one 8 MB segment, so its disk grew throughout and deletion was not seen there. A better soak would use a larger
fleet and leave one node of each role alone.

## The soak without restarts

The `soak` workload only pauses, partitions and offsets clocks, and the report now has the figures of each minute. Its
first run, of 55 minutes at `8cdd8ea` with 36,000 batteries behind hubs of 4, accepted all 110,000 instructions without a
violation. Memory stayed at 9.1 to 9.3 GB from minute 15, and open files at 12,083 to 12,088. Metering disks now rose and
fell between 42 and 180 MB at the sampled minutes, and the settlers' levelled at 1.0 GB. One acknowledgement outside any fault took 570 ms, and was not
traced; the cold warm-up took up to 1.2 s.

The second run, at `18f6c49`, was `bench --workload soak --scale 0.2 --batteries-per-connection 4 --gateways 3
--duration-s 3600 --period-s 20 --seed 62`. It had 360 faults, no violation and no refusal, and the slowest of 120,000
acknowledgements took 294 ms.

| Sum over nodes | Minute 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Memory, MB | 8,892 | 8,353 | 8,360 | 8,469 | 8,708 | 8,645 |
| Of that, metering | 2,155 | 2,177 | 2,248 | 2,269 | 2,473 | 2,491 |
| Open files | 12,261 | 12,259 | 12,262 | 12,260 | 12,261 | 12,262 |
| Dispatch disk, MB | 203 | 199 | 220 | 259 | 250 | 301 |
| Metering disk, MB | 84 | 174 | 72 | 156 | 54 | 138 |
| Settler disk, MB | 561 | 975 | 969 | 963 | 963 | 978 |

Two rows rise. Dispatch snapshots hold 24 hours of outcomes, so they must grow for the first day. Metering replicas were
filling their soft heap limit, which was 512 MB and is now 256. After a storm with 90,000 batteries, two replicas had 38
and 42 MB of live heap, half of it the log's cache of at most 20 MB. A throwaway test ran six replicas for four simulated
hours, with deletion of archived segments: their heap histograms had 5.59, 5.60, 5.58 and 5.61 MB at the full hours. By the
code, only `PeriodIndex` grows with time, by about 50 bytes a period or 1 MB a year. It is not pruned, because a seal's list of
periods must never lack one.

An outcome takes 177 bytes of a dispatch snapshot, so 120,000 of them on five replicas are 106 MB an hour, and that row
rose by 98 MB in 50 minutes. We gave `EventStore` three days of acceptances at 2,000 a minute: its snapshot had 509, 532
and 532 MB at the end of each day.

An hour of `random-faults --scale 0.03` beside it also accepted all 120,000 without a violation, the slowest in 307 ms.

## One period of 1,800 s, live

`bench --workload stress --batteries-per-connection 200 --gateways 2 --period-s 1800 --duration-s 1875` at `17ccd5c`.
Hubs let 180,000 batteries and all servers fit on eight cores. After the workload, the machine's clock was moved
forward to close the last partial period, and `simulate check` read the histories.

- All 341,234,160 readings were counted, at 1.71 bytes each, with no violation.
- 62,519 of 62,520 instructions were accepted, and one was refused as `out_of_order`. Acknowledgements took 13 ms at
  the median, 182 at p99 and 614 at most.
- Two elections happened during the workload without a fault. The cause was not traced. Twenty processes shared the
  eight cores, and 60 ms without a core looks like a pause. [failover.md](failover.md) lists the causes found since.
- The statement was published 11.7 s after its seal, with all three settlers replaying at once beside the live load.

The second run, at `492893f`, used separate hosts: five 4-core ones for dispatch, metering and api nodes, and six 8-core
ones with two gateways and their two simulators each. Three of those also ran a settler. It had 180,000 TLS connections
on field links, and 1,800 s of `stress` that began 5 s before the period.

- All 60,000 instructions were accepted, in 157 ms at the median, 228 at p99 and 259 at most. The slowest commit took 72 ms.
- No journal had an election, and there was no violation among 377,883,743 readings.
- The statement, of 323,228,555 readings, was published 1.4 s after the grace period ended.
- Delivery was slower than on one machine, 1.1 s at p99, and 12% of the received setpoints were not applied. That was not
  traced.

## A whole day

`rubicell-vectors/replay-day` at `d858d15`, on Temurin 25.0.3 and OpenJDK 25.0.2: 48 periods and 15,552,000,000
readings, with a ruleset change at midday. All 98 verifications gave identical bytes. It took 20 minutes.

## Rolling restart

`bench --workload stress --scale 0.05 --gateways 3 --duration-s 240 --period-s 10 --event 5000,rolling_restart,all,1000`
at `9971c74` had no violation and no refusal for capacity. But 12 instructions were refused as `out_of_order`, and the
slowest acknowledgement took 1,146 ms. A run with two gateways, beside another cluster, had 28 refusals for capacity and
1,187 ms. [rolling-restart.md](rolling-restart.md) has the causes and later runs.
