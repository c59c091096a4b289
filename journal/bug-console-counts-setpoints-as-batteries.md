# The cease dialog counted setpoints as batteries

**Found by.** A model that tested the tools of operators and auditors.

**Symptom.** It said "3 of 7 batteries" for a fleet of 5, when two moves took effect during the cease.

**Cause.** An instruction's delivery counts include its re-splits.

**Fix.** If the count exceeds the regions' batteries, the dialog calls them setpoints, and does not take a superseded one for a newer instruction.

**Cost.** After such a re-split the dialog can stay amber although all batteries have stopped, as it could before.

**Test.** `ConsoleLabelsTest.doesNotCountTheSetpointsOfAResplitAsBatteries`.

**Still open.** The counts cannot decide it. For 5 batteries, 6 stopped and 4 superseded setpoints can mean that a re-split stopped them all, or that a newer cease took over 2 that it never reached.
Green must mean that all have stopped, so the dialog stays amber. A fix needs the counts of the last split by themselves in the replicated state.
`ConsoleLabelsTest.turnsGreenOnceAResplitHasStoppedEveryBattery` is expected to fail.
