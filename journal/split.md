# Splitting instructions

## Problem

The leader splits on the thread that also replicates the journal and grants to gateways. A fleet-wide
instruction at the design size has 2,000,000 setpoints for each distinct profile point. Every setpoint
is also hashed by five replicas, three settlers and each verifier: at 4 bytes each, 7,000,000 a second
would be 28 MB/s.

## Decisions

**Sixteen charge levels instead of the state of charge.** Batteries of one model at one level have one
capacity, so a column has few distinct values and a dictionary packs it. With 8 models and uniform
levels a setpoint takes 5.3 to 5.7 bits. The cost is unused energy: on average 1/32 of capacity in each
direction. A fleet in which every battery has its own rating falls back to plain bit-packing.

**Explicit setpoints instead of a ratio.** One ratio for each region would take a few bytes. A verifier
would then need the whole history of availability and the split algorithm to learn one setpoint, and the
algorithm could never change. Not built.

**One multiplication a battery.** The level becomes a 32-bit fixed-point ratio, each setpoint is
`capacity * ratio >> 32`, and the lost watts go one each to the first batteries with headroom. Rounding a
running sum, as is done between regions, needs a division a battery and scatters the extra watts, which
doubles the distinct values in every block. Largest remainder needs a sort. Neither was timed.

**Regions in parallel.** The state machine takes a `ParallelLoop`. The node passes the common pool and
the simulation a plain loop. Each iteration writes only its own array element, so the bytes are the same.

`com.rubicell.dispatch.DispatchStateBenchmark` in `rubicell-benchmarks`, with ZGC and
`-XX:ActiveProcessorCount=8`, on a shared 32-core machine at load 20 to 52. Median and range, in ms:

| Batteries | Profile | One thread | Parallel | Decode |
|---|---|---|---|---|
| 180,000 | constant | 2.7 (2.1-6.8) | 1.5 (0.7-8.6) | 0.5 |
| 180,000 | 8 points | 29 (20-31) | 3.3 (2.7-11) | 7.4 |
| 2,000,000 | constant | 30 (19-33) | 11 (7.6-16) | 5.0 |
| 2,000,000 | 8 points | 174 (165-236) | 36 (31-50) | 31 |

A column costs about 10 ns a setpoint on one thread, whether or not capacities must be computed first,
so allocation and encoding dominate. Memory traffic is about 35 bytes a setpoint, which would allow some
3 ns. The next step is to keep a class code (rating and level) for each battery, which removes the hash
lookup from the encoder. It was left because the split is under 1 ms at the median of a traced `stress`
run, against 10 ms for the slowest gateway to read the update.

## Re-splits

Requiring a re-split to last to the instruction's end, as acceptance does, would report a shortfall now
to avoid one hours later, although the missing batteries usually return in minutes. The horizon is
therefore divided by four until the level fits, down to 10 s.

The trigger is the error in watts, not the number of changed batteries, because a re-split costs a packet
to every battery in the region. The threshold of 0.5% is a quarter of settlement's default tolerance.
[outage-level.md](outage-level.md) covers a region's level through an outage.
