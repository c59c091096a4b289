# The cease dialog counted setpoints as batteries

**Found by.** A model that tested the tools of operators and auditors.

**Symptom.** It said "3 of 7 batteries" for a fleet of 5, when two moves took effect during the cease.

**Cause.** An instruction's delivery counts include its re-splits.

**Fix.** If the count exceeds the regions' batteries, the dialog calls them setpoints, and does not take a superseded one for a newer instruction.

**Cost.** None.

**Test.** `ConsoleLabelsTest.doesNotCountTheSetpointsOfAResplitAsBatteries`.

**Later: the dialog stayed amber.** In Chromium against a cluster, the cause was wider than re-splits. A battery that moves or retires leaves its offset in the region, and each later
entry counts that offset as an undelivered setpoint. So every later cease of that region stayed amber: "2 of 3", with 2 batteries.

The counts cannot decide it: 4 stopped of 7 can also hide a battery that no split reached. Leases can, because a superseded setpoint lasts at most `hold_timeout_s`. The dialog now also turns green
once it has seen a quorum and no level for that time plus 2 s, if a setpoint was confirmed and no battery is offline. Such a cease is amber for 17 s. Leaving vacated offsets out of the counts
was rejected: a battery that has just left may still run, and the replicated state does not record when it left. [A later fix](vacated-offset-counts-as-undelivered.md) leaves them out, at that cost.
Test: `ConsoleLabelsTest.turnsGreenOnceAResplitHasStoppedEveryBattery`.
