# After a lost move, a restore gave one battery's availability to another

**Found by.** A model that read the restore code. A unit test reproduced it.

**Symptom.** A gap held the move that gave a battery offset 1 of a region. The next enrolment took that offset, and with it the moved battery's availability and power limits.

**Cause.** A kept entry was checked only for offsets beyond the region's end. Unlike a battery index, an offset is not named by the entry that assigns it.

**Fix.** After a gap, those entries keep only the offsets that existed before it. Gateways report the other batteries again.

**Cost.** The restored journal lacks the availability of batteries that joined a region after the gap. Settlement does not read it.

**Test.** `ClusterRestorerTest.removesTheChangesOfOffsetsThatALostMoveMayHaveShifted`.
