package com.rubicell.dispatch.split;

import static com.rubicell.dispatch.delivery.message.RegionOutput.GAIN_SCALE;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.leader.LostRoster;
import com.rubicell.dispatch.delivery.leader.OwnUseSums;
import com.rubicell.dispatch.delivery.leader.RegionTelemetry;
import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The control loop on each region's metered total. Gateways predict the output at which each
 * battery will settle, so a response that is still to come moves nothing, and the loop is stable at
 * any dead time. Nothing is integrated, so lost energy is never made up. See
 * journal/control-loop.md.
 */
public final class TrimController implements Correction.Source {
  /** Gateways sum their batteries' predictions once a second. */
  private static final long SAMPLE_INTERVAL_MILLIS = 1000;

  /** A change of the setpoints by less than this fraction of the level is not worth a re-split. */
  static final int LEVEL_DEADBAND_DIVISOR = 700;

  /** The mean own use is kept while it is wrong by less than this fraction of itself. */
  private static final int HOME_DEADBAND_DIVISOR = 16;

  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final RegionTable<RegionLoop> loopByRegion = new RegionTable<>();

  private static final class RegionLoop {
    private final LossEstimate loss = new LossEstimate();

    /** The output if no battery is held, and the own use of each. It has no trim. */
    private Correction homes = Correction.NONE;

    /** The released output under the split in force. */
    private long releasedWatts;

    private long nextSampleMillis;
    private int failedCount;
    private boolean hasUnresponsiveBattery;
    private Correction selected = Correction.NONE;
  }

  public TrimController(DispatchState state, DeliveryCoordinator delivery) {
    this.state = state;
    this.delivery = delivery;
  }

