package com.rubicell.settler.signing;

import com.rubicell.journal.EntryHeader;

/** Names what settlers sign: a seal's checkpoint, or the revision of one period that it yields. */
public record SubjectId(long sealNumber, long period) {
  public static SubjectId forCheckpoint(long sealNumber) {
    return new SubjectId(sealNumber, EntryHeader.NO_PERIOD);
  }

  public boolean isCheckpoint() {
    return period == EntryHeader.NO_PERIOD;
  }

  @Override
  public String toString() {
    return (isCheckpoint() ? "the checkpoint" : "period " + period) + " at seal " + sealNumber;
  }
}
