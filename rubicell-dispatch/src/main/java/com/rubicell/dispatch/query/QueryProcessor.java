package com.rubicell.dispatch.query;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.EntryValidator;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.StagedImport;
import com.rubicell.dispatch.request.Declarations;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.BatteryStatus;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.dispatch.request.MarketValues;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.restriction.RestrictionQueries;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.dispatch.split.RegionOffer;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Answers queries during one leadership. After each it pauses for about twenty times the query's
 * estimated cost, so that no number of readers can take the node thread from instructions.
 */
public final class QueryProcessor {
  private static final long PAUSE_NANOS_PER_ROW = 20_000;
  private static final long PAUSE_NANOS_PER_BATTERY = 80;

  /** Queries keep about a third of a background thread busy, on average. */
  private static final long PAUSE_NANOS_PER_PROJECTION_STEP = 180;

  private static final int MAX_QUERY_THREAD_COUNT = 4;

  /** A page ends with the event that brings it to this many rows, or to {@link #MAX_PAGE_BYTES}. */
  private static final int MAX_PAGE_ROW_COUNT = 20_000;

  private static final int MAX_PAGE_BYTES = 8 << 20;
  private static final int MAX_REGION_ID_BYTES = 64;

  private final LeaderLog log;
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final SealCoordinator seals;
  private final RegionConditions conditions;
  private final ParallelLoop parallelLoop;
  private final TelemetrySampler sampler;
  private final DeclarationKeeper declarations;
  private final AcknowledgementTimings timings;
  private final ReplySender replies;

  private final PacedQueue generalQueries = new PacedQueue();

  /** The pause after a query that visits every battery can be 160 ms. */
  private final PacedQueue fleetQueries = new PacedQueue();

  /** A query that projects every region can take a second, so others do not wait for it. */
  private final PacedQueue projectionQueries = new PacedQueue();

  private final class PacedQueue {
    private final FairQueryQueue queue = new FairQueryQueue();
    private boolean isPausing;

    void addWaiter(String caller, FairQueryQueue.Waiter waiter) {
      queue.addWaiter(caller, waiter);
      if (!isPausing) {
        answerNextQuery();
      }
    }

    private void answerNextQuery() {
      isPausing = false;
      queue.serveNextQuery(
          log.getTimeMillis(),
          (query, waiters) -> {
            isPausing = true;
            if (startProjection(
                query, (reply, stepCount) -> answerQuery(reply, stepCount, waiters))) {
              return (query instanceof DispatchRequest.GetSchedule ? 1 : state.getRegionCount())
                  * 50L
                  * PAUSE_NANOS_PER_ROW;
            }
            long stepCount =
                query instanceof DispatchRequest.ListRestrictions listing
                    ? RestrictionQueries.countMatches(state, listing)
                    : 0;
            return answerQuery(createReply(query), stepCount, waiters);
          });
    }

    /** Returns the length of the pause that follows. */
    private long answerQuery(
        DispatchReply reply, long projectionStepCount, List<FairQueryQueue.Waiter> waiters) {
      awaitBarriers(reply, () -> replies.sendReply(reply, waiters));
      long pauseNanos =
          computePauseNanos(reply) + projectionStepCount * PAUSE_NANOS_PER_PROJECTION_STEP;
      log.schedule(pauseNanos, this::answerNextQuery);
      return pauseNanos;
    }
  }

  public QueryProcessor(
      LeaderLog log,
      DispatchState state,
      DeliveryCoordinator delivery,
      SealCoordinator seals,
      RegionConditions conditions,
      ParallelLoop parallelLoop,
      AcknowledgementTimings timings) {
    this.timings = timings;
    this.parallelLoop = parallelLoop;
    this.conditions = conditions;
    this.log = log;
    this.state = state;
    this.delivery = delivery;
    this.seals = seals;
    replies = new ReplySender(log);
    sampler = new TelemetrySampler(log, state, delivery);
    declarations = new DeclarationKeeper(log, state, conditions);
  }

