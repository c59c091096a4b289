package com.rubicell.dispatch.query;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.dispatch.request.Declarations;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.dispatch.split.RegionOffer;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.DeclarationChange;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the regions' declarations current during one leadership, and journals their changes. It
 * works only for a day or two after the last query. See journal/telemetry.md.
 */
final class DeclarationKeeper {
  private static final long FOLLOW_MILLIS = 86_400_000;
  private static final long MAX_AGE_MILLIS = 30_000;
  private static final long TICK_NANOS = 1_000_000_000;
  private static final long ENTRY_INTERVAL_MILLIS = 5_000;

  /** An api node waits 3 s for the answer. */
  private static final long MAX_WAIT_NANOS = 2_000_000_000;

  /** The threads that work while a query waits. Otherwise one does. */
  private static final int MAX_THREAD_COUNT = 4;

  // Without a query, these keep it to a quarter of a thread, and to 1% of the node thread.
  private static final long PAUSE_NANOS_PER_STEP = 180;
  private static final long PAUSE_NANOS_PER_CAPTURE_STEP = 6_000;

  /** The pauses that queries may owe for regions whose inputs have not changed. */
  private static final long MAX_REFRESH_DEBT_NANOS = 1_000_000_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final RegionConditions conditions;
  private final List<RegionState> regions = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final BitSet changedRegions = new BitSet();
  private Span changedSpan = new Span(0, 0);
  private long lastQueryMillis = Long.MIN_VALUE;
  private long lastEntryMillis;
  private long refreshDebtNanos;
  private long inputVersion;
  private int nextRegionIndex;
  private int runningCount;
  private boolean isPausing;

  /** What a table was computed from. {@code version} counts restrictions and baselines. */
  private record Inputs(List<Schedule.Level> levels, long version, int availableCount) {}

  private static final class RegionState {
    private @Nullable DeclarationTable table;
    private @Nullable Inputs inputs;
    private DeclarationTable announcedTable = new DeclarationTable(0, 0, List.of());
    private @Nullable ProjectionJob<DeclarationTable.Row> job;

    /** The pause that its last job has earned. */
    private long pauseNanos;
  }

  /** It awaits tables that were begun from {@code arrivalIndex} on. */
  private record Waiter(BitSet regionIndexes, long arrivalIndex, Runnable task) {}

  DeclarationKeeper(LeaderLog log, DispatchState state, RegionConditions conditions) {
    this.log = log;
    this.state = state;
    this.conditions = conditions;
    log.schedule(TICK_NANOS, this::handleTick);
  }

  void handleEntry(DispatchEntry entry) {
    if (entry instanceof RestrictionAddition
        || entry instanceof RestrictionEnd
        || entry instanceof Baseline) {
      inputVersion++;
    }
  }

  /** Runs {@code task} once the regions' tables follow the applied entries, or after a timeout. */
  void awaitRegions(List<String> regionIds, Runnable task) {
    lastQueryMillis = log.getTimeMillis();
    var waiter = new Waiter(new BitSet(), log.getAppliedIndex(), task);
    boolean refreshesAll = reserveRefresh(regionIds);
    streamIndexes(regionIds)
        .filter(index -> refreshesAll || isOutdated(index))
        .forEach(waiter.regionIndexes()::set);
    if (waiter.regionIndexes().isEmpty()) {
      task.run();
      return;
    }
    waiters.add(waiter);
    log.schedule(
        MAX_WAIT_NANOS,
        () -> {
          if (waiters.remove(waiter)) {
            task.run();
          }
        });
    startJobs();
  }

  /**
   * Charges and measured baselines change without notice, so a query for a few regions computes
   * them again. Returns false if that would exceed the budget of all such queries.
   */
  private boolean reserveRefresh(List<String> regionIds) {
    long costNanos = streamIndexes(regionIds).mapToLong(i -> getRegion(i).pauseNanos).sum();
    if (costNanos + refreshDebtNanos > MAX_REFRESH_DEBT_NANOS) {
      return false;
    }
    refreshDebtNanos += costNanos;
    return true;
  }

