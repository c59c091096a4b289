package com.rubicell.dispatch.split;

import static com.rubicell.dispatch.split.OutputHistory.GAIN_SCALE;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.delivery.leader.RegionTelemetry;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.function.IntFunction;

/**
 * The control loop on each region's metered total. It keeps two estimates: the gain of the
 * batteries that follow setpoints, and the output of the others. An estimate changes only when the
 * readings rule it out, so a response that is still to come moves nothing, and the loop is stable
 * at any dead time. Nothing is integrated, so lost energy is never made up. See
 * journal/control-loop.md.
 */
public final class TrimController implements Correction.Source {
  /** Gateways sum their batteries' readings once a second. */
  private static final long SAMPLE_INTERVAL_MILLIS = 1000;

  /** Inverters have a gain in this range at any power. Another is a limit or a fault. */
  private static final long MIN_ORDINARY_GAIN = GAIN_SCALE * 92 / 100;

  private static final long MAX_ORDINARY_GAIN = GAIN_SCALE * 105 / 100;

  /** Wider bounds may be those of a gain that is on its way to another value. */
  private static final long MAX_PRECISE_WIDTH = GAIN_SCALE / 50;

  private static final long MIN_GAIN = GAIN_SCALE * 2 / 5;
  private static final long MAX_GAIN = GAIN_SCALE * 2;

  private final DispatchState state;
  private final IntFunction<RegionTelemetry> telemetrySource;
  private final RegionTable<RegionLoop> loopByRegion = new RegionTable<>();

  private static final class RegionLoop {
    private final OutputHistory history = new OutputHistory();
    private long nextSampleMillis;
    private HomeEstimate homes = new HomeEstimate(0, 0);

    /** The setpoints of unresponsive batteries that count as lost, and those of all others. */
    private long lostWatts;

    private long followedWatts;

    private long lostOutputWatts;

    private int failedCount;
    private long gain = GAIN_SCALE;

    /** The last gain that was ordinary. */
    private long ordinaryGain = GAIN_SCALE;

    /** The range of required power in which another gain holds. */
    private long minRequiredWatts;

    private long maxRequiredWatts;

    void setGain(
        long newGain, boolean isPrecise, int sign, long minOutputWatts, long maxCommandWatts) {
      gain = Math.clamp(newGain, MIN_GAIN, MAX_GAIN);
      if (isPrecise && gain >= MIN_ORDINARY_GAIN && gain <= MAX_ORDINARY_GAIN) {
        ordinaryGain = gain;
      }
      // Power below what was delivered may escape a limit, and far more uses other batteries.
      long lowerWatts = sign * minOutputWatts * 9 / 10;
      long upperWatts = 2 * maxCommandWatts * sign;
      minRequiredWatts = Math.min(lowerWatts, upperWatts);
      maxRequiredWatts = Math.max(lowerWatts, upperWatts);
    }
  }

  /** {@code telemetrySource} takes a region index. */
  public TrimController(DispatchState state, IntFunction<RegionTelemetry> telemetrySource) {
    this.state = state;
    this.telemetrySource = telemetrySource;
  }

