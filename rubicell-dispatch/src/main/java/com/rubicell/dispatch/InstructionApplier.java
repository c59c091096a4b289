package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.query.EventChunk;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.dispatch.request.ScheduleChange.Displacement;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.BookingRiskEntry;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.ClusterSettings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Applies committed instructions and cancellations to the schedule, the feed and the delivery. */
final class InstructionApplier {
  private final DispatchState state;
  private final DeliveryCoordinator delivery;
  private final long leaseMillis;

  private record CutKey(long instructionIndex, Span span, Span remainder) {}

  InstructionApplier(DispatchState state, DeliveryCoordinator delivery, ClusterSettings settings) {
    this.state = state;
    leaseMillis = settings.holdTimeoutSeconds() * 1000L;
    this.delivery = delivery;
  }

  /**
   * Derives what remains of each instruction in a snapshot of format version 1, which recorded no
   * spans.
   */
  static void reconstructSpans(EventStore events) {
    var schedule = new Schedule(Schedule.Snapshot.EMPTY);
    List<EventStatus> page = events.listEventsAfter(0, EventChunk.MAX_EVENT_COUNT);
    while (!page.isEmpty()) {
      for (EventStatus status : page) {
        if (status.event() instanceof InstructionAccepted accepted) {
          schedule.removeEndedLevels(status.timeMillis());
          Profile profile =
              Profile.createConstant(accepted.startMillis(), accepted.durationMillis(), 0);
          List<Schedule.Cut> cuts = new ArrayList<>();
          for (int regionIndex : accepted.getRegionIndexes()) {
            schedule.insertLevel(
                new Level(regionIndex, status.index(), 0, profile, profile.getSpan(), 0),
                Span.INFINITE_MILLIS,
                status.timeMillis(),
                cuts);
          }
          recordCuts(events, cuts, status.index(), status.timeMillis(), false);
        }
      }
      page = events.listEventsAfter(page.getLast().index(), EventChunk.MAX_EVENT_COUNT);
    }
  }

  /** Call it before each entry. The setpoints of a level that ended unstarted are undelivered. */
  void removeEndedLevels(long timeMillis) {
    for (Level level : state.getSchedule().removeEndedLevels(timeMillis)) {
      addEndedSpan(level, level.span());
      if (!state.getSchedule().isAssigned(level)) {
        state.addClosedDelivery(
            level.instructionIndex(), new DeliveryCounts(0, 0, countSetpoints(level), 0, 0, 0, 0));
      }
    }
  }

  /** Applies an {@link Instruction} or a {@link SpanInstruction}. */
  void applyInstruction(EntryHeader header, DispatchEntry payload) {
    Instruction instruction = payload.findInstruction().orElseThrow();
    boolean isRiskDeferred =
        payload instanceof SpanInstruction span
            && !span.isCease()
            && span.atRisk().isEmpty()
            && instruction.startMillis() <= header.timeMillis()
            && recordDecision(header, instruction.getRegionIndexes());
    List<Displacement> displaced = cutSchedule(header, payload);
    var regions = new BitSet();
    for (RegionSplit split : instruction.regions()) {
      regions.set(split.regionIndex());
      if (instruction.startMillis() <= header.timeMillis()) {
        assignSetpoints(
            header,
            header.index(),
            instruction.startMillis(),
            instruction.pointOffsetsMillis(),
            split,
            /* hasShortfall= */ false);
      }
    }
    addEvent(
        header,
        new InstructionAccepted(
            instruction.instructionId(),
            instruction.caller(),
            instruction.requestDigest(),
            header.computeHash(),
            instruction.startMillis(),
            (int) (instruction.getEndMillis() - instruction.startMillis()),
            findPeak(instruction.totalWatts()),
            instruction.price(),
            regions.toByteArray(),
            payload instanceof SpanInstruction entry
                ? new ScheduleChange(
                    displaced, entry.atRisk(), entry.skippedRegionIndexes(), isRiskDeferred)
                : new ScheduleChange(displaced, List.of(), new int[0])));
  }

  void applyCancellation(EntryHeader header, Cancellation cancellation) {
    int[] regionIndexes = state.getEvents().listRegionIndexes(cancellation.targetIndex());
    boolean isRiskDeferred =
        cancellation.atRisk().isEmpty() && recordDecision(header, regionIndexes);
    List<Displacement> displaced = cutSchedule(header, cancellation);
    for (RegionSplit stop : cancellation.stops()) {
      Optional<Schedule.Assignment> previous =
          state.getSchedule().findAssignment(stop.regionIndex());
      assignSetpoints(
          header,
          cancellation.targetIndex(),
          header.timeMillis(),
          Profile.createStop(header.timeMillis()).offsetsMillis(),
          stop,
          /* hasShortfall= */ false);
      state
          .getUnsent()
          .addCancellationStop(
              state.getSchedule().findAssignment(stop.regionIndex()).orElseThrow(), previous);
    }
    addEvent(
        header,
        new DispatchEvent.CancellationAccepted(
            cancellation.instructionId(),
            cancellation.caller(),
            cancellation.requestDigest(),
            header.computeHash(),
            cancellation.targetId(),
            regionIndexes,
            new ScheduleChange(displaced, cancellation.atRisk(), new int[0], isRiskDeferred)));
  }