  Declarations createReply(List<String> regionIds) {
    long startMillis = DeclarationTable.computeStartMillis(log.getTimeMillis());
    int[] indexes = streamIndexes(regionIds).toArray();
    List<Declarations.Region> replies = new ArrayList<>();
    for (int index : indexes) {
      String regionId = state.getFleet().getRegion(index).getRegionId();
      Optional.ofNullable(getRegion(index).table)
          .flatMap(table -> table.createReply(regionId, startMillis))
          .ifPresent(replies::add);
    }
    return new Declarations(
        startMillis,
        replies,
        indexes.length - replies.size(),
        regionIds.stream().filter(id -> state.getFleet().findRegionIndex(id) < 0).toList());
  }

  private IntStream streamIndexes(List<String> regionIds) {
    return regionIds.isEmpty()
        ? IntStream.range(0, state.getRegionCount())
        : regionIds.stream().mapToInt(state.getFleet()::findRegionIndex).filter(i -> i >= 0);
  }

  private RegionState getRegion(int regionIndex) {
    while (regions.size() <= regionIndex) {
      regions.add(new RegionState());
    }
    return regions.get(regionIndex);
  }

  private Inputs captureInputs(int regionIndex) {
    return new Inputs(
        List.copyOf(state.getSchedule().getLevels(regionIndex)),
        inputVersion,
        state.getFleet().getRegion(regionIndex).countAvailable());
  }

  private boolean isOutdated(int regionIndex) {
    Inputs old = getRegion(regionIndex).inputs;
    Inputs present = captureInputs(regionIndex);
    return old == null
        || old.version() != present.version()
        || !old.levels().equals(present.levels())
        || 100L * Math.abs(old.availableCount() - present.availableCount()) > old.availableCount()
        || isOlderThan(regionIndex, Declarations.INTERVAL_MILLIS);
  }

  private boolean isOlderThan(int regionIndex, long ageMillis) {
    DeclarationTable table = getRegion(regionIndex).table;
    return table == null || log.getTimeMillis() - table.computedMillis() >= ageMillis;
  }

  private boolean isFollowed() {
    return log.getTimeMillis()
        < Math.max(state.getDeclarationsUntilMillis(), lastQueryMillis + FOLLOW_MILLIS);
  }

  private void handleTick() {
    log.schedule(TICK_NANOS, this::handleTick);
    refreshDebtNanos = Math.max(0, refreshDebtNanos - TICK_NANOS);
    if (isFollowed()) {
      startJobs();
      journalChanges();
    }
  }

  private void startJobs() {
    for (Waiter waiter : waiters) {
      if (runningCount == MAX_THREAD_COUNT) {
        break;
      }
      // The oldest come first, so that regions which keep changing starve no others.
      waiter.regionIndexes().stream()
          .filter(i -> getRegion(i).job == null)
          .boxed()
          .sorted(Comparator.comparingLong(this::getComputedMillis))
          .limit(MAX_THREAD_COUNT - runningCount)
          .forEach(this::startJob);
    }
    for (int i = 0; i < state.getRegionCount() && runningCount == 0 && !isPausing; i++) {
      nextRegionIndex = (nextRegionIndex + 1) % state.getRegionCount();
      if (isOlderThan(nextRegionIndex, MAX_AGE_MILLIS)
          || (isOlderThan(nextRegionIndex, ENTRY_INTERVAL_MILLIS) && isOutdated(nextRegionIndex))) {
        startJob(nextRegionIndex);
      }
    }
  }

  private long getComputedMillis(int regionIndex) {
    DeclarationTable table = getRegion(regionIndex).table;
    return table == null ? 0 : table.computedMillis();
  }

