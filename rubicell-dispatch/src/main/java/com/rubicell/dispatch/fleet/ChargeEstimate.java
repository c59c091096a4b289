package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;

/**
 * Where each battery of a region is within its charge level, as its setpoints imply. The journal
 * shows a whole level less as soon as a battery leaves one, and a split by those figures would
 * drain the wrong batteries. The arrays are by offset, and are never modified.
 *
 * @param states the availability states at {@code timeMillis}
 * @param exportMargins the least distance from the lower end of the level, in units of 2^-24 of the
 *     capacity. It is 0 beyond the end of the array
 * @param importMargins the same for the upper end
 */
public record ChargeEstimate(
    long timeMillis, byte[] states, int[] exportMargins, int[] importMargins) {
  private static final int CAPACITY_BITS = 24;
  private static final int LEVEL_UNITS =
      (1 << CAPACITY_BITS) / RegionAvailability.CHARGE_LEVEL_COUNT;
  private static final long JOULES_PER_WATT_HOUR = 3600;

  /** Creates an estimate that knows only the journaled levels. */
  public static ChargeEstimate createFromLevels(Region region, long timeMillis) {
    return new ChargeEstimate(
        timeMillis,
        Arrays.copyOf(region.getStates(), region.getOffsetCount()),
        new int[0],
        new int[0]);
  }

  /** The energy that setpoints have moved since an estimate. */
  public static final class Change {
    private final Region region;
    private final long[] exportedUnits;
    private final long[] lostUnits;

    public Change(Region region) {
      this.region = region;
      exportedUnits = new long[region.getOffsetCount()];
      lostUnits = new long[region.getOffsetCount()];
    }

    public void addSetpoints(int[] setpoints, long millis) {
      long unitsPerCapacityHour = (millis << CAPACITY_BITS) / (1000 * JOULES_PER_WATT_HOUR);
      for (int offset = 0; offset < Math.min(setpoints.length, lostUnits.length); offset++) {
        int wattHours = setpoints[offset] == 0 ? 0 : region.getCapacityWattHours(offset);
        if (wattHours > 0) {
          long units = setpoints[offset] * unitsPerCapacityHour / wattHours;
          exportedUnits[offset] += units;
          lostUnits[offset] += units > 0 ? 0 : -units - UsableEnergy.deductLoss(-units);
        }
      }
    }
  }

  /** Returns the estimate after {@code change}, within the region's present charge levels. */
  public ChargeEstimate applyChange(Change change, long newTimeMillis) {
    byte[] newStates = Arrays.copyOf(change.region.getStates(), change.lostUnits.length);
    int[] newExportMargins = Arrays.copyOf(exportMargins, newStates.length);
    int[] newImportMargins = Arrays.copyOf(importMargins, newStates.length);
    for (int offset = 0; offset < states.length; offset++) {
      long shiftUnits =
          change.exportedUnits[offset]
              + (long) LEVEL_UNITS
                  * (RegionAvailability.getChargeLevel(newStates[offset])
                      - RegionAvailability.getChargeLevel(states[offset]));
      int maxUnits =
          RegionAvailability.isAvailable(states[offset])
                  && RegionAvailability.isAvailable(newStates[offset])
              ? LEVEL_UNITS
              : 0;
      newExportMargins[offset] =
          Math.clamp(newExportMargins[offset] - shiftUnits - change.lostUnits[offset], 0, maxUnits);
      newImportMargins[offset] = Math.clamp(newImportMargins[offset] + shiftUnits, 0, maxUnits);
    }
    return new ChargeEstimate(newTimeMillis, newStates, newExportMargins, newImportMargins);
  }

  /** Returns the energy that a battery can move beyond what its journaled level guarantees. */
  public long computeMarginJoules(Direction direction, int offset, long capacityWattHours) {
    int[] margins = direction == Direction.EXPORT ? exportMargins : importMargins;
    return offset < margins.length
        ? (margins[offset] * capacityWattHours * JOULES_PER_WATT_HOUR) >> CAPACITY_BITS
        : 0;
  }

  /** Returns the energy that each battery can move. One without capacity has far less than any. */
  public long[] listUsableJoules(Direction direction, Region region) {
    long[] joules = new long[states.length];
    for (int offset = 0; offset < joules.length; offset++) {
      int wattHours = region.getCapacityWattHours(offset);
      joules[offset] =
          wattHours == 0
              ? Long.MIN_VALUE / 2
              : computeMarginJoules(direction, offset, wattHours)
                  + UsableEnergy.computeJoules(
                      direction, RegionAvailability.getChargeLevel(states[offset]), wattHours);
    }
    return joules;
  }
}
