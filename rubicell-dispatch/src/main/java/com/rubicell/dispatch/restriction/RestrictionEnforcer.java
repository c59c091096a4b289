package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.ResplitPlanner;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.ClusterSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the setpoints that precede a change of restrictions or shares into line with it, during
 * one leadership. Every later split obeys it by construction. Once the older setpoints are
 * replaced, it journals the guarantee, and tells the {@link ShareLender} when their leases end. See
 * journal/restrictions.md.
 */
public final class RestrictionEnforcer {
  /** Each region is visited once in this many ticks, unless a guarantee is awaited. */
  private static final int TICKS_PER_CYCLE = 10;

  private static final int BATTERIES_PER_TIME_SLICE = 60_000;

  /** Verifying the setpoint of a battery takes as long as deriving this many rows. */
  private static final long ROWS_PER_BATTERY = 4;

  private static final long SHARE_INTERVAL_MILLIS = 2_000;

  /** Monotonic clocks differ in rate by at most one part in this many. */
  private static final long CLOCK_RATE_DIVISOR = 512;

  private final LeaderLog log;
  private final DispatchState state;
  private final ResplitPlanner resplits;
  private final ReserveHolder reserves;
  private final ShareLender lender;
  private final LongFunction<BookingPlanner> plannerSource;
  private final LongSupplier monotonicClock;

  /** The longest time for which a battery follows a setpoint after its successor is committed. */
  private final long leaseMillis;

  private final List<RegionProgress> progressByRegion = new ArrayList<>();
  private @Nullable Round round;
  private long lastGuaranteeIndex;
  private int nextRegionIndex;

  /** The work that exceeds one time slice delays the following ones. */
  private long slicedBatteryCount;

  private static final class RegionProgress {
    /** Identifies the applied setpoints and the region's members, as of {@link #observedNanos}. */
    private List<Long> observedVersion = List.of();

    private long observedNanos;

    /** What is being verified: the state at {@link #stateIndex}. */
    private @Nullable RegionRestrictions restrictions;

    private long stateIndex;

    /** The last entry whose setpoints may have been computed from an earlier state. */
    private long barrierIndex;

    private boolean isVerified = true;

    /** The region's newest setpoints obey the restrictions and shares up to this entry. */
    private long verifiedIndex;

    /** From this time, no battery follows a setpoint that is older than the verified ones. */
    private long leaseEndNanos;

    private BatteryLimits presentLimits = BatteryLimits.NONE;
    private long shareMillis;
  }

  /** The work towards the guarantee of the restrictions up to {@code lastIndex}. */
  private record Round(long lastIndex, BitSet finishedRegions, List<EnergyDeficit> atRisk) {}

  /** {@code plannerSource} takes a journal time, and {@code monotonicClock} gives nanoseconds. */
  public RestrictionEnforcer(
      LeaderLog log,
      DispatchState state,
      ClusterSettings settings,
      ResplitPlanner resplits,
      ReserveHolder reserves,
      LongFunction<BookingPlanner> plannerSource,
      LongSupplier monotonicClock) {
    this.log = log;
    this.state = state;
    this.resplits = resplits;
    this.reserves = reserves;
    lender = new ShareLender(log, state, monotonicClock);
    this.plannerSource = plannerSource;
    this.monotonicClock = monotonicClock;
    leaseMillis = settings.holdTimeoutSeconds() * 1000L + settings.deliveryWindowMillis();
  }

  public void handleTick() {
    RestrictionLedger ledger = state.getRestrictions();
    if (ledger.isEmpty()) {
      return;
    }
    if (round == null && lastGuaranteeIndex <= log.getAppliedIndex()) {
      round =
          ledger
              .findLastUnguaranteedIndex()
              .map(index -> new Round(index, new BitSet(), new ArrayList<>()))
              .orElse(null);
    }
    int regionCount = state.getRegionCount();
    while (progressByRegion.size() < regionCount) {
      progressByRegion.add(new RegionProgress());
    }
    long timeMillis = log.getTimeMillis();
    int visitCount = round == null ? Math.ceilDiv(regionCount, TICKS_PER_CYCLE) : regionCount;
    slicedBatteryCount = Math.max(0, slicedBatteryCount - BATTERIES_PER_TIME_SLICE);
    for (int i = 0;
        i < visitCount && slicedBatteryCount < BATTERIES_PER_TIME_SLICE && log.canUseReserve();
        i++) {
      int regionIndex = nextRegionIndex % regionCount;
      nextRegionIndex = regionIndex + 1;
      visitRegion(regionIndex, timeMillis);
    }
    lender.handleTick();
    if (round != null
        && round.finishedRegions().cardinality() == regionCount
        && log.canUseReserve()) {
      for (long index : ledger.listIntermediateIndexes(round.lastIndex())) {
        log.appendEntry(
            new RestrictionGuarantee(index, timeMillis + leaseMillis, List.of()), timeMillis);
      }
      lastGuaranteeIndex =
          log.appendEntry(
              new RestrictionGuarantee(round.lastIndex(), timeMillis + leaseMillis, round.atRisk()),
              timeMillis);
      round = null;
    }
  }

