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

**One multiplication a class.** A class is the batteries of a region with one rating and one charge
level. The level becomes a fixed-point ratio, each class's setpoint is its capacity times that, and the
lost watts go one each to the first batteries with headroom. The dictionary follows from the classes, so
a battery costs one table lookup and its bits. Rounding a running sum, as is done between regions, needs
a division a battery and scatters the extra watts, which doubles the distinct values in every block.
Largest remainder needs a sort. Neither was timed.

**No cache of packed class codes.** A split would then be a new dictionary and a copy. But for the short
instructions of `stress`, some 45 classes have only 5 distinct capacities, so codes by class would double
the entry, and every replica hashes and syncs it. Not built.

**Blocks without a unary part.** They are faster to write, for up to 0.45 bits more a setpoint.

**Regions in parallel,** from 500,000 setpoints. The state machine takes a `ParallelLoop`. The node passes
the common pool and the simulation a plain loop. Each iteration writes only its own array element, so the
bytes are the same.

`com.rubicell.dispatch.DispatchStateBenchmark 2000000 MODELS` in `rubicell-benchmarks`, with ZGC on 8 cores
of a shared machine. Medians in ms, for one thread and in parallel:

| Models, profile | By battery | By class | Bits a setpoint, by battery and by class |
|---|---|---|---|
| 8, constant | 38, 7.2 | 5.8, 1.8 | 5.57, 6.01 |
| 8, 8 points | 187, 163 | 62, 10 | 5.30, 5.14 |
| 16,800, constant | 40, 7.2 | 37, 4.5 | 11.86, 12.12 |
| 16,800, 8 points | 118, 169 | 333, 32 | 11.04, 11.14 |

The rows with 8 points are noisy: an earlier run by battery took 174 and 36 ms.

With 16,800 models nearly every battery is its own class. The first version took 153 and 83 ms there,
because it divided for each class, followed a pointer to its rating and computed capacities on one thread.

## Re-splits

Requiring a re-split to last to the instruction's end, as acceptance does, would report a shortfall now
to avoid one hours later, although the missing batteries usually return in minutes. The horizon is
therefore divided by four until the level fits, down to 10 s.

The trigger is the error in watts, not the number of changed batteries, because a re-split costs a packet
to every battery in the region. The threshold of 0.5% is a quarter of settlement's default tolerance.
[outage-level.md](outage-level.md) covers a region's level through an outage.
