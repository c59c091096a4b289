# Ramps near 0 W

## Problem

Inverters deliver nothing below 100 W. Setpoints are in proportion to those at the peak, so a ramp from 0 W to 2,500 W a battery delivered nothing for its first 4%.
That is 0.16% of its energy, but 72 s of a half-hour ramp. All batteries of a split share its points, so they cannot start one after another.

## Options

| Option | Result |
|---|---|
| One more point, at which few batteries run | Not built. The others then start from 0 W at that point, and lose as much |
| A start time for each battery | Not built. It needs another entry format and another setpoint |
| **The lowest tenth runs on fewer batteries, and a step of two points leads to all** | Chosen |

At the step, the first batteries fall from 1,250 W and the others rise from 0 W. The first are slower, which gives an excess of about a tenth of the peak for a second.
That exceeds the loss on a ramp of under 100 s, so those are unchanged. Running the lowest tenth at full setpoints would gain little more, and double that excess.

## Result

Ten batteries follow ramps of 1,000 s from, to and through 0 W exactly from 450 W on, which is 0.9% of the peak (`MinimumSetpointTest`). By that share, the loss is under 0.01% of the energy.

A point that is interpolated between interpolated points has their rounding errors too, and the specification allows 2 W. The simulation found 2.4 W with homes, before this change. A re-split's level at a further
point is now interpolated from the level itself.

## Costs

- Such a ramp needs two more points and columns, and an instruction for now needs a re-split after 250 ms.
- The first batteries move about 4% more of that ramp's energy. They are those with the most to spare.
