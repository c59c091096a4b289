# Suspected bugs that nobody has reproduced

Models that tested the system read these in the code, or saw them once. Confirmed bugs are in the README's known issues.

## Dispatch and delivery

- One pending booking blocks a change of ruleset parameters, so rolling bookings may block every change (`RulesetPlanner`). Seen once.
- About 75 requests that a history checker took for feasible were refused `insufficient_capacity` on a loaded machine. Not traced.
- A cease with a future `start_at` may pass an immediate one that waits for its `after`. An old resubmission in a batch may hold a cease for 3 s (`SubmissionQueue`).
- `ReconnectionWindow` may defer corrections after a failover while a gateway is dead.
- Over 560 fleet-wide bookings, one answer had 1.7 MB. Such events may exhaust the retention of outcomes in minutes.
- A booking that is cancelled before its start may lose its status 24 hours after its acceptance (`EventStore`).
- A battery whose readings are all refused `exceeds_rating` may stay available.
- A seal that lacks a shard may use up a revision request (`SealCoordinator`).
- After a failover, the trim is inferred from magnitudes, which may be wrong on a limited ramp (`TrimController`).
- `/v1/regions?start_at=` uses the whole duration of a span that has begun.

## Readings

- With one of two shards paused, Java hubs had no reading acknowledged, probably because every message mixes shards. Seen once.
- A reduced credit may never grow on a slow link (`CreditScheduler`). One run moved 3,665 readings of backlog, and five others over 89,000.
- A few hubs with early backlog may fill the gateway's shared limit of held readings.
- An early value that is held on a half-open connection may precede a true one that comes as backlog.
- A battery that changes hub leaves its backlog in the old hub.

## Journal, archive and restore

- A read error in a scanned segment or snapshot exits the replica, instead of causing a repair (`LogRepair`).
- A replica with a full disk that restarts behind its peers may never learn the archived index. Two full metering disks of three may never be archived.
- `HostClocks` never expires the samples of a stopped host.
- Nothing fences a majority of the old epoch that boots after a restore.
- The gap procedure may need signing keys that a rotation deleted.
- A restore from an old archive keeps the journal's `ArchiveProgress`, so replicas may delete entries that the archive lacks.
- A second restore before any node has run may repeat an exclusion after its `include`.
- After a restore into an empty archive, nothing may be archived until `manifests` exists.
- `rotate-key` between an edit of the hosts and `cluster update` may leave the current key behind.
- No node checks that a bucket honours `If-None-Match`.
- `--safe-to-stop` counts a peer with under 512 MiB free.

## Money and audits

- Under `gb-balancing/2`, parameters may be changeable under a cancelled booking that is billed.
- In one file, a system price without `createdDateTime` loses to a dated one, although the documents say that it always applies.
- Java refuses a trust file with U+00A0 at its line ends, and Python accepts it. Seen once.
- An `invoice` between a seal's revision 0 and its corrections may differ from the later `previous_pence`.
- A listing from a majority that lacks the newest revision may raise a false `fork` alarm.
- `export` may never progress below about 1.1 Mbit/s (`BundleDownloader`).

## Clients and certificates

- An abandoned administrative change may still undo a later one if a proxy delivers it late and keeps the connection open.
- `POST /v1/revocations` without `issued_until` uses the api node's clock, which may be behind the issuer's.
- A renewal always lasts 397 days. No command rotates a receipt key or the renewal authority.
- The retries of about 50 pending instructions may use up an identity's rate limit, so that its cease gets 429.
- `fleet import --enrolled-from` is ignored for an enrolled battery, without a warning. Seen once.
- A request line of over 4 KiB gets 414 without a problem document. Seen once.
