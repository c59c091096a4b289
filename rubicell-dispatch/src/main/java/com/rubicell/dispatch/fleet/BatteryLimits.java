package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.BitSet;

/**
 * The tightest values that restrictions give a region's batteries at any time of a span. Each array
 * has a row for each restricted battery. Holders never modify them, and they are compared by
 * identity.
 *
 * @param offsets distinct
 * @param releasedOffsets the batteries that have opted out, which must follow no setpoint
 */
public record BatteryLimits(
    int[] offsets,
    int[] exportWatts,
    int[] importWatts,
    int[] reserveWattHours,
    BitSet releasedOffsets) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final BatteryLimits NONE =
      new BatteryLimits(new int[0], new int[0], new int[0], new int[0], new BitSet());

  public boolean isEmpty() {
    return offsets.length == 0;
  }

  public int[] getWatts(Direction direction) {
    return direction == Direction.EXPORT ? exportWatts : importWatts;
  }

  /** Counts the batteries that have a limit or, for export, a reserve. */
  public int countRestricted(Direction direction) {
    int count = 0;
    for (int row = 0; row < offsets.length; row++) {
      boolean hasReserve = direction == Direction.EXPORT && reserveWattHours[row] > 0;
      count += hasReserve || getWatts(direction)[row] != UNLIMITED ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the charge level at which a battery stops exporting. It enters that level at least an
   * eighth of a level above the row's reserve.
   *
   * @param capacityWattHours the capacity above {@code enrolledReserveWattHours}
   */
  int computeReserveLevel(int row, int enrolledReserveWattHours, int capacityWattHours) {
    long addedWattHours = (long) reserveWattHours[row] - enrolledReserveWattHours;
    return addedWattHours <= 0 || capacityWattHours == 0
        ? 0
        : (int)
            Math.min(
                RegionAvailability.CHARGE_LEVEL_COUNT - 1,
                (8 * RegionAvailability.CHARGE_LEVEL_COUNT * addedWattHours / capacityWattHours + 1)
                    / 8);
  }
}
