# Node identity: clusters, installations and certificates

## Problem

A node was identified by its name and its cluster's `id`, and a certificate was checked once, at the handshake.

- A rehearsal cluster's disk with the same `id` and a higher term made four healthy replicas discard 42 accepted
  instructions. Its log had lost its prefix, which a follower takes as a reason to restart its own log.
- A replaced machine has the name and certificate of its replacement. When it booted, its newer connections won.
- An expired certificate went on dispatching, and revoking a renewed one left its predecessor valid.

## Which cluster a disk belongs to

| Option | Outcome |
|---|---|
| A random id in `cluster.toml` | Existing clusters have none, and their nodes would have to agree on one. |
| The hash of entry 1 | It is deleted with the first archived segment, and version 1 kept no copy. |
| The certificate authority's key | Chosen. Every node of every existing cluster has it, and no two clusters share it. |

The key's digest is the *name* of an empty file. As a file's content it would be replaced by `cp -rT`, which leaves the other
cluster's segments in place; as a name, both markers survive.

Version 1 directories have no marker, and marking them on trust would bless a foreign disk at the upgrade. So an unmarked
replica with entries sends no consensus message, not even its term, until one entry's hash matches that of a verified peer or of a
majority. A log that overlaps no peer's cannot be judged, and is refused too: it may be merely old, but copying it again
is cheap. As a second line, a follower refuses a batch that does not continue its own committed entry.

## Which machine is the node

| Option | Outcome |
|---|---|
| A new certificate for each replacement, revoking the old | It adds a step that can be forgotten, and the documented procedure would stay unsafe. |
| A random id, with peers retiring the previous one when they see another | A peer that has seen only the replacement takes the old machine for new, and retires the replacement. |
| The consensus incarnation | The old machine's recovery takes a higher one, by design. Gateways and settlers have none. |
| The time of the first start on empty data | Chosen. Any peer orders two installations alike. It needs the two clocks to be right to within the time between the installations. |

The first design kept that time in `data`. A backup of `data` from before a disk replacement would then be refused, although
an old disk is promised to catch up. The time is therefore kept beside `data`, and renewed when `data` is unmarked.
A peer that never met the replacement accepts the old machine until it does; the recovery on every start keeps that safe.

## Certificates

Issuing is offline, so the cluster cannot list an identity's serial numbers. An identity is revoked up to a time of issue instead,
which is the start of validity plus two days. Node certificates now start in 1970 for batteries without a clock, and carry
the time in `privateKeyUsagePeriod`. Making `revoke PATH` cover the identity was considered and rejected: revoking the old
certificate after a renewal, or a mistaken new one, would then lock the operator out.

## Names and clocks

The JVM cached a host's address for 30 s. Three dispatch replicas ran in a network namespace; one restarted on a new address, and the
leader was then killed. The table has the time until the API answered again, in alternating runs on a shared machine.

| Cache | Outage, ms |
|---|---|
| 30 s | 24,870, 25,597, 24,825 |
| 1 s, keeping the last address while look-ups fail | 75, 85, 92 |

`System.nanoTime` stops while a host is suspended. Calling `clock_gettime(CLOCK_BOOTTIME)` for every reading of the clock took 35 to 103 ns
against 24 to 29, on the same shared machine, and a gateway reads it for each report. `BootClock` therefore adds an offset to
`nanoTime`, and measures it again only when 100 us have passed, which is less than any suspension takes. No host was really suspended;
the test uses a time namespace. A hypervisor that hides a pause from the guest defeats both clocks.
