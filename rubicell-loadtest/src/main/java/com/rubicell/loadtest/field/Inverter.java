package com.rubicell.loadtest.field;

import com.rubicell.loadtest.workload.Range;
import com.rubicell.model.csv.FleetRow;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Converts one battery's commanded power to its output, and tracks its charge. Export is positive.
 */
public final class Inverter {
  private static final long MILLIJOULES_PER_WATT_HOUR = 3_600_000;

  private final BatteryModel model;
  private final FleetRow battery;
  private final RandomGenerator random;
  private final long deadTimeMillis;
  private final double rampMillisPerWatt;
  private final double gain;
  private final double reserveMillijoules;

  /**
   * Pairs of the time at which a command takes effect and the bits of its watts. Null without dead
   * time.
   */
  private final @Nullable LongArrayFIFOQueue delayedCommands;

  /** The output of an inverter that ignores its commands, or NaN. */
  private final double stuckWatts;

  private final int meterStepJoules;

  private long uncountedJoules;
  private long timeMillis;
  private double newestCommandWatts;
  private double effectiveCommandWatts;
  private double outputWatts;
  private double chargeMillijoules;
  private double ratingFactor;
  private long ratingChangeMillis;

  public Inverter(BatteryModel model, FleetRow battery, RandomGenerator random) {
    this.model = model;
    this.battery = battery;
    this.random = random;
    Range deadTimeSeconds =
        drawChance(model.slowPercent()) ? model.slowDeadTimeSeconds() : model.deadTimeSeconds();
    deadTimeMillis = Math.round(1_000 * deadTimeSeconds.drawValue(random));
    delayedCommands = deadTimeMillis == 0 ? null : new LongArrayFIFOQueue();
    int fullPowerWatts =
        Math.max(1, Math.max(battery.maxChargeWatts(), battery.maxDischargeWatts()));
    rampMillisPerWatt = 1_000 * model.rampSeconds().drawValue(random) / fullPowerWatts;
    gain = drawChance(model.failedPercent()) ? 0 : model.outputPercent().drawValue(random) / 100;
    reserveMillijoules =
        drawChance(model.reserveSharePercent())
            ? getCapacityMillijoules() * model.reservePercent().drawValue(random) / 100
            : 0;
    setChargeWattHours(battery.initialChargeWattHours());
    drawDerating();
    // A random phase, so that the fleet does not change its ratings together.
    ratingChangeMillis = (long) (ratingChangeMillis * random.nextDouble());
    // Without these parameters nothing more is drawn, so that a seed gives the same fleet as ever.
    stuckWatts =
        model.stuckPercent() > 0 && drawChance(model.stuckPercent())
            ? random.nextInt(-battery.maxChargeWatts(), battery.maxDischargeWatts() + 1)
            : Double.NaN;
    meterStepJoules =
        model.meterStepJoules() > 1 && drawChance(model.meterStepPercent())
            ? (int) model.meterStepJoules()
            : 1;
    uncountedJoules = meterStepJoules > 1 ? random.nextInt(meterStepJoules) : 0;
  }

  /** Makes the inverter start at the output that it has after following {@code watts} for long. */
  public void settleAt(int watts) {
    newestCommandWatts = watts;
    effectiveCommandWatts = watts;
    outputWatts = computeTargetWatts();
  }

  /** Adds energy to the meter's counter, and returns by how much its whole steps have changed. */
  public int countEnergy(int joules) {
    long totalJoules = uncountedJoules + joules;
    uncountedJoules = Math.floorMod(totalJoules, meterStepJoules);
    return (int) (totalJoules - uncountedJoules);
  }

  public int getChargeWattHours() {
    return (int) (chargeMillijoules / MILLIJOULES_PER_WATT_HOUR);
  }

  public void setChargeWattHours(int chargeWattHours) {
    chargeMillijoules = (double) chargeWattHours * MILLIJOULES_PER_WATT_HOUR;
  }

  /**
   * Advances by a positive {@code durationMillis}, over which {@code commandedMillijoules} are
   * spread evenly, and returns the exported millijoules.
   */
  public long advanceTime(long durationMillis, long commandedMillijoules) {
    if (timeMillis >= ratingChangeMillis) {
      drawDerating();
    }
    double commandWatts = (double) commandedMillijoules / durationMillis;
    long endMillis = timeMillis + durationMillis;
    double outputMillijoules = 0;
    if (delayedCommands == null) {
      effectiveCommandWatts = commandWatts;
    } else {
      if (commandWatts != newestCommandWatts) {
        newestCommandWatts = commandWatts;
        delayedCommands.enqueue(timeMillis + deadTimeMillis);
        delayedCommands.enqueue(Double.doubleToRawLongBits(commandWatts));
      }
      while (!delayedCommands.isEmpty() && delayedCommands.firstLong() < endMillis) {
        outputMillijoules += rampOutput(delayedCommands.dequeueLong());
        effectiveCommandWatts = Double.longBitsToDouble(delayedCommands.dequeueLong());
      }
    }
    return transferEnergy(outputMillijoules + rampOutput(endMillis));
  }

  /**
   * Moves the output toward the effective command until {@code endMillis}, and returns its
   * integral.
   */
  private double rampOutput(long endMillis) {
    long durationMillis = endMillis - timeMillis;
    timeMillis = endMillis;
    double changeWatts = computeTargetWatts() - outputWatts;
    double rampMillis = Math.abs(changeWatts) * rampMillisPerWatt;
    if (rampMillis > durationMillis) {
      changeWatts *= durationMillis / rampMillis;
      rampMillis = (double) durationMillis;
    }
    outputWatts += changeWatts;
    return outputWatts * durationMillis - changeWatts * rampMillis / 2;
  }

  private double computeTargetWatts() {
    boolean isStuck = !Double.isNaN(stuckWatts);
    if (!isStuck && Math.abs(effectiveCommandWatts) < model.minOutputWatts()) {
      return 0;
    }
    double maxExportWatts =
        chargeMillijoules > reserveMillijoules ? battery.maxDischargeWatts() * ratingFactor : 0;
    double maxImportWatts =
        chargeMillijoules < getCapacityMillijoules() ? battery.maxChargeWatts() * ratingFactor : 0;
    return Math.clamp(
        isStuck ? stuckWatts : effectiveCommandWatts * gain, -maxImportWatts, maxExportWatts);
  }

  /** Returns the part of {@code outputMillijoules} that the charge allows. */
  private long transferEnergy(double outputMillijoules) {
    double oneWayEfficiency = Math.sqrt(model.efficiencyPercent() / 100);
    double chargePerOutput = outputMillijoules > 0 ? 1 / oneWayEfficiency : oneWayEfficiency;
    double previousMillijoules = chargeMillijoules;
    chargeMillijoules =
        Math.clamp(
            previousMillijoules - outputMillijoules * chargePerOutput,
            Math.min(previousMillijoules, reserveMillijoules),
            getCapacityMillijoules());
    return Math.round((previousMillijoules - chargeMillijoules) / chargePerOutput);
  }

  private void drawDerating() {
    ratingFactor =
        drawChance(model.deratedPercent()) ? model.deratingPercent().drawValue(random) / 100 : 1;
    ratingChangeMillis = timeMillis + Math.round(1_000 * model.deratingSeconds().drawValue(random));
  }

  private boolean drawChance(double percent) {
    return random.nextDouble(100) < percent;
  }

  private double getCapacityMillijoules() {
    return (double) battery.capacityWattHours() * MILLIJOULES_PER_WATT_HOUR;
  }
}
