# Design journal

Each file records one decision: the problem, every option with its figures, what failed, and why one was chosen. A file describes the
code of its time, and [the docs](../README.md#documentation) describe today's. [`bugs/`](bugs) has one file for each cause of bugs; those
named `collected-*` hold the smaller ones of an area.

## Journals and consensus

- [Our own consensus, or a library](own-consensus.md)
- [One journal, or one for dispatch and several for readings](separate-journals.md)
- [Commit latency of the journal](commit-latency.md)
- [Failover within 135 ms, without spurious elections](failover.md)
- [The first failover between hosts](failover-between-hosts.md)
- [Leadership follows service](leader-placement.md)
- [A rolling restart at peak](rolling-restart.md)
- [Node messages: one record codec instead of SBE](node-messages.md)
- [Node identity: clusters, installations and certificates](node-identity.md)
- [Format evolution: versions on components instead of tags](format-evolution.md)
- [Format 6: one stop, and facts in place of inference](format-6.md)
- [Format 7: one stop, and one new version of each rule](format-7.md)
- [Size limits: refuse or divide before the append](size-limits.md)

## Dispatch

- [Splitting instructions](split.md)
- [The sparse, incremental split](sparse-split.md)
- [Holding the level](control-loop.md)
- [Holding the level from sums alone](control-loop-from-sums.md)
- [Ramps near 0 W](ramps-near-zero.md)
- [Floods by one identity](floods.md)
- [Homes in the split](homes.md)
- [A home's own use belongs to its battery](own-use.md)
- [A region's level during an outage](outage-level.md)
- [The level while batteries change gateway](changing-gateway.md)
- [Bookings as spans](bookings.md)
- [Projecting energy through a schedule](booked-energy.md)
- [Exact offers](exact-offers.md)
- [Offers with unequal homes](unequal-homes.md)
- [Finding the bookings that become short](booking-monitor.md)
- [Restrictions](restrictions.md)
- [The cost of restrictions](restriction-cost.md)
- [Large requests for restrictions](large-restriction-requests.md)
- [Live telemetry and declarations](telemetry.md)
- [Outcomes and fleet imports](outcomes-and-imports.md)
- [Instructions that an outage leaves unsent](unsent-instructions.md)
- [The dispatch leader's thread](leader-thread.md)
- [The cost of splits and re-splits on the leader's thread](resplit-cost.md)
- [Fairness among the callers of queries](query-fairness.md)
- [Latency of the api node and the operator client](api-latency.md)
- [The order of requests with equal issue times](request-order.md)
- [The OpenADR client](openadr.md)
- [The terms of a split](terms-in-the-entry.md)

## Delivery

- [The acknowledgement barrier](barrier.md)
- [The tail of acknowledgements](acknowledgement-tail.md)
- [Holding setpoints during a burst](burst-hold.md)
- [Continuations](continuations.md)
- [Pacing setpoints](setpoint-pacing.md)
- [Congestion between a gateway and its batteries](congestion.md)
- [A window of setpoints for each shared connection](connection-window.md)
- [Links over 200 ms](long-links.md)
- [Gateways that cannot send](slow-gateways.md)
- [Delivery when CPUs are short](overload.md)
- [Admission and shedding](admission-and-shedding.md)
- [Each delivery mechanism alone](delivery-mechanisms.md)
- [Quiet regions](quiet-regions.md)
- [Gateways that lack CPU time](stragglers.md)
- [Gateway I/O](gateway-io.md)
- [A gateway's cost for a battery-second](gateway-cost.md)
- [The cost of a gateway's delivery logic](delivery-cost.md)
- [A gateway's cost behind hubs](hub-cost.md)
- [The cost of a handshake](handshake-cost.md)
- [The reconnect storm at the gateway](reconnect-storm.md)
- [Losing a site](site-loss.md)

## Readings

- [The reading batch format](reading-format.md)
- [Counting each reading once](reading-deduplication.md)
- [The acknowledgement of a live reading](reading-acknowledgements.md)
- [Refusals, clocks and stalled shards](reading-refusals.md)
- [The Java client's outbox](client-outbox.md)
- [A reading's rank is journaled](early-reading-rank.md)
- [A hub's reading names its battery](named-readings.md)
- [Readings that a hub may not report yet](quarantined-readings.md)
- [A shard under overload](shard-overload.md)

## Settlement and audits

- [The second algorithm versions](second-algorithm-versions.md)
- [Carried state and bundles](carried-state-and-bundles.md)
- [Corrections that cost what changed, and bundles that do not grow with age](corrections-and-bundle-size.md)
- [The attestation format](attestation-format.md)
- [What a passing verification must cover](audit-completeness.md)
- [Auditing without a person](continuous-audit.md)
- [A fork between two audits](forks-between-audits.md)
- [A second verifier from the specification alone](second-verifier.md)
- [The speed and size of a full period](verify-speed.md)
- [One whole period of 2,000,000 batteries](whole-period.md)
- [Answering a household](household-queries.md)
- [Paying against a baseline, with readings missing](baseline-rule.md)
- [The baseline of a region for which none was imported](measured-baseline.md)
- [A baseline for the batteries that a region has](baseline-of-the-enrolled-batteries.md)
- [Revising a measured baseline](revised-measurements.md)
- [Baselines from history](baselines-from-history.md)
- [Meter corrections](meter-corrections.md)
- [Dividing a month among households](payout.md)

## Operations

- [Changing a journal's voters](membership.md)
- [Rebalancing shards](rebalancing-shards.md)
- [Replacing the authority](authority-rotation.md)
- [Publication, the archive and restore](settlers-and-archive.md)
- [Keeping published bytes](archive-integrity.md)
- [An archive names its cluster and epoch](archive-identity.md)
- [Restore](restore.md)
- [Certificates for a whole fleet, and two installation faults](bulk-certificates.md)
- [The web console](web-console.md)
- [Start-up: 18 JVMs on two cores](start-up.md)
- [Which scheduling, warm-ups and JVM options pay](jvm-tuning.md)
- [Thread scheduling](thread-scheduling.md)

## Measurements

- [The baseline](baseline.md)
- [A benchmark that does not flatter the product](field-benchmark.md)
- [A fan-out against HiveMQ](broker-comparison.md)
- [The servers' cores and memory after the sparse split](server-cost.md)
- [What the fixes of each format version cost](cost-of-correctness-fixes.md)
- [Separate machines: real faults, and how far the design scales](separate-machines.md)
- [2,000,000 connections on separate hosts](two-million-connections.md)
- [Where the time goes at 2,000,000 connections](where-the-time-goes.md)
- [Long runs: an hour of faults, a live period and a whole day](long-runs.md)

## Tests and reviews

- [Simulating the whole system](whole-system-simulation.md)
- [Widening the simulation](wider-simulation.md)
- [A cost of computation in the simulation](cost-of-computation.md)
- [Checking promises from client histories](history-checker.md)
- [An independent check of the promises](independent-promise-check.md)
- [Evidence that the tests of faults A and B can fail](fault-evidence.md)
- [Review of the changed checks and the new safety arguments](review-of-checks.md)
- [Review of changed tests](review-of-changed-tests.md)
- [Review of the checks and limits that changed with format 7](review-of-format-7.md)
- [Review of the documented limits](review-of-limits.md)
- [The time that tests take](test-time.md)
- [Suspected bugs that nobody has reproduced](open-leads.md)