  /** Calls {@code discardHandler} instead of {@code responder} if the query waits too long. */
  public void addQuery(
      String caller,
      DispatchRequest.Query query,
      Consumer<DispatchReply> responder,
      Runnable discardHandler) {
    PacedQueue queue =
        switch (query) {
          case DispatchRequest.ListWarnings _ -> projectionQueries;
          case DispatchRequest.GetFleet fleetQuery ->
              fleetQuery.startMillis().isPresent() ? projectionQueries : fleetQueries;
          case DispatchRequest.GetDeclarations _ -> fleetQueries;
          default -> generalQueries;
        };
    Runnable enqueuer =
        () ->
            queue.addWaiter(
                caller,
                new FairQueryQueue.Waiter(query, log.getTimeMillis(), responder, discardHandler));
    log.awaitCurrentState(
        () -> {
          switch (query) {
            case DispatchRequest.AwaitTelemetry(long lastSecond) ->
                sampler.addWaiter(lastSecond, responder);
            case DispatchRequest.GetDeclarations(List<String> regionIds) ->
                declarations.awaitRegions(regionIds, enqueuer);
            default -> enqueuer.run();
          }
        });
  }

  /** Call it for each applied entry that has a payload. */
  public void handleEntry(DispatchEntry entry) {
    declarations.handleEntry(entry);
  }

  /** Returns false if the query needs no projection. */
  private boolean startProjection(
      DispatchRequest.Query query, ObjLongConsumer<DispatchReply> replyHandler) {
    switch (query) {
      case DispatchRequest.GetFleet fleetQuery when fleetQuery.startMillis().isPresent() ->
          this.<PowerRange>startJob(
              state.getRegionCount(),
              (planner, regionIndex) -> captureCapacity(planner, regionIndex, fleetQuery),
              // A region that was added meanwhile has no available battery yet.
              capacities ->
                  describeFleet(i -> i < capacities.size() ? capacities.get(i) : PowerRange.ZERO),
              replyHandler);
      case DispatchRequest.ListWarnings _ ->
          startJob(
              state.getRegionCount(),
              RegionWarnings::captureBookings,
              this::listWarnings,
              replyHandler);
      case DispatchRequest.GetSchedule(String regionId) ->
          this.<DispatchReply>startJob(
              1, (planner, _) -> captureSchedule(planner, regionId), List::getFirst, replyHandler);
      default -> {
        return false;
      }
    }
    return true;
  }

  private <T> void startJob(
      int itemCount,
      ProjectionJob.SnapshotSource<T> source,
      Function<List<T>, DispatchReply> replyFactory,
      ObjLongConsumer<DispatchReply> replyHandler) {
    new ProjectionJob<>(
            log,
            () -> new BookingPlanner(state, state.getSchedule(), conditions, log.getTimeMillis()),
            itemCount,
            MAX_QUERY_THREAD_COUNT,
            source,
            (results, stepCount) -> replyHandler.accept(replyFactory.apply(results), stepCount))
        .start();
  }

  /** A reply that says "accepted" is an acknowledgement, so it waits for the same barrier. */
  private void awaitBarriers(DispatchReply reply, Runnable onPassed) {
    List<EventStatus> acceptances =
        reply instanceof DispatchReply.Events events
            ? events.events().stream()
                .filter(status -> status.event() instanceof DispatchEvent.Acceptance)
                .toList()
            : List.of();
    if (acceptances.isEmpty()) {
      onPassed.run();
    }
    int[] remainingCount = {acceptances.size()};
    for (EventStatus status : acceptances) {
      delivery.awaitBarrier(
          status.index(),
          ((DispatchEvent.Acceptance) status.event()).getBarrierRegions(status.timeMillis()),
          _ -> {
            if (--remainingCount[0] == 0) {
              onPassed.run();
            }
          });
    }
  }

  private long computePauseNanos(DispatchReply reply) {
    return 5 * PAUSE_NANOS_PER_ROW
        + switch (reply) {
          case DispatchReply.FleetStatus _ ->
              state.getFleet().getBatteryCount() * PAUSE_NANOS_PER_BATTERY;
          case DispatchReply.Warnings _ ->
              (state.getFleet().getBatteryCount() + (long) state.getSchedule().countLevels())
                  * PAUSE_NANOS_PER_BATTERY;
          case DispatchReply.RegionSchedule schedule ->
              schedule.spans().size() * PAUSE_NANOS_PER_ROW;
          case DispatchReply.Events events ->
              events.events().stream().mapToLong(QueryProcessor::countRows).sum()
                  * PAUSE_NANOS_PER_ROW;
          case MarketValues values ->
              values.periods().stream()
                      .mapToLong(period -> 1L + period.baseline().size() + period.pairs().size())
                      .sum()
                  * PAUSE_NANOS_PER_ROW;
          case DispatchReply.Batteries batteries ->
              batteries.batteries().size() * PAUSE_NANOS_PER_ROW;
          case RestrictionPage page ->
              page.restrictions().stream()
                          .mapToLong(summary -> 1L + summary.batteryCount() / 10)
                          .sum()
                      * PAUSE_NANOS_PER_ROW
                  + (page.nextAfterId().isPresent() ? 100 * PAUSE_NANOS_PER_ROW : 0);
          case Declarations table -> table.regions().size() * 5L * PAUSE_NANOS_PER_ROW;
          case DispatchReply.Rejected _ -> FleetImportPart.MAX_ROW_COUNT * PAUSE_NANOS_PER_ROW;
          default -> 0;
        };
  }

