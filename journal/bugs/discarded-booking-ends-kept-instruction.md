# After a gap, a discarded booking ended a kept instruction early

## Found

A model that tested the core read it in `restore --accept-gaps`. A test confirmed it: an instruction that ran for 31 s, until a booking
started, was in force for 1 s in the restored journal, and so was billed for 1 s.

## Cause

An instruction that depended on a lost entry became a cease at its entry's time. That is too early for a booking. A cease also removes
every later booking, which an instruction under the span rule leaves in force. A cancellation whose stops included a lost battery became
a cease of all regions.

## Fix

The replacement is the same kind of entry with the same span, at 0 W and a price of 0. It therefore makes exactly the cuts of the
original. Such a cancellation is kept, without its stops.

## Cost

The readings that name a discarded instruction are attributed to its replacement for the whole span, and earn nothing. If the ruleset
with the span rule was lost too, the replacement ends everything from its start, and a cancellation still becomes a cease of all.

## Test

`RestoreGapSpansTest`.

## A regression under gb-balancing

A model that tested the restore then saw a cancelled booking, 10 kW from a baseline of -1 MW, paid the spread on the whole megawatt.
`gb-balancing` ignores an instruction's price and measures it against the baseline, so it took the 0 W for an acceptance.

If the span overlaps a period of `gb-balancing`, the replacement is now a cease at the original's start, which is no accepted span
(`replacesADiscardedInstructionWithACeaseAtItsStartUnderGbBalancing`). An instruction that was running keeps its true end.

That cease also ended the kept bookings after the original's end, because the released algorithm makes its cut infinite. Two more replacements are unpaid: no
entry, and a span in which no second starts. Where a cease would cut more than the original did, the restore now takes the first of those that makes exactly its cuts
(`keepsALaterBookingUnderGbBalancing`, `endsARunningInstructionAndKeepsALaterBookingUnderGbBalancing`). Both were first run without the fix in a later review, and failed.
The next test fails if a span of 1 ms may start on a whole second.

Still open: an instruction that delayed or removed a booking, or cut another instruction on a whole second, needs a cut in which a second starts, and every such span is paid.
It still becomes a cease (`keepsALaterBookingIfTheDiscardedInstructionStartsOnAWholeSecond`, expected to fail). Starting 1 ms early was rejected, because a booking at a period's start
would then fix the prices of the period before. Keeping the original's levels was not tried: it needs invented setpoints,
and would bill an instruction that the report lists as lost. A `gb-balancing` ruleset that is published after the discarded entry is not considered.
