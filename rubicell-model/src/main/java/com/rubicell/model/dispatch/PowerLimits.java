package com.rubicell.model.dispatch;

/**
 * A battery's present power limits in one byte: export in the low four bits, and import in the high
 * four. Each is a reduction of the rating in fourteenths, or 15 if the battery was found to deliver
 * nothing in that direction.
 */
public final class PowerLimits {
  public static final byte NONE = 0;
  public static final byte FAILED_IN_BOTH_DIRECTIONS = (byte) 0xFF;

  private static final int STEP_COUNT = 14;
  private static final int FAILED = 15;

  private PowerLimits() {}

  /**
   * Returns the limits of a battery that declares {@code limitWatts} in the direction of {@code
   * sign}.
   */
  public static byte createDeclared(int sign, int limitWatts, int ratedWatts) {
    int reduction =
        limitWatts >= ratedWatts
            ? 0
            : STEP_COUNT - (int) ((long) STEP_COUNT * limitWatts / ratedWatts);
    return (byte) (reduction << getShift(sign));
  }

  public static byte createFailed(int sign) {
    return (byte) (FAILED << getShift(sign));
  }

  /** Returns the stricter limit of each direction. */
  public static byte combineLimits(byte firstLimits, byte secondLimits) {
    return (byte)
        (Math.max(firstLimits & 0x0F, secondLimits & 0x0F)
            | Math.max(firstLimits & 0xF0, secondLimits & 0xF0));
  }

  /** Returns {@code limits} without the declared ones. */
  public static byte selectFailures(byte limits) {
    return combineLimits(
        getReduction(limits, 1) == FAILED ? createFailed(1) : NONE,
        getReduction(limits, -1) == FAILED ? createFailed(-1) : NONE);
  }

  /** Returns what remains of {@code ratedWatts} in the direction of {@code sign}. */
  public static int applyLimit(byte limits, int sign, int ratedWatts) {
    return (int)
        ((long) ratedWatts * Math.max(0, STEP_COUNT - getReduction(limits, sign)) / STEP_COUNT);
  }

  private static int getReduction(byte limits, int sign) {
    return (limits >> getShift(sign)) & FAILED;
  }

  private static int getShift(int sign) {
    return sign > 0 ? 0 : 4;
  }
}
