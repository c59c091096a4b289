# Replaced instructions and missed stops had no event

**Found by** a model that sent twenty instructions 1.2 s apart, which no battery applied. A cancellation, and a cease that missed only some regions, were known cases.

**Cause.** Each instruction was judged alone, and a span under 3 s was excused, because a burst skips instructions. Regions were judged separately only for power, and a cancellation was not tracked.

**Fix.** Every ended span is decided for its region, once its setpoints are final. `DeliveryGaps` holds each region's run of adjacent spans without delivery, and a span is missed if that run has
reached 3 s by its end. A cancellation's stops are spans like those of a cease.

**What the first fix missed.** It took any idle battery as evidence of a stop. The unit tests disconnected whole regions and passed. On a running cluster, a sparse split had given
power to one battery of four, and the three idle ones hid the missed stop. A stop now keeps the setpoints that it replaces, and idle batteries count only if they include all that had power.
Those columns are decoded only if no battery confirms.

**Rejected by argument.**

- Also reporting the spans of a run's first 3 s. Every skipped instruction of a burst would have to wait for its successors' outcomes.
- Checking that a brief instruction's confirmed setpoints had power. That decodes a column for every instruction on every replica, and keeps the columns in snapshots during a fault. Any confirmation counts instead.

**Tests.** `UnsentInstructionTest`: the replaced instructions, the cancellation, the cease in two regions, and a delivered stream that gets no event.
