# Tracking while restrictions start and end

## Problem

One trace of 180,000 homes with 2,772 restrictions had large regions 2.1% off at p99, steps of 50 s, and 5.6% of the pay charged. Its workload was not kept.

## Measured

`bench` ran 14,400 homes in 12 regions with field links and batteries, on 4 cores of a busy machine, once for each row. Each region has three steps, a minute apart. All rows have the 307 lasting
restrictions of `evening`. The added ones are opt-outs, and 1% to 2% zone limits, which start at once or within a minute and last up to two.

| Levels, of the rating | Added restrictions | Large regions, p99 | All regions, worst | Slowest step | Charged |
|---|---|---|---|---|---|
| 3% to 40% | None | 0.93% | 0.93% | 9.0 s | 8.1% |
| 3% to 40% | 2,772 | 0.88% | 1.8% | 63 s | 8.5% |
| Half of them 1.5% to 8% | None | 1.06% | 1.1% | 9.0 s | 7.1% |
| Half of them 1.5% to 8% | 5,500 | 2.19% | 3.8% | 9.9 s | 7.4% |

A first run of the last row is left out: other work on the machine starved the gateways for about 10 s, and over a thousand batteries reconnected.

## Causes

- **The slow step was the benchmark's error.** It divided the output's change by the level, although the region's homes had already given 11% of that. From the same samples, the step took 5 s. The last two rows have the corrected measurement.
- **The charges do not come from restrictions.** They are nearly the same without them. Steps of 5 to 10 s, once a minute, in periods of 30 s are the likely cause.
- **The error is at low levels only.** In the last row, every window over 1.5% had a level under 200 kW, where it is 1 to 5 kW, or the load steps of a few homes. A split holds more homes at such a level, but up to a tenth
  had opted out and could not be held. That is the likely cause. It was not separated from the batteries' response time when a restriction moves power, and it remains.
