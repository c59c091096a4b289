# Projecting energy through a schedule

## Problem

Each booking was checked against the present charge, so 470 kWh were sold from 28 (C4), a booked charge could not be sold
(C5), and planned moves were ignored (C10).

## Decisions

**Sums for deficits, classes for capacity.** An instruction for now needs only the bookings' deficits, which follow from two
running sums a region. The smaller of total power and total energy over the duration would overstate capacity when some
batteries have the power and others the energy. So capacity applies the projected change of charge to each class of battery.

**Losses are deducted at the next export.** Deducting them on import frees 10% of each block's capacity again, so
consecutive blocks could import 1/0.9 of the free capacity. Separate lower bounds for stored energy and free capacity
would shrink the fleet by 10% in each cycle. Neither was built.

**A bisection finds what later bookings leave over,** for each region and direction. Displacing an import with a smaller
one hurts a later export less as the power grows, so the bisection sees only bookings of its own direction. An exact
check of the divided levels follows. Near the limit, it can refuse a multi-region amendment that another division would fit.

**A booking's columns are provisional.** They show feasibility, and the start entry splits again.

## Wrong guesses

The first version used floating point, since only the leader projects. `ArchitectureTest` forbids it in this module, and
fractions of 2^62 were no longer.

The first version also read every battery for a capacity query, since a booking's entry needs that anyway. But any viewer
could then hold the leader's thread for 58 ms, about an election timeout. Medians of `DispatchStateBenchmark` in
milliseconds, with 48 blocks in each of 40 regions, on a contended machine:

| | 180,000 batteries | 2,000,000 | 2,000,000 of 16,800 models |
|---|---|---|---|
| Bookings at risk, all regions | 0.11 | 0.12 | 0.08 |
| Future capacity in one direction, by battery | 2.1 | 29 | |
| By class | 0.46 | 0.49 | 9.0 |
| A fleet-wide booking, by battery on one thread | 7.1 | 47 | |
| By class, with columns encoded in parallel | 1.7 | 7.1 | 18 |