  private MarketValues listMarketValues(DispatchRequest.ListMarketValues query) {
    int regionIndex = state.getFleet().findRegionIndex(query.regionId());
    long currentPeriod = state.getPeriod(log.getTimeMillis());
    return new MarketValues(
        regionIndex < 0
            ? List.of()
            : state
                .getMarket()
                .listValues(
                    regionIndex,
                    Math.max(currentPeriod, query.firstPeriod()),
                    query.periodCount(),
                    currentPeriod,
                    period ->
                        conditions.findMeasurement(regionIndex, period, log.getTimeMillis())));
  }

  private DispatchReply createReply(DispatchRequest.Query query) {
    EventStore events = state.getEvents();
    return switch (query) {
      case DispatchRequest.FindOutcome(String instructionId) -> {
        Optional<EventStatus> decision = events.findDecision(instructionId);
        yield describeEvents(
            decision.stream().toList(),
            decision.map(EventStatus::index).flatMap(timings::findTiming));
      }
      case DispatchRequest.ListEvents(Optional<Long> afterIndex, int limit) ->
          describeEvents(
              afterIndex.isPresent()
                  ? limitPage(events.listEventsAfter(afterIndex.get(), limit))
                  : limitPage(events.listLatestEvents(limit).reversed()).reversed(),
              Optional.empty());
      case DispatchRequest.GetFleet fleetQuery -> describeFleet(fleetQuery);

      case DispatchRequest.FindBatteries(List<String> batteryIds) ->
          new DispatchReply.Batteries(
              batteryIds.stream()
                  .mapToInt(state.getFleet()::findBatteryIndex)
                  .filter(index -> index >= 0)
                  .mapToObj(this::describeBattery)
                  .toList());
      case DispatchRequest.ListBatteries(int offset, int limit) ->
          new DispatchReply.Batteries(
              IntStream.range(offset, state.getFleet().getBatteryCount())
                  .limit(limit)
                  .mapToObj(this::describeBattery)
                  .toList());
      case DispatchRequest.FindImportConflicts(FleetImportPart part, boolean keepsHubs) ->
          EntryValidator.findImportError(
                  state, keepsHubs ? StagedImport.copyEnrolledHubs(state.getFleet(), part) : part)
              .orElse(new DispatchReply.Rejected("", List.of()));
      case DispatchRequest.ListMarketValues marketQuery -> listMarketValues(marketQuery);
      case DispatchRequest.ListMeterCorrections(Optional<String> correctionId) ->
          state.getMeterCorrections().listCorrections(correctionId);
      case DispatchRequest.ListRestrictions restrictionQuery ->
          RestrictionQueries.listRestrictions(state, restrictionQuery, log.getTimeMillis());
      case DispatchRequest.ListWarnings _,
          DispatchRequest.GetSchedule _,
          DispatchRequest.AwaitTelemetry _ ->
          throw new IllegalArgumentException(query + " is answered asynchronously");
      case DispatchRequest.GetDeclarations(List<String> regionIds) ->
          declarations.createReply(regionIds);
      case DispatchRequest.ListRevocations(int offset) ->
          new DispatchReply.RevocationKeys(
              state.getRegistry().getRevocationKeys().stream()
                  .skip(offset)
                  .limit(DispatchRequest.ListRevocations.PAGE_SIZE)
                  .toList());
      case DispatchRequest.ListRulesets _ ->
          new DispatchReply.Rulesets(
              List.copyOf(state.getMarket().getRulesets()), state.getPeriod(log.getTimeMillis()));
    };
  }

  /** Returns the first of {@code events} that fit in one reply. */
  private static List<EventStatus> limitPage(List<EventStatus> events) {
    int eventCount = 0;
    int rowCount = 0;
    long byteCount = 0;
    while (eventCount < events.size()
        && rowCount < MAX_PAGE_ROW_COUNT
        && byteCount < MAX_PAGE_BYTES) {
      EventStatus status = events.get(eventCount++);
      rowCount += countRows(status);
      byteCount += estimateBytes(status);
    }
    return events.subList(0, eventCount);
  }

