package com.rubicell.dispatch.split;

import static com.rubicell.dispatch.delivery.message.RegionOutput.GAIN_SCALE;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MAX_GAIN;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MAX_ORDINARY_GAIN;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MIN_GAIN;
import static com.rubicell.dispatch.delivery.message.RegionOutput.MIN_ORDINARY_GAIN;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.delivery.message.RegionOutput.Deviation;
import java.math.BigInteger;

/**
 * Gives the setpoints at which one region's held batteries deliver a power, from the gateways'
 * predictions. A battery that has no measured gain is assumed to be like the others. See
 * journal/control-loop.md.
 */
final class LossEstimate {
  /** The errors of the batteries' gains cancel by the square root of their count over this. */
  private static final int ERROR_MARGIN_FACTOR = 3;

  /** The mean of the ordinary gains. */
  private long gain = GAIN_SCALE;

  private long measuredWatts;
  private long commandWatts;
  private Deviation scaled = Deviation.ZERO;
  private Deviation fixed = Deviation.ZERO;

  /** The magnitude of the least output for which the present deviations have been predicted. */
  private long minOutputWatts;

  /** Starts from setpoints of {@code setpointWatts} that were expected to give {@code watts}. */
  void restoreLoss(long setpointWatts, long watts) {
    long restoredGain = GAIN_SCALE * watts / setpointWatts;
    if (isOrdinary(restoredGain)) {
      gain = restoredGain;
    } else {
      commandWatts = setpointWatts;
      // The gain applies to the whole region, as that of several batteries does.
      scaled = new Deviation(setpointWatts, watts, 0, /* batteryCount= */ 2);
      minOutputWatts = Math.abs(watts) * 4 / 5;
    }
  }

  /** {@code isStuckReleased} says that the output of stuck inverters counts as released output. */
  void updateEstimate(RegionOutput output, boolean isStuckReleased) {
    updateGain(output.gain());
    boolean continuesDeviation =
        scaled.batteryCount() + fixed.batteryCount() > 0
            && Long.signum(commandWatts) == Long.signum(output.commandWatts());
    commandWatts = output.commandWatts();
    scaled = output.scaled();
    fixed = output.sumUnresponsive();
    if (!isStuckReleased) {
      long outputWatts = fixed.outputWatts() + fixed.stuckWatts();
      fixed = new Deviation(fixed.commandWatts(), outputWatts, 0, fixed.batteryCount());
    }
    long outputWatts = Math.min(Math.abs(predictOutputWatts()), Math.abs(commandWatts));
    minOutputWatts = continuesDeviation ? Math.min(minOutputWatts, outputWatts) : outputWatts;
  }

  /** Returns the setpoints that give {@code requiredWatts}, as a multiple of it like a gain. */
  long computeSetpointRatio(long requiredWatts) {
    long watts = Long.signum(commandWatts) * requiredWatts;
    // Power below what was delivered may escape a limit, and far more uses other batteries.
    if (watts <= 0 || watts < minOutputWatts * 9 / 10 || watts > 2 * Math.abs(commandWatts)) {
      long totalGain = commandWatts == 0 ? gain : GAIN_SCALE * predictOutputWatts() / commandWatts;
      return (long) GAIN_SCALE * GAIN_SCALE / (isOrdinary(totalGain) ? totalGain : gain);
    }
    long setpointWatts =
        commandWatts + GAIN_SCALE * (requiredWatts - predictOutputWatts()) / getUnmeasuredGain();
    return Math.clamp(
        GAIN_SCALE * setpointWatts / requiredWatts,
        (long) GAIN_SCALE * GAIN_SCALE / MAX_GAIN,
        (long) GAIN_SCALE * GAIN_SCALE / MIN_GAIN);
  }

  /** Changes the gain only if the measured batteries rule it out. */
  private void updateGain(RegionOutput.Gain sums) {
    measuredWatts = sums.weightWatts();
    int rootCount = BigInteger.valueOf(Math.max(0, sums.batteryCount())).sqrt().intValue();
    long marginWatts =
        sums.errorWatts() * ERROR_MARGIN_FACTOR / Math.max(ERROR_MARGIN_FACTOR, rootCount);
    if (measuredWatts > 0
        && Math.abs(sums.outputWatts() - gain * measuredWatts / GAIN_SCALE) > marginWatts) {
      // The gain is 1 if possible. The further that is outside the margin, the nearer the mean.
      long lossWatts = measuredWatts - sums.outputWatts();
      long maxLossWatts = 2 * Math.max(0, Math.abs(lossWatts) - marginWatts);
      gain =
          GAIN_SCALE
              - GAIN_SCALE * Math.clamp(lossWatts, -maxLossWatts, maxLossWatts) / measuredWatts;
    }
  }

  /** Returns by how much the output will settle below the present setpoints, with their sign. */
  long predictLossWatts() {
    return commandWatts - predictOutputWatts();
  }

  private long predictOutputWatts() {
    long otherWatts = commandWatts - scaled.commandWatts() - fixed.commandWatts();
    long ordinaryWatts = Long.signum(otherWatts) * measuredWatts;
    return (getUnmeasuredGain() * (otherWatts - ordinaryWatts) + gain * ordinaryWatts) / GAIN_SCALE
        + scaled.outputWatts()
        + fixed.outputWatts();
  }

  /** Returns the extraordinary gain if most of the power has it, and not just one battery. */
  private long getUnmeasuredGain() {
    long scaledWatts = Math.abs(scaled.commandWatts());
    return scaled.batteryCount() > 1
            && scaledWatts > 2 * measuredWatts
            && 2 * scaledWatts > Math.abs(commandWatts - fixed.commandWatts())
        ? Math.clamp(GAIN_SCALE * scaled.outputWatts() / scaled.commandWatts(), MIN_GAIN, MAX_GAIN)
        : gain;
  }

  private static boolean isOrdinary(long gain) {
    return gain >= MIN_ORDINARY_GAIN && gain <= MAX_ORDINARY_GAIN;
  }
}
