package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Batteries that the leader found offline. In the period's windows that start after this entry,
 * settlement assumes that they deliver nothing, and not that they oppose the instruction.
 */
@Since(6)
public record OfflineBatteries(String caller, long period, int[] batteryIndexes)
    implements DispatchEntry {
  /** At most one in this many of a region's batteries counts as offline in a period. */
  public static final int BATTERIES_PER_OFFLINE_BATTERY = 10;

  public OfflineBatteries {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
