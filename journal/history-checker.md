# Checking promises from client histories

## Problem

`violations: 0` means nothing if the servers compute it. A run at full scale has 15 million setpoints and
11 million readings a minute, plus 60 million in a reconnect storm, from ten simulator processes. The check
had to cover every one of them, cost the simulators almost nothing, and finish in seconds.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A general linearizability checker | It searches for an order. Here each acknowledgement states its journal index, so the order only needs confirming, in one pass. |
| Sampling batteries | A stale start is a race of a few milliseconds on a few batteries. |
| Checking live, with the operator sending acknowledgement times to the simulators | That message would race with the setpoint it judges, and P1 needs the final journal anyway. |
| Fleet-wide totals of readings | One lost and one doubled reading cancel. |
| A binary event log for each simulator thread, checked afterwards | Chosen. |

A battery belongs to one thread, so logs need no locks and are checked in parallel. Events are varint
differences, because a JSON line for each would cost the simulator more than the MQTT packet that it records.

## Decisions

**One clock value.** A battery records the same `nanoTime` that it compared with `apply_by`. Reading the clock
again for the log would turn any pause between the two reads into a false stale start, and the usual remedy,
a tolerance, would hide real ones. Processes anchor the monotonic clock to the wall clock with the fastest of
1,000 samples. On one host the P2 check therefore has no tolerance.

**The journal comes from bundles.** The checker reads no replica's disk. It exports what an auditor would
get and verifies it with the operator's receipts. It shares the entry codecs with the servers, so it cannot
see a codec that is wrong in both directions; the Python verifier covers that.

**Future starts.** No client sees the moment at which a starting re-split passes the barrier. The first receipt
of that re-split by any battery bounds its commit from above, so the checker uses that time plus `W`.

**Every check can fail.** `HistoryCheckerTest` applies 27 single defects to a correct run. Each must trip
exactly its own check, and a further test fails if one of the 20 checks has no defect.

**Open loop.** Latency runs from the scheduled offset, so a stalled client counts against the system.
Faults land on the 21st instruction of a burst; at random times, 11 in 12 would fall between bursts.

## Wrong guesses

- Every bundle was assumed to hold the dispatch payloads of the ranges it names. A correction's does not. The
  first runs with corrections reported up to 534,509 false violations; the same histories have none.
- The lease check first allowed 2 s beyond `hold_timeout_s`. It needs no margin.
- The first workload generator ramped from 0 W. The history holds a setpoint's first point, so comparing it
  with the journal would have compared 0 with 0. Ramps now start at a tenth of their level.

## Runs checked

All used TLS and field links, except that the acceptances ran in plaintext.

| Workload | Batteries | Faults | Instructions | Setpoints | Readings | Violations |
|---|---:|---:|---:|---:|---:|---:|
| `random-faults` | 1,800 | 46 | 15,360 | 916,572 | 864,111 | 0 |
| `random-faults` | 5,400 | 53 | 17,680 | 2,386,523 | 2,986,314 | 0 |
| Leader pause and reconnect storm | 180,000 | 1 | 1,520 | 5,791,561 | 75,909,687 | 0 |
| The same, another seed | 180,000 | 1 | 1,520 | 5,917,313 | 74,574,423 | 0 |
| `profiles` behind hubs; overlapping kills; all nodes paused, killed and cut off | 3,600 | 9 | 3,000 | 172,739 | 2,750,374 | 0 |
| Four hours of real acceptances in 60 s | 2,750 | 0 | 372 | 20,002 | 188,784 | 0 |

[bugs/collected-history-checks.md](bugs/collected-history-checks.md) has the runs that failed, and one open finding.
