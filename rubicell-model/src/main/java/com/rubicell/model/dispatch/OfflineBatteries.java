package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Batteries that the leader found offline. Settlement assumes that they deliver nothing, and not
 * that they oppose the instruction.
 *
 * @param ownUseWatts each battery's last measured output without a setpoint, or empty for 0 W
 */
@Since(6)
public record OfflineBatteries(
    String caller, long period, int[] batteryIndexes, @Since(7) int[] ownUseWatts)
    implements DispatchEntry {
  /**
   * Before the own-use rule, at most one in this many of a region's batteries counts as offline.
   */
  public static final int BATTERIES_PER_OFFLINE_BATTERY = 10;

  public OfflineBatteries {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
    if (ownUseWatts.length > 0) {
      Fields.requireEqual("ownUseWatts.length", ownUseWatts.length, batteryIndexes.length);
    }
  }

  /** Returns the own use of the battery at {@code position} of {@code batteryIndexes}. */
  public int getOwnUseWatts(int position) {
    return ownUseWatts.length == 0 ? 0 : ownUseWatts[position];
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
