package com.rubicell.dispatch;

import com.rubicell.dispatch.InstructionProgress.Outcome;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.query.EventChunk;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchEvent.UnsentInstruction;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reports the accepted instructions and cancellations that ended without reaching their batteries,
 * on every replica.
 */
public final class UnsentInstructions {
  record Report(Outcome outcome, UnsentInstruction instruction) {}

  record Snapshot(
      List<InstructionProgress.Snapshot> progress,
      List<Report> reports,
      List<Long> unsentIndexes,
      @Since(6) List<DeliveryGaps.Gap> gaps,
      @Since(7) List<RunningSetpoints.Replaced> runningSetpoints) {
    static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), List.of(), List.of(), List.of());
  }

  private static final long STOP_MILLIS = Profile.createStop(0).getEndMillis();

  private final EventStore events;
  private final DeliveryGaps gaps;
  private final RunningSetpoints runningSetpoints;
  private final Map<Long, InstructionProgress> progressByIndex = new TreeMap<>();

  /** The reports that are not yet in the feed. */
  private final List<Report> reports;

  private final NavigableSet<Long> unsentIndexes;

  /** The instructions that the entry being applied has affected. */
  private final Set<Long> changedIndexes = new TreeSet<>();

  UnsentInstructions(EventStore events, Snapshot snapshot) {
    this.events = events;
    gaps = new DeliveryGaps(snapshot.gaps());
    runningSetpoints = new RunningSetpoints(snapshot.runningSetpoints());
    reports = new ArrayList<>(snapshot.reports());
    unsentIndexes = new TreeSet<>(snapshot.unsentIndexes());
    for (InstructionProgress.Snapshot progress : snapshot.progress()) {
      progressByIndex.put(
          progress.instructionIndex(), InstructionProgress.restoreSnapshot(progress));
    }
  }

  /**
   * Derives the state at {@code timeMillis} from a snapshot before format version 3, which has only
   * delivery counts.
   */
  void reconstructState(Schedule schedule, long timeMillis) {
    List<EventStatus> page = events.listEventsAfter(0, EventChunk.MAX_EVENT_COUNT);
    while (!page.isEmpty()) {
      for (EventStatus status : page) {
        if (status.event() instanceof DispatchEvent.InstructionsUnsent(var instructions)) {
          instructions.forEach(instruction -> unsentIndexes.add(instruction.index()));
        }
      }
      page = events.listEventsAfter(page.getLast().index(), EventChunk.MAX_EVENT_COUNT);
    }
    for (Schedule.Assignment assignment : schedule.captureSnapshot().assignments()) {
      if (findLevel(schedule, assignment, timeMillis).isPresent()) {
        DeliveryCounts counts =
            events
                .findStatus(assignment.instructionIndex())
                .map(EventStatus::delivery)
                .orElse(DeliveryCounts.ZERO);
        InstructionProgress progress = getProgress(assignment.instructionIndex());
        if (counts.applied() + counts.continued() + counts.unconfirmed() > 0) {
          progress.addEvidence(
              assignment.split().regionIndex(),
              new InstructionProgress.Evidence(true, false, 0, false, 0));
        } else if (assignment.profile().getEndMillis() > timeMillis) {
          progress.addAssignment(assignment);
        }
      }
    }
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        progressByIndex.entrySet().stream()
            .map(entry -> entry.getValue().captureSnapshot(entry.getKey()))
            .toList(),
        List.copyOf(reports),
        List.copyOf(unsentIndexes),
        gaps.captureSnapshot(),
        runningSetpoints.captureSnapshot());
  }

  /** Ignores the stops that carry an instruction's index after its span. */
  void addAssignment(
      Schedule schedule,
      Schedule.Assignment assignment,
      Optional<Schedule.Assignment> previous,
      boolean hasShortfall,
      long leaseMillis) {
    runningSetpoints.addAssignment(assignment, previous, leaseMillis);
    Schedule.Level level = findLevel(schedule, assignment, assignment.timeMillis()).orElse(null);
    if (level == null) {
      return;
    }
    InstructionProgress progress = getProgress(assignment.instructionIndex());
    progress.addAssignment(hasShortfall ? keepOnlyPower(assignment) : assignment);
    if (assignment.setpointIndex() == assignment.startIndex()
        && !level.profile().hasPowerAfter(assignment.timeMillis())) {
      findStoppedAssignment(assignment, previous).ifPresent(progress::addStoppedAssignment);
    }
  }

  /** Holds of 0 W and released homes start a level only if they reach it. */
  private static Schedule.Assignment keepOnlyPower(Schedule.Assignment assignment) {
    RegionSplit split = assignment.split();
    return new Schedule.Assignment(
        assignment.setpointIndex(),
        assignment.instructionIndex(),
        assignment.startIndex(),
        assignment.timeMillis(),
        assignment.profile(),
        new RegionSplit(
            split.regionIndex(),
            new long[split.levelWatts().length],
            split.columnIndexes(),
            split.columns()));
  }

  /** Records the stop of one region that a cancellation's entry holds. */
  void addCancellationStop(Schedule.Assignment stop, Optional<Schedule.Assignment> previous) {
    InstructionProgress progress = getProgress(stop.setpointIndex());
    progress.addAssignment(stop);
    findStoppedAssignment(stop, previous).ifPresent(progress::addStoppedAssignment);
  }

  /** Returns the setpoints whose batteries {@code assignment} must stop or release. */
  private Optional<Schedule.Assignment> findStoppedAssignment(
      Schedule.Assignment assignment, Optional<Schedule.Assignment> previous) {
    return runningSetpoints
        .findAssignment(assignment.split().regionIndex())
        .or(() -> previous.filter(stopped -> stopped.holdsBatteryAfter(assignment.timeMillis())));
  }

  /** Records that {@code level} has left the schedule, and had batteries for {@code span}. */
  void addEndedSpan(Schedule.Level level, Span span) {
    getProgress(level.instructionIndex()).addEndedLevel(level, span);
    changedIndexes.add(level.instructionIndex());
  }

  /** {@code finishMillis} is the time at which the setpoints end or were superseded. */
  void applyDelivery(long instructionIndex, long finishMillis, SparseDeliveryEntry.Region record) {
    runningSetpoints.applyDelivery(record);
    InstructionProgress progress = progressByIndex.get(instructionIndex);
    if (progress != null && progress.applyDelivery(record)) {
      changedIndexes.add(instructionIndex);
      return;
    }
    // A cancellation's stops carry the index of its target.
    RegionDelivery delivery = record.delivery();
    InstructionProgress cancellation = progressByIndex.get(delivery.setpointIndex());
    if (cancellation != null && delivery.closed() && cancellation.applyDelivery(record)) {
      long startMillis =
          events.findStatus(delivery.setpointIndex()).map(EventStatus::timeMillis).orElse(0L);
      cancellation.addEndedStop(delivery.regionIndex(), new Span(startMillis, finishMillis));
      changedIndexes.add(delivery.setpointIndex());
    }
  }

  /**
   * Call it after each entry. The feed has one event for an index, so a report may wait an entry.
   */
  void addFeedEvent(EntryHeader header) {
    changedIndexes.forEach(index -> decideOutcome(index, header.timeMillis()));
    changedIndexes.clear();
    if (reports.isEmpty() || events.findStatus(header.index()).isPresent()) {
      return;
    }
    Outcome outcome = reports.getFirst().outcome();
    List<UnsentInstruction> instructions =
        reports.stream()
            .filter(report -> report.outcome() == outcome)
            .map(Report::instruction)
            .toList();
    reports.removeIf(report -> report.outcome() == outcome);
    events.addEvent(
        header.index(),
        header.timeMillis(),
        switch (outcome) {
          case UNSENT -> new DispatchEvent.InstructionsUnsent(instructions);
          case UNCONFIRMED -> new DispatchEvent.InstructionsUnconfirmed(instructions);
          case PARTLY_UNSENT -> new DispatchEvent.InstructionsPartlyUnsent(instructions);
        });
  }

  /**
   * Returns whether no battery has confirmed its change in time, although a confirmation of {@code
   * assignment} would still count as timely. The journal dates a confirmation only by its entry.
   */
  public boolean isConfirmationOverdue(
      Schedule.Level level, Schedule.Assignment assignment, long timeMillis) {
    InstructionProgress progress = progressByIndex.get(level.instructionIndex());
    return progress != null
        && progress.isConfirmationOverdue(level, assignment.timeMillis(), timeMillis);
  }

  boolean hasPendingReports() {
    return !reports.isEmpty();
  }

  /**
   * Returns whether the instruction has ended, and the journal shows that no battery started it.
   */
  public boolean isUnsent(long instructionIndex) {
    return unsentIndexes.contains(instructionIndex);
  }

  /** Returns whether {@link #isUnsent} depends on results that the gateways are about to report. */
  boolean isUndecided(EventStatus status, long timeMillis) {
    InstructionProgress progress = progressByIndex.get(status.index());
    // An instruction so short that it ends during a failover must still be acknowledged in time.
    return progress != null
        && status.event() instanceof InstructionAccepted accepted
        && timeMillis - accepted.startMillis() >= InstructionProgress.MAX_DELAY_MILLIS
        && hasEnded(status, timeMillis)
        && progress.hasOpenAssignments()
        && !progress.sumEvidence().mayHaveStarted(accepted.peakWatts() != 0);
  }

  private void decideOutcome(long instructionIndex, long timeMillis) {
    EventStatus status = events.findStatus(instructionIndex).orElse(null);
    if (status == null || isJournaledByRestore(status)) {
      progressByIndex.remove(instructionIndex);
      return;
    }
    InstructionProgress progress = getProgress(instructionIndex);
    long minSpanMillis =
        status.event() instanceof InstructionAccepted accepted
            ? Math.min(InstructionProgress.MAX_DELAY_MILLIS, accepted.durationMillis())
            : STOP_MILLIS;
    if (status.event() instanceof InstructionAccepted
        && status.spans().stream()
            .map(SpanInForce::span)
            .allMatch(span -> span.endMillis() - span.startMillis() < minSpanMillis)) {
      progress.discardColumns();
    }
    progress.decideSpans(status.timeMillis(), minSpanMillis, gaps);
    if (hasEnded(status, timeMillis) && !progress.hasOpenSetpoints()) {
      progressByIndex.remove(instructionIndex);
      progress.findFailure().ifPresent(failure -> addReport(status, failure));
    }
  }

  /** Such an instruction is backdated to end the billing, so no battery can get it in time. */
  private static boolean isJournaledByRestore(EventStatus status) {
    return status.event() instanceof InstructionAccepted accepted
        && accepted.caller().equals(Instruction.RESTORE_CALLER)
        && accepted.instructionId().startsWith(Instruction.RESTORE_ID_PREFIX);
  }

  private void addReport(EventStatus status, InstructionProgress.Failure failure) {
    String instructionId = ((DispatchEvent.Decision) status.event()).instructionId();
    reports.add(
        new Report(
            failure.outcome(),
            new UnsentInstruction(status.index(), instructionId, failure.missedRegionIndexes())));
    if (failure.outcome() == Outcome.UNSENT) {
      unsentIndexes
          .headSet(events.getExpiredIndex())
          .removeIf(index -> events.findStatus(index).isEmpty());
      unsentIndexes.add(status.index());
    }
  }

  private InstructionProgress getProgress(long instructionIndex) {
    return progressByIndex.computeIfAbsent(instructionIndex, _ -> new InstructionProgress());
  }

  private static Optional<Schedule.Level> findLevel(
      Schedule schedule, Schedule.Assignment assignment, long timeMillis) {
    return schedule
        .findLevelInForce(assignment.split().regionIndex(), timeMillis)
        .filter(level -> level.instructionIndex() == assignment.instructionIndex());
  }

  private static boolean hasEnded(EventStatus status, long timeMillis) {
    return status.spans().stream()
        .allMatch(
            remainder -> remainder.span().isEmpty() || remainder.span().endMillis() <= timeMillis);
  }
}
