# A move that was undone left its region at 0 W

- **Found by** a model that tested dispatch.
- **Symptom.** A wrong import was corrected in the same period. A booking across the period's end then delivered 0 W, with all batteries available.
- **Cause.** Both moves took effect, so each battery counted as having arrived after the instruction's start. Capacity and warnings saw no move.
- **Fix.** After the entry of type 46, a move is skipped if the battery's last change for that period gives it another region. Its session stays open.
- **Cost.** None beyond that entry.
- **Test.** `PeriodStartTest.keepsBatteriesWhoseMoveWasUndone`.
