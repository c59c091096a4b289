# What the fixes of each format version cost

`bin/rubicell bench --workload stress --duration-s 30 --seed 11`, with 180,000 TLS connections on an idle 32-core AMD EPYC machine.
The commits ran alternately. No run had a violation or a refusal, and every acknowledged reading was counted.

| Measure | `da58602` | `d5a0f55` |
|---|---|---|
| Acknowledgement p50, ms | 7.4, 8.4, 7.2 | 7.8, 8.7, 7.7 |
| Acknowledgement p99, ms | 36, 31, 46 | 36, 40, 35 |
| Acknowledgement maximum, ms | 119, 185, 148 | 93, 106, 91 |
| Delivery p99, ms | 352, 397, 332 | 328, 419, 271 |
| Server cores | 7.6, 8.0, 7.4 | 7.9, 8.2, 7.8 |
| Non-delivery charge, % | 3.9, 4.6, 3.2 | 10.9, 4.2, 5.4 |

An earlier comparison found a fault. `6ad1075` had charges of 22.8, 15.1 and 24.4%, against 8.4, 6.6 and 3.7% for `da58602`, because the first
form of `pay-as-instructed/3` charged for reversals that the fleet had delivered. `73edddb` corrected that. The run with 10.9% was not traced.

A third comparison followed the fixes of early readings and of delivery under overload. Again no run had a violation. Its latencies were not kept.
On both commits, the highest charge is in the run that lost most CPU time to other tenants of the host.

| Measure | `da58602` | `a672e5d` |
|---|---|---|
| Server cores | 7.9, 7.7, 7.3 | 7.8, 8.4, 8.8 |
| Non-delivery charge, % | 12.2, 7.7, 5.0 | 4.0, 3.6, 15.4 |
| Stolen cores | 0.59, 0.37, 0.02 | 0.08, 0.22, 0.95 |

A fourth has the final rule of `pay-as-instructed/3`. No run had a violation or a refusal. Its acknowledgement times were not kept.

| Measure | `da58602` | `744ed82` |
|---|---|---|
| Delivery p99, ms | 508, 263, 282 | 383, 462, 305 |
| Server cores | 8.1, 7.3, 7.7 | 7.9, 8.2, 7.6 |
| Non-delivery charge, % | 5.8, 4.5, 5.1 | 4.8, 5.0, 5.3 |

## Format version 4

The same method. No run had a violation, a refusal or an election, and every acknowledged reading was counted.

| Measure | `da58602` | `1567a26` |
|---|---|---|
| Acknowledgement p50, ms | 7.5, 8.2, 7.0 | 10.8, 9.0, 9.4 |
| Acknowledgement p99, ms | 26, 37, 19 | 44, 38, 31 |
| Acknowledgement maximum, ms | 39, 119, 87 | 101, 71, 73 |
| Delivery p99, ms | 292, 398, 421 | 311, 264, 342 |
| Server cores | 7.8, 7.6, 7.4 | 8.7, 8.3, 8.2 |
| Non-delivery charge, % | 5.0, 6.2, 6.3 | 6.1, 6.5, 3.8 |
| Stolen cores | 0.10, 0.02, 0.01 | 0.45, 0.02, 0.01 |

The median acknowledgement is about 2 ms slower, and the servers use about 0.7 cores more. Neither was traced to one fix.

## Format version 5

The same method. No run had a violation, a refusal or an election, and every acknowledged reading was counted.

| Measure | `da58602` | `e6c332d` |
|---|---|---|
| Acknowledgement p50, ms | 7.4, 6.4, 6.9 | 10.3, 14.9, 9.2 |
| Acknowledgement p99, ms | 34, 19, 24 | 72, 93, 43 |
| Acknowledgement maximum, ms | 84, 58, 72 | 127, 144, 126 |
| Delivery p99, ms | 299, 263, 378 | 428, 389, 301 |
| Server cores | 7.7, 7.1, 7.1 | 9.0, 9.6, 8.3 |
| Non-delivery charge, % | 4.8, 2.8, 8.6 | 3.9, 8.9, 4.9 |
| Stolen cores | 0.02, 0.01, 0.01 | 0.11, 0.80, 0.02 |