  /** Includes the region ids that the api node substitutes for region indexes. */
  private static long estimateBytes(EventStatus status) {
    long regionCount =
        status.spans().stream().mapToLong(span -> span.regionIndexes().length).sum()
            + status.getChange().displaced().stream()
                .mapToLong(displaced -> displaced.regionIndexes().length)
                .sum();
    return RecordCodec.of(EventStatus.class).computeSize(status)
        + regionCount * MAX_REGION_ID_BYTES;
  }

  private DispatchReply.Events describeEvents(
      List<EventStatus> events, Optional<InstructionTiming> timing) {
    List<EventStatus> page = new ArrayList<>();
    for (EventStatus status : events) {
      page.add(
          new EventStatus(
              status.index(),
              status.timeMillis(),
              status.event(),
              status.delivery().add(delivery.getOpenDelivery(status.index())),
              status.maxShortfallWatts(),
              status.spans()));
    }
    return new DispatchReply.Events(
        page,
        state.getEvents().getExpiredIndex(),
        log.getAppliedIndex(),
        log.getTimeMillis(),
        state.createIdTable(
            page.stream()
                .flatMapToLong(
                    status ->
                        LongStream.concat(
                            status.getChange().streamInstructionIndexes(),
                            status.spans().stream().mapToLong(SpanInForce::cutIndex)))),
        page.stream().map(EventStatus::index).filter(state.getUnsent()::isUnsent).toList(),
        timing);
  }

  private static int countRows(EventStatus status) {
    return Math.max(1, status.spans().size())
        + status.getChange().displaced().size()
        + status.getChange().atRisk().size()
        + (status.event() instanceof DispatchEvent.RestrictionsChanged change
            ? change.restrictions().size()
            : 0);
  }

  private DispatchReply listWarnings(List<List<Schedule.Level>> bookingsByRegion) {
    List<String> messages = new ArrayList<>();
    for (int i = 0; i < bookingsByRegion.size(); i++) {
      messages.addAll(
          RegionWarnings.listWarnings(state, bookingsByRegion.get(i), i, log.getTimeMillis()));
    }
    return new DispatchReply.Warnings(messages);
  }

  /** Describes the fleet with its capacities from now. {@code query} must have no start. */
  public DispatchReply.FleetStatus describeFleet(DispatchRequest.GetFleet query) {
    long timeMillis = log.getTimeMillis();
    long durationMillis = query.durationSeconds() * 1000L;
    LimitedRegion[] regions = new LimitedRegion[state.getRegionCount()];
    Arrays.setAll(
        regions,
        i -> SetpointLimits.limitRegion(state, i, timeMillis, timeMillis + durationMillis));
    long[][] watts = new long[Direction.values().length][regions.length];
    parallelLoop
        .selectFor(state.getFleet().getBatteryCount())
        .runIterations(
            regions.length,
            i -> {
              for (Direction direction : Direction.values()) {
                watts[direction.ordinal()][i] =
                    regions[i].computeCapacity(direction, durationMillis).totalWatts();
              }
            });
    var planner = new BookingPlanner(state, state.getSchedule(), conditions, timeMillis);
    var span = new Span(timeMillis, timeMillis + durationMillis);
    return describeFleet(
        i ->
            planner
                .estimateUncontrolledOutput(i, span)
                .convertRange(new PowerRange(-watts[1][i], watts[0][i])));
  }

  /** Everything but the capacities belongs to the reply's index and time. */
  private DispatchReply.FleetStatus describeFleet(IntFunction<PowerRange> capacitySource) {
    long timeMillis = log.getTimeMillis();
    return new DispatchReply.FleetStatus(
        log.getAppliedIndex(),
        timeMillis,
        state.getShardCount(),
        seals.getLastSealNumber(),
        state.getMarket().findFirstUnconfirmedPeriod(),
        IntStream.range(0, state.getRegionCount())
            .mapToObj(i -> describeRegion(i, capacitySource.apply(i), timeMillis))
            .toList());
  }

