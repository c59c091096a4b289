# A gateway that read late probed every battery in every second

**Found by** `DeliveryBenchmark` with `--packet-us 50` and 7,200 connections, where reports alone take half of the thread. The thread never had idle time again,
85% of the setpoints expired, and delivery's p99 was 2.6 s.

**Cause.** A round trip of over 200 ms made the next probe due at once, so that a slow link is found in 3 s. The gateway's own input lag did not count towards `slow_link`, but
it did count here. A probe and its answer more than double a battery's packets, so the lag sustained itself. Links that were already slow were also probed in every second, which did the same
behind a shared bottleneck. The first probes of a fleet that has just connected were enough to start either.

**Fix.** A round trip that the lag explains keeps the ordinary interval. A routine probe, also of a slow link, waits up to 3 s for a time without lag and for a write of PUBACKs.
A run with the first version of this fix had 1.1% expired, and a p99 of 312 ms.

**Tests.** `OverloadTest.gatewayThatReadsLateAddsNoProbes` had 6,276 probes against at most 700, and `slowLinksAreNotProbedInEverySecond` 1,200 against 300.
