package com.rubicell.dispatch.delivery.message;

/**
 * Sums over a region's batteries. The first two describe their present output, and the others the
 * output at which they will settle under their present commands. Export is positive.
 *
 * @param deliveredWatts the output of those whose reading names an instruction. A battery without a
 *     recent reading is assumed to deliver what it has confirmed.
 * @param uninstructedWatts the output of those whose reading names none
 * @param homeWatts the own use of the {@link OwnUseState#MEASURED} ones, and the output of failed
 *     ones
 * @param unmovedWatts the part of {@code homeWatts} that has not moved since it ignored a setpoint
 * @param commandWatts the setpoints of those that have a recent reading and have not failed
 * @param failedCommandWatts the magnitudes of the setpoints that failed ones still have
 * @param scaled those whose output is in proportion to their setpoint, with an extraordinary gain
 * @param fixed those whose output does not depend on their setpoint
 * @param late those whose output has not moved in time, but may still do so
 * @param spareWitnessCount the batteries that were lately asked to respond, less those that are
 *     needed to show that the late ones are not merely slow
 */
public record RegionOutput(
    long deliveredWatts,
    long uninstructedWatts,
    long homeWatts,
    long unmovedWatts,
    long commandWatts,
    long failedCommandWatts,
    Gain gain,
    Deviation scaled,
    Deviation fixed,
    Deviation late,
    int spareWitnessCount) {
  /** A gain is an output divided by its setpoint, in units of 1 / {@code GAIN_SCALE}. */
  public static final int GAIN_SCALE = 1 << 16;

  /** Inverters have a gain in this range at any power. Another is a limit or a fault. */
  public static final int MIN_ORDINARY_GAIN = GAIN_SCALE * 90 / 100;

  public static final int MAX_ORDINARY_GAIN = GAIN_SCALE * 105 / 100;

  /** An output beyond this range of gains is taken as fixed. It also bounds the trim. */
  public static final int MIN_GAIN = GAIN_SCALE * 2 / 5;

  public static final int MAX_GAIN = GAIN_SCALE * 2;

  public static final RegionOutput ZERO = ofPowers(0, 0, 0);

  /**
   * Sums over the batteries whose gain is measured and ordinary.
   *
   * @param weightWatts the magnitudes of their setpoints, each reduced by its gain's uncertainty
   * @param outputWatts each weight times its gain
   * @param errorWatts each weight times the greatest error of its gain
   */
  public record Gain(long weightWatts, long outputWatts, long errorWatts, int batteryCount) {
    static final Gain ZERO = new Gain(0, 0, 0, 0);

    Gain add(Gain other, int sign) {
      return new Gain(
          weightWatts + sign * other.weightWatts,
          outputWatts + sign * other.outputWatts,
          errorWatts + sign * other.errorWatts,
          batteryCount + sign * other.batteryCount);
    }
  }

  /**
   * Sums over batteries that do not follow with an ordinary gain.
   *
   * @param outputWatts the output that is a response to their setpoints
   * @param stuckWatts the output that no setpoint asks for
   */
  public record Deviation(long commandWatts, long outputWatts, long stuckWatts, int batteryCount) {
    public static final Deviation ZERO = new Deviation(0, 0, 0, 0);

    public Deviation add(Deviation other, int sign) {
      return new Deviation(
          commandWatts + sign * other.commandWatts,
          outputWatts + sign * other.outputWatts,
          stuckWatts + sign * other.stuckWatts,
          batteryCount + sign * other.batteryCount);
    }
  }

  /** Returns sums that are all 0, except the first three. */
  public static RegionOutput ofPowers(long deliveredWatts, long uninstructedWatts, long homeWatts) {
    Deviation none = Deviation.ZERO;
    return new RegionOutput(
        deliveredWatts, uninstructedWatts, homeWatts, 0, 0, 0, Gain.ZERO, none, none, none, 0);
  }

  /** Returns the fixed batteries, with the late ones if enough others are on time. */
  public Deviation sumUnresponsive() {
    return spareWitnessCount >= 0 ? fixed.add(late, 1) : fixed;
  }

  /** Returns the output that no setpoint asks for. */
  public long sumReleasedWatts() {
    return homeWatts + sumUnresponsive().stuckWatts();
  }

  /** Returns the part of that output which ignores setpoints. */
  public long sumUnmovedWatts() {
    return unmovedWatts + sumUnresponsive().stuckWatts();
  }

  public RegionOutput add(RegionOutput other) {
    return add(other, 1);
  }

  public RegionOutput subtract(RegionOutput other) {
    return add(other, -1);
  }

  public RegionOutput add(RegionOutput other, int sign) {
    return new RegionOutput(
        deliveredWatts + sign * other.deliveredWatts,
        uninstructedWatts + sign * other.uninstructedWatts,
        homeWatts + sign * other.homeWatts,
        unmovedWatts + sign * other.unmovedWatts,
        commandWatts + sign * other.commandWatts,
        failedCommandWatts + sign * other.failedCommandWatts,
        gain.add(other.gain, sign),
        scaled.add(other.scaled, sign),
        fixed.add(other.fixed, sign),
        late.add(other.late, sign),
        spareWitnessCount + sign * other.spareWitnessCount);
  }
}