  /** Updates the estimates of each region whose next sample is due. */
  public void sampleRegions(long timeMillis) {
    int regionCount = state.getRegionCount();
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      RegionLoop loop = getLoop(regionIndex, timeMillis);
      if (timeMillis >= loop.nextSampleMillis) {
        // Each region has its own phase, which spreads the work over the second.
        long phaseMillis = regionIndex * SAMPLE_INTERVAL_MILLIS / regionCount;
        loop.nextSampleMillis =
            timeMillis
                + SAMPLE_INTERVAL_MILLIS
                - Math.floorMod(timeMillis - phaseMillis, SAMPLE_INTERVAL_MILLIS);
        updateEstimates(loop, regionIndex, timeMillis);
      }
    }
  }

  @Override
  public Correction selectCorrection(int regionIndex, Profile level, long timeMillis) {
    if (level.isStop()) {
      return Correction.NONE;
    }
    RegionLoop loop = getLoop(regionIndex, timeMillis);
    // A battery that has just been reported as failed is replaced, and must not also be trimmed.
    if (loop.hasUnresponsiveBattery && loop.failedCount != countFailedBatteries(regionIndex)) {
      updateEstimates(loop, regionIndex, timeMillis);
    }
    Correction selected =
        updateSelection(loop, level.computeWatts(timeMillis), hasHomes(timeMillis));
    long thousandths = selected.trimThousandths();
    int batteryCount = state.getBatteryCount(regionIndex);
    for (long levelWatts : level.watts()) {
      long watts = selected.computeMaxRemainderWatts(levelWatts, batteryCount);
      // The bound counts whole kilowatts, and interpolated points must fit it too.
      long maxTrimWatts = RegionSplit.computeMaxTrimWatts(watts, batteryCount) - 1000;
      thousandths = Math.min(thousandths, 1000 * maxTrimWatts / Math.max(1, watts));
    }
    return new Correction(
        (int) thousandths, selected.releasedWatts(), selected.homeWatts(), selected.ownUse());
  }

  @Override
  public List<LostRoster> listLostRosters(int regionIndex) {
    return delivery.listLostRosters(regionIndex);
  }

  /**
   * Returns the magnitude of the inverters' predicted loss that {@code assignment} does not make up
   * for. It lasts if the region has no capacity for the trim.
   */
  public long predictUntrimmedLossWatts(Schedule.Assignment assignment, long timeMillis) {
    RegionSplit split = assignment.split();
    Profile setpoints = assignment.profile();
    long[] trimWatts = new long[setpoints.watts().length];
    Arrays.setAll(trimWatts, split::getTrimWatts);
    long watts =
        getLoop(split.regionIndex(), timeMillis).loss.predictLossWatts()
            - new Profile(setpoints.startMillis(), setpoints.offsetsMillis(), trimWatts)
                .computeWatts(timeMillis);
    return Math.max(0, Long.signum(setpoints.computeWatts(timeMillis)) * watts);
  }

  private int countFailedBatteries(int regionIndex) {
    return state
        .getFleet()
        .getRegion(regionIndex)
        .countByState()[RegionAvailability.NOT_DELIVERING];
  }

  private boolean hasHomes(long timeMillis) {
    return state.getMarket().hasBaselineRule(state.getPeriod(timeMillis));
  }

  /** Keeps the previous correction if the new one would hardly change the setpoints. */
  private static Correction updateSelection(RegionLoop loop, long levelWatts, boolean hasHomes) {
    long requiredWatts = levelWatts - (hasHomes ? loop.releasedWatts : 0);
    long ratio = loop.loss.computeSetpointRatio(requiredWatts);
    long selectedRatio = GAIN_SCALE + (long) GAIN_SCALE * loop.selected.trimThousandths() / 1000;
    Correction homes = hasHomes ? loop.homes : Correction.NONE;
    Correction selected = loop.selected;
    long changeWatts =
        Math.abs(requiredWatts * (ratio - selectedRatio) / GAIN_SCALE)
            + Math.abs(homes.releasedWatts() - selected.releasedWatts());
    // At a level of 0 W, as at the start of a ramp, the trim applies only to later points.
    boolean isChanged =
        selected.homeWatts() != homes.homeWatts()
            || selected.hasHomes() != homes.hasHomes()
            || changeWatts * LEVEL_DEADBAND_DIVISOR >= Math.abs(levelWatts);
    loop.selected =
        new Correction(
            isChanged
                ? (int) ((1000 * ratio + GAIN_SCALE / 2) / GAIN_SCALE - 1000)
                : selected.trimThousandths(),
            (isChanged ? homes : selected).releasedWatts(),
            homes.homeWatts(),
            homes.ownUse());
    return loop.selected;
  }

  private void updateEstimates(RegionLoop loop, int regionIndex, long timeMillis) {
    RegionTelemetry telemetry = delivery.getTelemetry(regionIndex);
    // The estimates outlast a gap in the reports of connected batteries.
    if (telemetry.reportingBatteryCount() == 0
        && !state.getFleet().getRegion(regionIndex).copyConnectedOffsets().isEmpty()) {
      return;
    }
    // A failed battery keeps its setpoint until its failure is journaled, and still needs its trim.
    if (loop.hasUnresponsiveBattery
        && telemetry.output().failedCommandWatts() != 0
        && loop.failedCount == countFailedBatteries(regionIndex)) {
      return;
    }
    updateHomes(loop, telemetry, timeMillis);
    loop.loss.updateEstimate(telemetry.output(), hasHomes(timeMillis));
    loop.hasUnresponsiveBattery = telemetry.output().sumUnresponsive().batteryCount() > 0;
    loop.failedCount = loop.hasUnresponsiveBattery ? countFailedBatteries(regionIndex) : 0;
  }

  /**
   * A battery counts with its live output if that shows its own use, and otherwise with the
   * journaled one. The split says which are held, since the gateways' view of that is seconds old.
   */
  private void updateHomes(RegionLoop loop, RegionTelemetry telemetry, long timeMillis) {
    OwnUseSums sums = telemetry.ownUse();
    int homeWatts = selectHomeWatts(sums.getTable(), loop.homes.homeWatts());
    loop.releasedWatts = telemetry.sumReleasedWatts() + sums.sumMissingWatts();
    // Without homes, a split does not name the batteries that it holds.
    if (homeWatts == 0 && sums.getTable().computeMeanMagnitudeWatts() < Capacity.MIN_WATTS) {
      loop.homes = new Correction(0, loop.releasedWatts);
      return;
    }

    int regionIndex = telemetry.regionIndex();
    int unknownCount =
        sums.getTable().countUnknown(state.getFleet().getRegion(regionIndex).copyConnectedOffsets())
            - sums.countUnknownMeasured();
    long unheldWatts =
        loop.releasedWatts
            + sums.getWatts(OwnUseState.HELD)
            + (long) Math.max(0, unknownCount) * homeWatts;
    loop.homes = new Correction(0, unheldWatts, homeWatts, sums.getTable());
    loop.releasedWatts =
        loop.homes.applyHeldOffsets(listHeldOffsets(regionIndex, timeMillis)).releasedWatts();
  }

  /** Returns the mean own use, or 0 if holding a battery would gain too little. */
  private static int selectHomeWatts(OwnUseTable table, int previousWatts) {
    long meanWatts = table.computeMeanWatts();
    if (Math.abs(meanWatts - previousWatts) * HOME_DEADBAND_DIVISOR <= Math.abs(previousWatts)) {
      return previousWatts;
    }
    return Math.abs(meanWatts) < Capacity.MIN_WATTS ? 0 : (int) meanWatts;
  }

  private BitSet listHeldOffsets(int regionIndex, long timeMillis) {
    BitSet offsets =
        state
            .getSchedule()
            .findAssignment(regionIndex)
            .filter(assignment -> assignment.profile().getSpan().contains(timeMillis))
            .map(assignment -> assignment.split().decodeHeld())
            .orElseGet(BitSet::new);
    offsets.and(state.getFleet().getRegion(regionIndex).copyConnectedOffsets());
    return offsets;
  }

  private RegionLoop getLoop(int regionIndex, long timeMillis) {
    return loopByRegion.computeIfAbsent(regionIndex, index -> restoreLoop(index, timeMillis));
  }

  /** A new leader starts from the terms of the region's last split. */
  private RegionLoop restoreLoop(int regionIndex, long timeMillis) {
    var loop = new RegionLoop();
    updateHomes(loop, delivery.getTelemetry(regionIndex), timeMillis);
    Schedule.Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    if (assignment == null) {
      return loop;
    }
    RegionSplit split = assignment.split();
    long[] setpointWatts = assignment.profile().watts();
    if (state.getSchedule().findLevelInForce(regionIndex, timeMillis).isPresent()) {
      // The journaled term is newer than the own use, and has the output of stuck inverters.
      Correction homes = loop.homes;
      long unheldWatts = homes.releasedWatts() + split.getReleasedWatts(0) - loop.releasedWatts;
      loop.homes = new Correction(0, unheldWatts, homes.homeWatts(), homes.ownUse());
      loop.releasedWatts = split.getReleasedWatts(0);
    }
    // The capacity may hide part of the trim at some points.
    IntStream.range(0, setpointWatts.length)
        .filter(point -> Math.abs(setpointWatts[point]) >= Capacity.MIN_WATTS)
        .boxed()
        .max(
            Comparator.comparingLong(
                point -> Math.abs(GAIN_SCALE * split.getTrimWatts(point) / setpointWatts[point])))
        .ifPresent(
            point ->
                loop.loss.restoreLoss(
                    setpointWatts[point], setpointWatts[point] - split.getTrimWatts(point)));
    return loop;
  }
}