All fixes together cost about 3 ms at the median, more than double the 99th percentile, and use 1.2 to 2.5 cores more, mostly in the gateways. None of that was traced to one fix.

## Format version 6

Three runs of `stress` gave an acknowledgement p99 of 36, 63 and 44 ms at `1e4f68d7`, and 110, 123 and 132 at `de066e80`.

**Wrong guess:** that the new control loop re-split more. In a run's journal, no split during the workload had a trim or a `released_w`, and in the region that was
read, re-splits began only when the fleet disconnected. With the same seeds on both builds, `1e4f68d7` had 207, 45 and 52 ms, and `a5ad6ef9` had 194, 88 and 54. The host withheld CPU in the first
pair. A p99 of 1,000 instructions rests on ten of them, and so mostly on the seed. What did repeat in the two quiet pairs was 8% to 11% more gateway CPU, and 13% more at delivery's p99.

## Format version 7

Three alternating runs of `stress` for 30 s, with seeds 7101 to 7103 on both builds. No run had a violation or a refusal.

| Measure | `2a482e9d` | `cba5fca7` |
|---|---|---|
| Acknowledgement p50, ms | 8.2, 8.0, 10.5 | 10.9, 8.6, 8.8 |
| Acknowledgement p99, ms | 35, 39, 95 | 50, 44, 93 |
| Acknowledgement maximum, ms | 127, 146, 150 | 116, 147, 132 |
| Server cores | 6.15, 6.01, 6.50 | 6.59, 6.25, 6.37 |
| Gateway cores | 3.77, 3.63, 4.06 | 3.99, 3.80, 3.83 |

The differences are smaller than those between seeds. `stress` has no homes, so it does not show the cost of the [journaled own use](own-use.md).

The same comparison with all later fixes follows. No run had a violation or a refusal. The host withheld CPU in both second runs.

| Measure | `2a482e9d` | `fb27ad90` |
|---|---|---|
| Acknowledgement p50, ms | 10.3, 254, 11.5 | 10.6, 31.4, 8.0 |
| Acknowledgement p99, ms | 61, 471, 106 | 85, 200, 67 |
| Acknowledgement maximum, ms | 139, 553, 154 | 167, 234, 98 |
| Delivery p99, ms | 320, 3,801, 513 | 575, 774, 287 |
| Server cores | 6.36, 9.55, 6.28 | 6.54, 7.45, 5.54 |
| Time that virtual CPUs waited, s | 19, 736, 70 | 12, 1,407, 2 |

The later fixes of offers, own use, lost gateways and the quarantine, with seeds 7201 to 7203. No run had a violation or a refusal. The host withheld CPU from four of the six runs,
so the figures follow the last row and not the build. The two quiet runs have different seeds.

| Measure | `83446041` | `4ba5d250` |
|---|---|---|
| Acknowledgement p50, ms | 266, 21.6, 9.3 | 305, 8.7, 21.0 |
| Acknowledgement p99, ms | 929, 172, 94 | 724, 63, 150 |
| Acknowledgement maximum, ms | 956, 213, 128 | 782, 133, 226 |
| Delivery p99, ms | 4,809, 544, 276 | 10,379, 312, 517 |
| Server cores | 8.42, 6.88, 6.04 | 8.80, 6.28, 7.17 |
| Time that virtual CPUs waited, s | 3,513, 2,084, 2 | 3,435, 59, 288 |

`stress` has no homes, bookings or faults, so it shows none of these costs, each from one run or from the code:

| Fix | Cost |
|---|---|
| Own use before availability | A battery is first offered 2 s after it connects, or 7 to 8 s with a coarse meter or without readings |
| [Unequal homes](unequal-homes.md) | For 6,000 homes, a projection's snapshot takes 0.26 ms instead of 0.02, and sold-out declarations 2.1 s instead of 0.5 |
| A lost gateway is no capacity | In the simulated loss of a site, the leader is 43% busy instead of 32% |
| [Revised baselines](revised-measurements.md) | Settlers read a measured period again, on a quarter of one thread. `invoice` waits for two seals after a correction |
| [The quarantine](quarantined-readings.md) | One request a second from each gateway, and an estimated 100 MB when full |
| Prices after a restore | `gb-balancing` refuses instructions until they are imported again |