  private RegionStatus describeRegion(int regionIndex, PowerRange capacity, long timeMillis) {
    Region region = state.getFleet().getRegion(regionIndex);
    int[] counts = region.countByState();
    TelemetrySample.RegionSample sample = sampler.sampleRegion(regionIndex, timeMillis);
    return new RegionStatus(
        region.getRegionId(),
        counts[RegionAvailability.AVAILABLE],
        counts[RegionAvailability.OFFLINE],
        counts[RegionAvailability.SLOW_LINK],
        counts[RegionAvailability.NOT_DELIVERING],
        counts[RegionAvailability.CLOCK_SKEW],
        counts[RegionAvailability.IDENTITY_CONFLICT],
        region.countExcluded(),
        capacity.getExportWatts(),
        capacity.getImportWatts(),
        capacity.getRequiredWatts(),
        sample.instructionIndex(),
        sample.instructedWatts(),
        sample.shortfallWatts(),
        sample.excessWatts(),
        sample.meteredWatts(),
        sample.releasedWatts(),
        sample.unresponsiveWatts(),
        sample.reportingCount(),
        delivery.countLatestSetpoints(regionIndex));
  }

  private Supplier<PowerRange> captureCapacity(
      BookingPlanner planner, int regionIndex, DispatchRequest.GetFleet query) {
    long timeMillis = planner.getTimeMillis();
    long startMillis = query.startMillis().orElseThrow();
    long endMillis = startMillis + query.durationSeconds() * 1000L;
    if (startMillis > timeMillis) {
      RegionOffer offer = planner.captureOffer(regionIndex, new Span(startMillis, endMillis));
      return offer::computeRange;
    }
    if (endMillis <= timeMillis) {
      return () -> PowerRange.ZERO;
    }
    long durationMillis =
        endMillis - (state.isSpanRuleInForce(timeMillis) ? timeMillis : startMillis);
    var span = new Span(timeMillis, timeMillis + durationMillis);
    LimitedRegion region =
        SetpointLimits.limitRegion(state, regionIndex, timeMillis, span.endMillis());
    planner.addSteps(state.getBatteryCount(regionIndex) / 10);
    PowerRange range =
        planner
            .estimateUncontrolledOutput(regionIndex, span)
            .convertRange(
                new PowerRange(
                    -region.computeCapacity(Direction.IMPORT, durationMillis).totalWatts(),
                    region.computeCapacity(Direction.EXPORT, durationMillis).totalWatts()));
    return () -> range;
  }

  private Supplier<DispatchReply> captureSchedule(BookingPlanner planner, String regionId) {
    long timeMillis = planner.getTimeMillis();
    long index = log.getAppliedIndex();
    int regionIndex = state.getFleet().findRegionIndex(regionId);
    List<Schedule.Level> levels =
        regionIndex < 0 ? List.of() : List.copyOf(planner.getLevels(regionIndex));
    int firstPosition = Schedule.findPosition(levels, timeMillis);
    IdTable ids =
        state.createIdTable(
            levels.stream().skip(firstPosition).mapToLong(Schedule.Level::instructionIndex));
    if (firstPosition == levels.size()) {
      return () ->
          new DispatchReply.RegionSchedule(regionIndex >= 0, index, timeMillis, List.of(), ids);
    }
    EnergyProjection projection = planner.getProjection(regionIndex);
    return () -> {
      long[] missingWattHours = projection.computeMissingWattHours(Effort.FULL);
      List<DispatchReply.ScheduledSpan> spans = new ArrayList<>();
      for (int i = firstPosition; i < levels.size(); i++) {
        Schedule.Level level = levels.get(i);
        spans.add(
            new DispatchReply.ScheduledSpan(
                level.instructionIndex(),
                level.span(),
                level.profile().extractPoints(level.span()),
                missingWattHours[i]));
      }
      return new DispatchReply.RegionSchedule(true, index, timeMillis, spans, ids);
    };
  }

  private BatteryStatus describeBattery(int batteryIndex) {
    Battery battery = state.getFleet().getBattery(batteryIndex);
    Region region = state.getFleet().getRegion(battery.regionIndex());
    return new BatteryStatus(
        battery.batteryId(),
        region.getRegionId(),
        state.getShardMap().findShard(batteryIndex, battery.shard(), log.getTimeMillis() / 1000),
        battery.rating(),
        battery.enrolledFromSecond(),
        region.getCategory(battery.regionOffset()),
        battery.excluded(),
        battery.retired(),
        state.getFleet().getReserveWattHours(batteryIndex),
        state.getFleet().getExclusionTimers().findEndMillis(batteryIndex),
        Optional.of(battery.plannedRegionIndex())
            .filter(index -> index != battery.regionIndex() && index != Battery.NO_REGION)
            .map(index -> state.getFleet().getRegion(index).getRegionId()),
        state.getFleet().getZones().getZoneId(batteryIndex),
        state.getFleet().getHouseholds().getHouseholdId(batteryIndex));
  }
}
