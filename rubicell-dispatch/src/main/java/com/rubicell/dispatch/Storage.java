package com.rubicell.dispatch;

/**
 * The usable energy of a group of batteries.
 *
 * @param storedJoules what they can export
 * @param freeJoules what they can import
 */
record Storage(long storedJoules, long freeJoules) {
  static final Storage ZERO = new Storage(0, 0);

  /**
   * How far each battery of a group has moved from its present charge. The projection assumes that
   * all discharge the same fraction of their stored energy, or fill the same fraction of their free
   * capacity. The fractions count units of 2^-62, and at least one is 0.
   */
  record ChargeShift(long dischargedFraction, long chargedFraction) {
    Storage applyTo(Storage present) {
      return present.addStored(
          multiplyRounded(present.freeJoules, chargedFraction)
              - multiplyRounded(present.storedJoules, dischargedFraction));
    }

    private static long multiplyRounded(long joules, long fraction) {
      return (Math.multiplyHigh(8 * joules, fraction) + 1) >> 1;
    }
  }

  static Storage ofRegion(Region region) {
    return new Storage(
        region.sumUsableJoules(Direction.EXPORT), region.sumUsableJoules(Direction.IMPORT));
  }

  static Storage ofBattery(Region region, int offset) {
    return new Storage(
        region.getUsableJoules(offset, Direction.EXPORT),
        region.getUsableJoules(offset, Direction.IMPORT));
  }

  long getUsableJoules(Direction direction) {
    return direction == Direction.EXPORT ? storedJoules : freeJoules;
  }

  Storage add(Storage other) {
    return new Storage(storedJoules + other.storedJoules, freeJoules + other.freeJoules);
  }

  Storage subtract(Storage other) {
    return new Storage(
        Math.max(0, storedJoules - other.storedJoules), Math.max(0, freeJoules - other.freeJoules));
  }

  /** Returns this storage after charging {@code joules}, or discharging if they are negative. */
  Storage addStored(long joules) {
    return new Storage(storedJoules + joules, freeJoules - joules);
  }

  /** Returns as much of a change of the stored energy as fits. */
  long limitChange(long joules) {
    return Math.min(Math.max(joules, -storedJoules), freeJoules);
  }

  /** Returns the shift that gives these batteries the stored energy of {@code projected}. */
  ChargeShift computeShiftTo(Storage projected) {
    long changeJoules = limitChange(projected.storedJoules - storedJoules);
    return new ChargeShift(
        changeJoules < 0 ? Proportions.scaleValue(1L << 62, -changeJoules, storedJoules) : 0,
        changeJoules > 0 ? Proportions.scaleValue(1L << 62, changeJoules, freeJoules) : 0);
  }
}