  void applyBookingRisk(EntryHeader header, BookingRiskEntry entry) {
    state.getDeferredRisks().applyCheck(entry);
    Optional<String> cause =
        entry.causeIndex() == BookingRiskEntry.NO_CAUSE
            ? Optional.of("")
            : state.getEvents().findInstructionId(entry.causeIndex());
    cause
        .filter(_ -> !entry.atRisk().isEmpty())
        .ifPresent(
            causeId ->
                addEvent(
                    header,
                    new DispatchEvent.BookingsAtRisk(
                        causeId, new ScheduleChange(List.of(), entry.atRisk(), new int[0]))));
  }

  private boolean recordDecision(EntryHeader header, int[] regionIndexes) {
    return state
        .getDeferredRisks()
        .recordDecision(state.getSchedule(), regionIndexes, header.index(), header.timeMillis());
  }

  void applyResplit(EntryHeader header, Resplit resplit) {
    long shortfallWatts = Math.abs(findPeak(resplit.shortfallWatts()));
    assignSetpoints(
        header,
        resplit.instructionIndex(),
        resplit.startMillis(),
        resplit.pointOffsetsMillis(),
        resplit.split(),
        shortfallWatts != 0);
    state
        .getEvents()
        .updateCounters(resplit.instructionIndex(), DeliveryCounts.ZERO, shortfallWatts);
  }

  void applyRefusal(EntryHeader header, Refusal refusal) {
    addEvent(
        header,
        new DispatchEvent.InstructionRefused(
            refusal.instructionId(),
            refusal.caller(),
            refusal.requestDigest(),
            refusal.reason(),
            refusal.availableWatts(),
            refusal.detail()));
  }

  /** A region without batteries misses nothing. */
  private void addEndedSpan(Level level, Span span) {
    int regionIndex = level.regionIndex();
    boolean hasBatteries =
        state.getVacatedOffsets(regionIndex).nextClearBit(0) < state.getBatteryCount(regionIndex);
    state.getUnsent().addEndedSpan(level, hasBatteries ? span : span.endAt(span.startMillis()));
  }

  /** Counts the setpoints of an unstarted level, except those at vacated offsets. */
  private int countSetpoints(Level level) {
    return level.setpointCount()
        - state.getVacatedOffsets(level.regionIndex()).get(0, level.setpointCount()).cardinality();
  }

  private List<Displacement> cutSchedule(EntryHeader header, DispatchEntry payload) {
    Schedule schedule = state.getSchedule();
    List<Schedule.Cut> cuts = schedule.applyEntry(header.index(), header.timeMillis(), payload);
    for (Schedule.Cut cut : cuts) {
      if (!cut.removesLevel(header.timeMillis())) {
        continue;
      }
      addEndedSpan(cut.level(), cut.remainder());
      if (!schedule.isAssigned(cut.level())) {
        state.addClosedDelivery(
            cut.level().instructionIndex(),
            new DeliveryCounts(0, countSetpoints(cut.level()), 0, 0, 0, 0, 0));
      }
    }
    return recordCuts(
        state.getEvents(),
        cuts,
        header.index(),
        header.timeMillis(),
        payload instanceof Cancellation);
  }

  /** Stores the remainders of the cuts that one entry made, and returns what it displaced. */
  private static List<Displacement> recordCuts(
      EventStore events,
      List<Schedule.Cut> cuts,
      long entryIndex,
      long timeMillis,
      boolean isCancellation) {
    Map<CutKey, IntArrayList> regionsByCut = new LinkedHashMap<>();
    for (Schedule.Cut cut : cuts) {
      Level level = cut.level();
      regionsByCut
          .computeIfAbsent(
              new CutKey(level.instructionIndex(), level.span(), cut.remainder()),
              _ -> new IntArrayList())
          .add(level.regionIndex());
    }
    List<Displacement> displaced = new ArrayList<>();
    regionsByCut.forEach(
        (cut, regions) -> {
          int[] regionIndexes = regions.toIntArray();
          events.setSpan(
              cut.instructionIndex(),
              new SpanInForce(cut.remainder(), entryIndex, isCancellation, regionIndexes));
          displaced.add(
              new Displacement(
                  cut.instructionIndex(),
                  cut.span().subtract(cut.remainder()),
                  cut.span().startMillis() > timeMillis,
                  regionIndexes));
        });
    return displaced;
  }

  private void assignSetpoints(
      EntryHeader header,
      long instructionIndex,
      long startMillis,
      int[] offsetsMillis,
      RegionSplit split,
      boolean hasShortfall) {
    var profile = new Profile(startMillis, offsetsMillis, split.computeSetpointWatts());
    Optional<Schedule.Assignment> previous =
        state.getSchedule().findAssignment(split.regionIndex());
    long startIndex =
        previous
            .filter(earlier -> earlier.instructionIndex() == instructionIndex)
            .map(Schedule.Assignment::startIndex)
            .orElse(header.index());
    var assignment =
        new Schedule.Assignment(
            header.index(), instructionIndex, startIndex, header.timeMillis(), profile, split);
    state
        .getCharges()
        .prepareAssignment(
            state.getFleet().getRegion(split.regionIndex()), state.getSchedule(), assignment);
    state.getSchedule().setAssignment(assignment);
    state
        .getUnsent()
        .addAssignment(state.getSchedule(), assignment, previous, hasShortfall, leaseMillis);
    delivery.setCurrentSetpoints(assignment.toRegionSetpoints());
  }

  private void addEvent(EntryHeader header, DispatchEvent event) {
    state.getEvents().addEvent(header.index(), header.timeMillis(), event);
  }

  private static long findPeak(long[] watts) {
    return Arrays.stream(watts)
        .reduce(0, (peak, next) -> Math.abs(next) > Math.abs(peak) ? next : peak);
  }
}
