package com.rubicell.dispatch.market;

import com.rubicell.model.dispatch.Span;
import java.util.BitSet;
import java.util.OptionalLong;

/** What the leader knows of its regions' output and instructions. */
public interface OutputSource {
  /**
   * Returns the output without setpoints, with the stored own use of each battery that does not
   * report. It is empty if none reports, unless all are offline and some have such a value.
   */
  OptionalLong findReleasedWatts(int regionIndex);

  /** Returns the batteries that a reserve holds at 0 W while their region has no instruction. */
  BitSet findReserveHeldOffsets(int regionIndex, long timeMillis);

  /** Returns whether an instruction is or will be in force during a part of {@code span}. */
  boolean hasLevel(int regionIndex, Span span);

  /**
   * Returns the last time until {@code timeMillis} at which the region followed an instruction. It
   * may be 0 if an earlier call has returned that time.
   */
  long getLastInstructedMillis(int regionIndex, long timeMillis);
}
