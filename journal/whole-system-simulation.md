# Simulating the whole system

## Problem

The promises span components: P2 depends on consensus, grants, the gateway and the battery together. Runs of
real processes see a few faults a minute, and cannot be repeated exactly. A simulation that passes proves
little unless it is known to fail on wrong code.

## Design

All protocol logic talks to one `Environment` interface, so a seeded scheduler runs the production classes.
Checkers have a global view: they see each commit, acknowledgement and setpoint start at its true time, which
no client could. [docs/testing.md](../docs/testing.md) lists the faults and checks.

Bugs are seeded as patches whose classes precede the production ones on the class path. Switches in
production code were ruled out. The price is that a patch goes out of date when its lines change.

## What the seeded bugs showed

The first version drew faults uniformly and checked only the promises. It passed 2,100 seeds but for one real
bug, and that said less than it seemed to: several seeded bugs survived. Each got one change, either a direct
check of an intermediate invariant or a fault aimed at the schedule. Seeds run from 1, so the first failing
seed estimates the rate, roughly.

| Seeded bug | Before | Change | First failing seed after |
|---|---|---|---:|
| `acknowledge-before-fsync` | Seed 3,889: it needed a power loss within a millisecond | Search the disks' synced bytes at commit time | 2 |
| `stale-deduplication` | Survived 400: a deposed leader rarely led again without a restart | Isolate five successive leaders | 51 |
| `short-barrier-timeout` | Survived 400 | Stall battery links, cut off a gateway and submit again | 22 |
| `lease-renewed-without-grant` | Survived 400: no partition outlasted a lease | Faults of up to 16 s instead of 4 s | 114 |

The first `cut-on-uncommitted-entry` patch was caught for the wrong reason: it also broke the seal's list of
periods. It now keeps that list right, and fails only when a cut entry really is uncommitted.

## What the simulation missed

A run of real processes on an overloaded machine lost readings in a way that only 2 of 15,000 seeds later hit
([bugs/collected-metering.md](bugs/collected-metering.md)). The check existed, but the fault did not: pauses were cut short when
the fault phase ended, so they almost never exceeded the 5 s tolerance. With pauses of at least 7 s, 8 of
about 400 seeds failed. This was the second miss with one cause: a fault must be able to outlast every
timeout in the system.

## Wrong guesses and things not kept

- After that fix, the leader's own journal time was suspected of lagging by seconds when all nodes pause. A
  thousand seeds did not show it, so a trial change to the clock was dropped. That was wrong: the bug was
  real, and appeared once in the next 15,000 seeds.
- Settlement was first run on an in-memory file system (Jimfs). The verifier opens files in a way that needs
  the default file system, so each seed uses a temporary directory.
- The check that the fleet finally delivers the instructed power failed on its first run, wrongly: a pending
  move took a region's only battery, and the shortfall was journaled. The final instruction now waits until
  fleet changes have taken effect.
- In a profile the reflective record codec dominates the top methods. Passing message objects by reference
  would be faster, but nodes would share arrays as they never do in production, so it stays.
