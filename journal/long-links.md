# Links over 200 ms

## Problem

A battery whose round trip exceeds 200 ms is never dispatched, so a mostly cellular region refuses power that it has. Links of up to 350 ms
are worth using only if no acknowledgement then passes 500 ms through a fault.

## What was tried

The model of [sparse-split.md](sparse-split.md) ran `emergency` with Poisson arrivals and `delivery_window_ms` 400, which admits links of 350 ms.
That is what a region with a longer window of its own would see. The leader and a gateway failed together, as they do with their site.

| Window | Batteries on slow links | Slowest acknowledgement in four seeds, ms |
|---|---|---|
| 250 | 2.7% to 3.6% | 256, 260, 287, 318 |
| 400 | 0.4% to 0.6% | 406, 409, 437, 469 |

## Decision

Not adopted. A silent gateway costs a whole window after the commit, so the two delays add. The model's slowest failover took 66 ms, but real ones
take 90 to 150, which with a window of 402 ms is 492 to 552. A window for each region would confine that to the regions that need it, but not
remove it, and was not built. A refusal for lack of capacity now states the rated power that is on slow links.