  private void startJob(int regionIndex) {
    long timeMillis = log.getTimeMillis();
    long appliedIndex = log.getAppliedIndex();
    long startMillis = DeclarationTable.computeStartMillis(timeMillis);
    Inputs inputs = captureInputs(regionIndex);
    RegionBaseline baseline =
        conditions.findBaseline(
            regionIndex,
            DeclarationTable.createSpan(startMillis, 0, DeclarationTable.ROW_COUNT),
            timeMillis);
    var job =
        new ProjectionJob<DeclarationTable.Row>(
            log,
            () -> new BookingPlanner(state, state.getSchedule(), conditions, log.getTimeMillis()),
            DeclarationTable.ROW_COUNT,
            /* maxThreadCount= */ 1,
            (planner, row) ->
                captureRow(
                    planner,
                    regionIndex,
                    DeclarationTable.createSpan(startMillis, row, row + 1),
                    baseline),
            (rows, stepCount) -> {
              getRegion(regionIndex).inputs = inputs;
              setTable(regionIndex, new DeclarationTable(timeMillis, startMillis, rows));
              finishJob(regionIndex, appliedIndex, stepCount);
            });
    getRegion(regionIndex).job = job;
    runningCount++;
    job.start();
  }

  private static Supplier<DeclarationTable.Row> captureRow(
      BookingPlanner planner, int regionIndex, Span span, RegionBaseline baseline) {
    if (span.startMillis() <= planner.getTimeMillis()) {
      // It has begun during the job, so no reply has it.
      return () -> new DeclarationTable.Row(0, PowerRange.ZERO);
    }
    RegionOffer offer = planner.captureOffer(regionIndex, span);
    return () -> new DeclarationTable.Row(baseline.computeMeanWatts(span), offer.computeRange());
  }

  private void setTable(int regionIndex, DeclarationTable table) {
    RegionState region = getRegion(regionIndex);
    region.table = table;
    table
        .findChange(region.announcedTable)
        .ifPresent(
            span -> {
              region.announcedTable = table.keepRowsOutside(span, region.announcedTable);
              changedSpan = changedRegions.isEmpty() ? span : joinSpans(changedSpan, span);
              changedRegions.set(regionIndex);
            });
  }

  private static Span joinSpans(Span first, Span second) {
    return new Span(
        Math.min(first.startMillis(), second.startMillis()),
        Math.max(first.endMillis(), second.endMillis()));
  }

  private void finishJob(int regionIndex, long appliedIndex, long stepCount) {
    RegionState region = getRegion(regionIndex);
    long captureStepCount = Objects.requireNonNull(region.job).getCaptureStepCount();
    region.pauseNanos =
        stepCount * PAUSE_NANOS_PER_STEP + captureStepCount * PAUSE_NANOS_PER_CAPTURE_STEP;
    region.job = null;
    runningCount--;
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.arrivalIndex() <= appliedIndex) {
        waiter.regionIndexes().clear(regionIndex);
      }
      if (waiter.regionIndexes().isEmpty() && waiters.remove(waiter)) {
        waiter.task().run();
      }
    }
    if (!isPausing) {
      isPausing = true;
      log.schedule(
          region.pauseNanos,
          () -> {
            isPausing = false;
            if (isFollowed()) {
              startJobs();
            }
          });
    }
    startJobs();
  }

  private void journalChanges() {
    long timeMillis = log.getTimeMillis();
    boolean needsExtension = lastQueryMillis + FOLLOW_MILLIS > state.getDeclarationsUntilMillis();
    if ((needsExtension || !changedRegions.isEmpty())
        && timeMillis - lastEntryMillis >= ENTRY_INTERVAL_MILLIS
        && log.admitsRecurringEntries()) {
      lastEntryMillis = timeMillis;
      long untilMillis =
          Math.max(state.getDeclarationsUntilMillis(), lastQueryMillis + 2 * FOLLOW_MILLIS);
      log.appendEntry(
          new DeclarationChange(changedRegions.toByteArray(), changedSpan, untilMillis),
          timeMillis);
      changedRegions.clear();
    }
  }
}
