package com.rubicell.dispatch;

import com.rubicell.dispatch.split.Direction;
import com.rubicell.dispatch.split.Proportions;

/**
 * The usable energy of a group of batteries.
 *
 * @param storedJoules what they can export
 * @param freeJoules what they can import
 * @param exportThresholdJoules what those at the lowest charge level may have to import before they
 *     can export
 * @param importThresholdJoules what those at the highest may have to export before they can import
 * @param exportLimitWatts the sum of their power limits for export
 * @param importLimitWatts the same for import
 */
public record Storage(
    long storedJoules,
    long freeJoules,
    long exportThresholdJoules,
    long importThresholdJoules,
    long exportLimitWatts,
    long importLimitWatts) {
  public static final Storage ZERO = new Storage(0, 0, 0, 0, 0, 0);

  /**
   * How far each battery of a group has moved from its present charge. The projection assumes that
   * all discharge the same fraction of their stored energy, or fill the same fraction of their free
   * capacity. The fractions count units of 2^-62, and at least one is 0.
   */
  public record ChargeShift(long dischargedFraction, long chargedFraction) {
    public Storage applyTo(Storage present) {
      return present.addStored(
          multiplyRounded(present.freeJoules, chargedFraction)
              - multiplyRounded(present.storedJoules, dischargedFraction));
    }

    private static long multiplyRounded(long joules, long fraction) {
      return (Math.multiplyHigh(8 * joules, fraction) + 1) >> 1;
    }
  }

  public long getUsableJoules(Direction direction) {
    return direction == Direction.EXPORT ? storedJoules : freeJoules;
  }

  public Storage add(Storage other) {
    return new Storage(
        storedJoules + other.storedJoules,
        freeJoules + other.freeJoules,
        exportThresholdJoules + other.exportThresholdJoules,
        importThresholdJoules + other.importThresholdJoules,
        exportLimitWatts + other.exportLimitWatts,
        importLimitWatts + other.importLimitWatts);
  }

  public Storage subtract(Storage other) {
    return new Storage(
        Math.max(0, storedJoules - other.storedJoules),
        Math.max(0, freeJoules - other.freeJoules),
        exportThresholdJoules - other.exportThresholdJoules,
        importThresholdJoules - other.importThresholdJoules,
        Math.max(0, exportLimitWatts - other.exportLimitWatts),
        Math.max(0, importLimitWatts - other.importLimitWatts));
  }

  /** Returns this storage after charging {@code joules}, or discharging if they are negative. */
  public Storage addStored(long joules) {
    return new Storage(
        storedJoules + joules,
        freeJoules - joules,
        exportThresholdJoules,
        importThresholdJoules,
        exportLimitWatts,
        importLimitWatts);
  }

  public Storage raiseThresholds(long exportJoules, long importJoules) {
    return add(new Storage(0, 0, exportJoules, importJoules, 0, 0));
  }

  /** Returns as much of a change of the stored energy as fits. */
  public long limitChange(long joules) {
    return Math.min(Math.max(joules, -storedJoules), freeJoules);
  }

  /** Returns the shift that gives these batteries the stored energy of {@code projected}. */
  public ChargeShift computeShiftTo(Storage projected) {
    long changeJoules = limitChange(projected.storedJoules - storedJoules);
    return new ChargeShift(
        changeJoules < 0 ? Proportions.scaleValue(1L << 62, -changeJoules, storedJoules) : 0,
        changeJoules > 0 ? Proportions.scaleValue(1L << 62, changeJoules, freeJoules) : 0);
  }
}
