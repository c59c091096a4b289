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
public record UsableEnergy(
    long storedJoules,
    long freeJoules,
    long exportThresholdJoules,
    long importThresholdJoules,
    long exportLimitWatts,
    long importLimitWatts) {
  public static final UsableEnergy ZERO = new UsableEnergy(0, 0, 0, 0, 0, 0);

  /**
   * How far each battery of a group has moved from its present charge. The projection assumes that
   * all discharge the same fraction of their stored energy, or fill the same fraction of their free
   * capacity. The fractions count units of 2^-62, and at least one is 0.
   */
  public record ChargeShift(long dischargedFraction, long chargedFraction) {
    public UsableEnergy applyTo(UsableEnergy present) {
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

  public UsableEnergy add(UsableEnergy other) {
    return new UsableEnergy(
        storedJoules + other.storedJoules,
        freeJoules + other.freeJoules,
        exportThresholdJoules + other.exportThresholdJoules,
        importThresholdJoules + other.importThresholdJoules,
        exportLimitWatts + other.exportLimitWatts,
        importLimitWatts + other.importLimitWatts);
  }

  public UsableEnergy subtract(UsableEnergy other) {
    return new UsableEnergy(
        Math.max(0, storedJoules - other.storedJoules),
        Math.max(0, freeJoules - other.freeJoules),
        exportThresholdJoules - other.exportThresholdJoules,
        importThresholdJoules - other.importThresholdJoules,
        Math.max(0, exportLimitWatts - other.exportLimitWatts),
        Math.max(0, importLimitWatts - other.importLimitWatts));
  }

  /** Returns this storage after charging {@code joules}, or discharging if they are negative. */
  public UsableEnergy addStored(long joules) {
    return new UsableEnergy(
        storedJoules + joules,
        freeJoules - joules,
        exportThresholdJoules,
        importThresholdJoules,
        exportLimitWatts,
        importLimitWatts);
  }

  public UsableEnergy raiseThresholds(long exportJoules, long importJoules) {
    return add(new UsableEnergy(0, 0, exportJoules, importJoules, 0, 0));
  }

  /** Returns as much of a change of the stored energy as fits. */
  public long limitChange(long joules) {
    return Math.min(Math.max(joules, -storedJoules), freeJoules);
  }

  /** Returns the shift that gives these batteries the stored energy of {@code projected}. */
  public ChargeShift computeShiftTo(UsableEnergy projected) {
    long changeJoules = limitChange(projected.storedJoules - storedJoules);
    return new ChargeShift(
        changeJoules < 0 ? Proportions.scaleValue(1L << 62, -changeJoules, storedJoules) : 0,
        changeJoules > 0 ? Proportions.scaleValue(1L << 62, changeJoules, freeJoules) : 0);
  }
}
