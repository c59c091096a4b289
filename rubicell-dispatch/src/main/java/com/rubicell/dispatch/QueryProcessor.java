package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.RegionTelemetry;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.BatteryStatus;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.DispatchReply.RegionStatus;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers queries during one leadership. After each it pauses for about twenty times the query's
 * estimated cost, so that no number of readers can take the node thread from instructions.
 */
final class QueryProcessor {
  private static final long PAUSE_NANOS_PER_ROW = 20_000;
  private static final long PAUSE_NANOS_PER_BATTERY = 80;

  private final LeaderLog log;
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final SealCoordinator seals;

  /** Equal queries that wait together share one answer. */
  private final LinkedHashMap<DispatchRequest.Query, List<Consumer<DispatchReply>>> queue =
      new LinkedHashMap<>();

  private boolean isPausing;

  QueryProcessor(
      LeaderLog log, DispatchState state, DeliveryCoordinator delivery, SealCoordinator seals) {
    this.log = log;
    this.state = state;
    this.delivery = delivery;
    this.seals = seals;
  }

  void addQuery(DispatchRequest.Query query, Consumer<DispatchReply> responder) {
    log.awaitCurrentState(
        () -> {
          queue.computeIfAbsent(query, _ -> new ArrayList<>()).add(responder);
          answerNextQuery();
        });
  }

  private void answerNextQuery() {
    if (isPausing || queue.isEmpty()) {
      return;
    }
    var next = queue.pollFirstEntry();
    DispatchReply reply = createReply(next.getKey());
    awaitBarriers(reply, () -> next.getValue().forEach(responder -> responder.accept(reply)));
    isPausing = true;
    log.schedule(
        computePauseNanos(reply),
        () -> {
          isPausing = false;
          answerNextQuery();
        });
  }

  /** A reply that says "accepted" is an acknowledgement, so it waits for the same barrier. */
  private void awaitBarriers(DispatchReply reply, Runnable onPassed) {
    List<EventStatus> acceptances =
        reply instanceof DispatchReply.Events events
            ? events.events().stream()
                .filter(status -> status.event() instanceof DispatchEvent.InstructionAccepted)
                .toList()
            : List.of();
    if (acceptances.isEmpty()) {
      onPassed.run();
    }
    int[] remainingCount = {acceptances.size()};
    for (EventStatus status : acceptances) {
      delivery.awaitBarrier(
          status.index(),
          InstructionProcessor.getBarrierRegions(status),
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
          case DispatchReply.Events events -> events.events().size() * PAUSE_NANOS_PER_ROW;
          case DispatchReply.Batteries batteries ->
              batteries.batteries().size() * PAUSE_NANOS_PER_ROW;
          case DispatchReply.Rejected _ -> FleetImportPart.MAX_ROW_COUNT * PAUSE_NANOS_PER_ROW;
          default -> 0;
        };
  }

  private DispatchReply createReply(DispatchRequest.Query query) {
    EventStore events = state.getEvents();
    return switch (query) {
      case DispatchRequest.FindOutcome(String instructionId) ->
          describeEvents(events.findDecision(instructionId).stream().toList());
      case DispatchRequest.ListEvents(Optional<Long> afterIndex, int limit) ->
          describeEvents(
              afterIndex.isPresent()
                  ? events.listEventsAfter(afterIndex.get(), limit)
                  : events.listLatestEvents(limit));
      case DispatchRequest.GetFleet(int durationSeconds) -> describeFleet(durationSeconds * 1000L);
      case DispatchRequest.FindBatteries(List<String> batteryIds) ->
          new DispatchReply.Batteries(
              batteryIds.stream()
                  .mapToInt(state.getFleet()::findBatteryIndex)
                  .filter(index -> index >= 0)
                  .mapToObj(this::describeBattery)
                  .toList());
      case DispatchRequest.FindImportConflicts(FleetImportPart part) ->
          EntryValidator.findImportError(state, part)
              .orElse(new DispatchReply.Rejected("", List.of()));
      case DispatchRequest.ListRulesets _ ->
          new DispatchReply.Rulesets(
              List.copyOf(state.getRegistry().getRulesets()), state.getPeriod(log.getTimeMillis()));
    };
  }

  private DispatchReply.Events describeEvents(List<EventStatus> events) {
    return new DispatchReply.Events(
        events.stream()
            .map(
                status ->
                    new EventStatus(
                        status.index(),
                        status.timeMillis(),
                        status.event(),
                        status.delivery().add(delivery.getOpenDelivery(status.index())),
                        status.maxShortfallWatts()))
            .toList(),
        state.getEvents().getExpiredIndex(),
        state.getFleet().getRegionIds());
  }

  private DispatchReply.FleetStatus describeFleet(long durationMillis) {
    long timeMillis = log.getTimeMillis();
    return new DispatchReply.FleetStatus(
        log.getAppliedIndex(),
        timeMillis,
        state.getShardCount(),
        seals.getLastSealNumber(),
        delivery.getRegionTelemetry().stream()
            .map(telemetry -> describeRegion(telemetry, durationMillis, timeMillis))
            .toList());
  }

  private RegionStatus describeRegion(
      RegionTelemetry telemetry, long durationMillis, long timeMillis) {
    int regionIndex = telemetry.regionIndex();
    Region region = state.getFleet().getRegion(regionIndex);
    int[] counts = region.countByState();
    Optional<Schedule.Level> level =
        state
            .getSchedule()
            .findStartedLevel(regionIndex, timeMillis)
            .filter(started -> timeMillis < started.profile().getEndMillis());
    long instructionIndex = level.map(Schedule.Level::instructionIndex).orElse(0L);
    long instructedWatts =
        level.map(current -> current.profile().computeWatts(timeMillis)).orElse(0L);
    long assignedWatts =
        state
            .getSchedule()
            .findAssignment(regionIndex)
            .filter(assignment -> assignment.instructionIndex() == instructionIndex)
            .map(assignment -> assignment.profile().computeWatts(timeMillis))
            .orElse(0L);
    return new RegionStatus(
        region.getRegionId(),
        counts[RegionAvailability.AVAILABLE],
        counts[RegionAvailability.OFFLINE],
        counts[RegionAvailability.SLOW_LINK],
        counts[RegionAvailability.NOT_DELIVERING],
        region.countExcluded(),
        region.computeCapacity(Direction.EXPORT, durationMillis).totalWatts(),
        region.computeCapacity(Direction.IMPORT, durationMillis).totalWatts(),
        instructionIndex,
        instructedWatts,
        instructedWatts - assignedWatts,
        telemetry.meteredWatts());
  }

  private BatteryStatus describeBattery(int batteryIndex) {
    Battery battery = state.getFleet().getBattery(batteryIndex);
    Region region = state.getFleet().getRegion(battery.regionIndex());
    return new BatteryStatus(
        battery.batteryId(),
        region.getRegionId(),
        battery.shard(),
        battery.rating(),
        battery.enrolledFromSecond(),
        region.getStates()[battery.regionOffset()],
        battery.excluded(),
        battery.retired());
  }
}