  /** Updates the estimates of each region whose next sample is due. */
  public void sampleRegions(long timeMillis) {
    int regionCount = state.getRegionCount();
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      RegionLoop loop = getLoop(regionIndex);
      if (timeMillis >= loop.nextSampleMillis) {
        // Each region has its own phase, which spreads the work over the second.
        long phaseMillis = regionIndex * SAMPLE_INTERVAL_MILLIS / regionCount;
        loop.nextSampleMillis =
            timeMillis
                + SAMPLE_INTERVAL_MILLIS
                - Math.floorMod(timeMillis - phaseMillis, SAMPLE_INTERVAL_MILLIS);
        updateEstimates(loop, regionIndex);
      }
    }
  }

  @Override
  public Correction selectCorrection(int regionIndex, Profile level, long timeMillis) {
    if (level.isStop()) {
      return Correction.NONE;
    }
    RegionLoop loop = getLoop(regionIndex);
    // A battery that has just been reported as failed is replaced, and must not also be trimmed.
    if (loop.lostWatts != 0 && loop.failedCount != countFailedBatteries(regionIndex)) {
      updateLoss(loop, regionIndex, telemetrySource.apply(regionIndex).output());
    }
    boolean hasHomes = state.getMarket().hasBaselineRule(state.getPeriod(timeMillis));
    long releasedWatts = hasHomes ? loop.homes.getReleasedWatts() : 0;
    long requiredWatts = level.computeWatts(timeMillis) - releasedWatts;
    if (loop.gain != loop.ordinaryGain
        && (requiredWatts < loop.minRequiredWatts || requiredWatts > loop.maxRequiredWatts)) {
      loop.gain = loop.ordinaryGain;
      loop.history.discardGainEvidence();
    }
    long thousandths = (1000 * GAIN_SCALE + loop.gain / 2) / loop.gain - 1000;
    if (Long.signum(loop.lostWatts) == Long.signum(requiredWatts) && requiredWatts != 0) {
      thousandths +=
          1000L
              * Long.signum(requiredWatts)
              * (loop.lostWatts - (hasHomes ? 0 : loop.lostOutputWatts))
              / Math.max(Math.abs(requiredWatts), Math.abs(loop.followedWatts));
    }
    thousandths = Math.max(thousandths, 1000 * GAIN_SCALE / MAX_GAIN - 1000);
    Correction homes =
        hasHomes ? loop.homes.selectCorrection(level.computeWatts(timeMillis)) : Correction.NONE;
    int batteryCount = state.getBatteryCount(regionIndex);
    for (long levelWatts : level.watts()) {
      // The split may hold any number of batteries.
      long watts =
          Math.max(
              Math.abs(levelWatts - homes.releasedWatts()),
              Math.abs(levelWatts - homes.applyHeldCount(batteryCount).releasedWatts()));
      // The bound counts whole kilowatts, and interpolated points must fit it too.
      long maxTrimWatts = RegionSplit.computeMaxTrimWatts(watts, batteryCount) - 1000;
      thousandths = Math.min(thousandths, 1000 * maxTrimWatts / Math.max(1, watts));
    }
    return new Correction((int) thousandths, homes.releasedWatts(), homes.homeWatts());
  }

  private int countFailedBatteries(int regionIndex) {
    return state
        .getFleet()
        .getRegion(regionIndex)
        .countByState()[RegionAvailability.NOT_DELIVERING];
  }

  private void updateLoss(RegionLoop loop, int regionIndex, RegionOutput output) {
    loop.lostWatts =
        OutputHistory.countsLateAsLost(output) ? output.unresponsive().commandWatts() : 0;
    loop.lostOutputWatts = output.unresponsive().outputWatts();
    loop.followedWatts = output.response().commandWatts();
    loop.failedCount = loop.lostWatts == 0 ? 0 : countFailedBatteries(regionIndex);
  }

  private void updateEstimates(RegionLoop loop, int regionIndex) {
    RegionTelemetry telemetry = telemetrySource.apply(regionIndex);
    if (telemetry.reportingBatteryCount() == 0) {
      return;
    }
    loop.history.addSample(telemetry.output(), telemetry.reportingBatteryCount());
    loop.homes.updateEstimate(loop.history, telemetry.output().homes());
    updateLoss(loop, regionIndex, telemetry.output());
    OutputHistory.GainEvidence evidence = loop.history.boundGain();
    OutputHistory.Bounds bounds = evidence.bounds();
    boolean isOrdinaryPossible = bounds.contains(loop.ordinaryGain);
    // A new trim makes the ordinary gain possible for a moment, and must outlast that.
    if (!isOrdinaryPossible || !bounds.contains(loop.gain)) {
      loop.setGain(
          isOrdinaryPossible ? loop.ordinaryGain : bounds.correctValue(loop.gain),
          bounds.max() <= bounds.min() + MAX_PRECISE_WIDTH,
          Long.signum(telemetry.output().response().commandWatts()),
          evidence.minOutputWatts(),
          evidence.maxCommandWatts());
    }
  }

  private RegionLoop getLoop(int regionIndex) {
    return loopByRegion.computeIfAbsent(regionIndex, this::restoreLoop);
  }

  /** A new leader starts from the terms of the region's last split. */
  private RegionLoop restoreLoop(int regionIndex) {
    var loop = new RegionLoop();
    Schedule.Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    if (assignment == null) {
      return loop;
    }
    RegionSplit split = assignment.split();
    long[] setpointWatts = assignment.profile().watts();
    // The gateways of the former leader's site may be missing from the first samples.
    loop.history.expectBatteries(
        state.getFleet().getRegion(regionIndex).countByState()[RegionAvailability.AVAILABLE]);
    loop.homes = new HomeEstimate(split.getReleasedWatts(0), split.countHeld());
    // The capacity may hide part of the trim at some points.
    for (int point = 0; point < setpointWatts.length; point++) {
      long watts = Math.abs(setpointWatts[point]);
      if (watts >= Capacity.MIN_WATTS) {
        long gain = GAIN_SCALE - GAIN_SCALE * split.getTrimWatts(point) / setpointWatts[point];
        if (Math.abs(gain - GAIN_SCALE) > Math.abs(loop.gain - GAIN_SCALE)) {
          loop.setGain(
              gain,
              /* isPrecise= */ true,
              Long.signum(setpointWatts[point]),
              watts * gain / GAIN_SCALE * 4 / 5,
              watts);
        }
      }
    }
    return loop;
  }
}