  private void visitRegion(int regionIndex, long timeMillis) {
    RegionProgress progress = progressByRegion.get(regionIndex);
    Region region = state.getFleet().getRegion(regionIndex);
    RegionRestrictions restrictions = state.getRestrictions().getRegion(regionIndex);
    Assignment assignment = state.getSchedule().findAssignment(regionIndex).orElse(null);
    observeRegion(progress, region, assignment);
    BatteryLimits presentLimits = restrictions.getSetpointLimits(new Span(timeMillis, timeMillis));
    if (!presentLimits.equals(progress.presentLimits)) {
      progress.presentLimits = presentLimits;
      region.markChanged();
    }
    boolean hasAllShares = restrictions.hasAllShares(timeMillis);
    if (progress.isVerified && restrictions != progress.restrictions && hasAllShares) {
      progress.restrictions = restrictions;
      progress.stateIndex = log.getAppliedIndex();
      progress.barrierIndex = log.getLastIndex();
      progress.isVerified = false;
      region.markChanged();
      slicedBatteryCount += region.getOffsetCount();
    }
    if (!progress.isVerified && log.getAppliedIndex() >= progress.barrierIndex) {
      verifySetpoints(regionIndex, progress, assignment, timeMillis);
    } else if (assignment != null
        && (reserves.lacksHold(assignment, timeMillis)
            || SetpointLimits.releasesEarly(state, assignment, timeMillis))) {
      appendResplit(assignment, timeMillis);
    }
    if (progress.isVerified && restrictions == progress.restrictions) {
      progress.verifiedIndex = log.getAppliedIndex();
    }
    if (!hasAllShares || timeMillis - progress.shareMillis >= SHARE_INTERVAL_MILLIS) {
      progress.shareMillis = timeMillis;
      lender.requestExamination(regionIndex, progress.verifiedIndex, progress.leaseEndNanos);
    }
    if (round != null
        && progress.verifiedIndex >= round.lastIndex()
        && !round.finishedRegions().get(regionIndex)) {
      round.finishedRegions().set(regionIndex);
      addBookingsAtRisk(round, regionIndex, timeMillis);
    }
    slicedBatteryCount += restrictions.takeComputedRowCount() / ROWS_PER_BATTERY;
  }

  /** A battery that has joined or left may hold a lease that the region's setpoints do not show. */
  private void observeRegion(
      RegionProgress progress, Region region, @Nullable Assignment assignment) {
    List<Long> version =
        List.of(
            assignment == null ? 0 : assignment.setpointIndex(),
            (long) region.getOffsetCount() + region.getVacatedOffsets().cardinality());
    if (!version.equals(progress.observedVersion)) {
      progress.observedVersion = version;
      progress.observedNanos = monotonicClock.getAsLong();
    }
  }

  private void verifySetpoints(
      int regionIndex, RegionProgress progress, @Nullable Assignment assignment, long timeMillis) {
    if (assignment != null
        && assignment.setpointIndex() <= progress.barrierIndex
        && SetpointLimits.exceedsLimits(state, assignment, timeMillis)) {
      appendResplit(assignment, timeMillis);
      return;
    }
    boolean neverHadSetpoints =
        assignment == null && !state.getFleet().getRegion(regionIndex).hasArrivalFrom(0);
    progress.isVerified = true;
    progress.verifiedIndex = progress.stateIndex;
    progress.leaseEndNanos =
        progress.observedNanos
            + (neverHadSetpoints
                ? 0
                : (leaseMillis + leaseMillis / CLOCK_RATE_DIVISOR) * 1_000_000);
  }

  private void appendResplit(Assignment assignment, long timeMillis) {
    slicedBatteryCount += state.getBatteryCount(assignment.split().regionIndex());
    resplits.replaceAssignment(assignment, timeMillis);
  }

  /** A restriction can take power from a span that it overlaps, and energy from a later one. */
  private void addBookingsAtRisk(Round present, int regionIndex, long timeMillis) {
    BookingPlanner planner = plannerSource.apply(timeMillis);
    List<Schedule.Level> levels = planner.getLevels(regionIndex);
    if (levels.isEmpty()) {
      return;
    }
    long firstMillis =
        state
            .getRestrictions()
            .getIndex()
            .streamRegionNodes(regionIndex)
            .map(node -> node.stored)
            .filter(stored -> !stored.isGuaranteed() && stored.index() <= present.lastIndex())
            .mapToLong(stored -> Math.max(timeMillis, stored.startMillis()))
            .min()
            .orElse(Span.INFINITE_MILLIS);
    int firstPosition = Schedule.findPosition(levels, firstMillis);
    if (firstPosition < levels.size()) {
      slicedBatteryCount += state.getBatteryCount(regionIndex);
      long[] missingWattHours =
          planner.getProjection(regionIndex).computeMissingWattHours(Effort.BOUNDED);
      for (int i = firstPosition; i < levels.size(); i++) {
        if (missingWattHours[i] > 0) {
          present
              .atRisk()
              .add(
                  new EnergyDeficit(
                      levels.get(i).instructionIndex(), regionIndex, missingWattHours[i]));
        }
      }
    }
  }
}
