package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the journal shows of one instruction's delivery in each region, until that is final. */
final class InstructionProgress {
  /** In a burst, an instruction may be delayed or skipped for this long without a fault. */
  static final long MAX_DELAY_MILLIS = 3_000;

  private static final long NEVER = Long.MAX_VALUE;

  enum Outcome {
    UNSENT,
    UNCONFIRMED,
    PARTLY_UNSENT
  }

  /**
   * What became of a region's setpoints.
   *
   * @param isReached whether a battery followed any, or was idle as they required
   * @param powerMillis the time of the first entry of which a battery confirmed power
   */
  record Evidence(
      boolean isReached, boolean hasUnconfirmed, long powerMillis, boolean hasUnconfirmedPower) {
    static final Evidence NONE = new Evidence(false, false, NEVER, false);

    Evidence addEvidence(Evidence other) {
      return new Evidence(
          isReached || other.isReached,
          hasUnconfirmed || other.hasUnconfirmed,
          Math.min(powerMillis, other.powerMillis),
          hasUnconfirmedPower || other.hasUnconfirmedPower);
    }

    boolean hasStarted(boolean needsPower) {
      return needsPower ? powerMillis != NEVER : isReached;
    }

    boolean mayHaveStarted(boolean needsPower) {
      return hasStarted(needsPower) || (needsPower ? hasUnconfirmedPower : hasUnconfirmed);
    }
  }

  record RegionEvidence(int regionIndex, Evidence evidence) {}

  /** An ended span whose level was not 0 W from {@code powerMillis} on. */
  record PoweredSpan(int regionIndex, Span span, long powerMillis) {}

  record Snapshot(
      long instructionIndex,
      List<RegionEvidence> regions,
      List<PoweredSpan> poweredSpans,
      List<Schedule.Assignment> openAssignments) {}

  private final Map<Integer, Evidence> evidenceByRegion = new TreeMap<>();
  private final List<PoweredSpan> poweredSpans = new ArrayList<>();

  /** The setpoints whose delivery records may still change the outcome. */
  private final Map<DeliveryKey, Schedule.Assignment> openAssignments = new TreeMap<>();

  static InstructionProgress restoreSnapshot(Snapshot snapshot) {
    var progress = new InstructionProgress();
    snapshot.openAssignments().forEach(progress::addAssignment);
    snapshot
        .regions()
        .forEach(region -> progress.addEvidence(region.regionIndex(), region.evidence()));
    progress.poweredSpans.addAll(snapshot.poweredSpans());
    return progress;
  }

  Snapshot captureSnapshot(long instructionIndex) {
    return new Snapshot(
        instructionIndex,
        evidenceByRegion.entrySet().stream()
            .map(entry -> new RegionEvidence(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(poweredSpans),
        List.copyOf(openAssignments.values()));
  }

  void addAssignment(Schedule.Assignment assignment) {
    int regionIndex = assignment.split().regionIndex();
    if (getEvidence(regionIndex).powerMillis() == NEVER) {
      openAssignments.put(new DeliveryKey(regionIndex, assignment.setpointIndex()), assignment);
    }
  }

  /** Returns whether the record is one of an open assignment. */
  boolean applyDelivery(SparseDeliveryEntry.Region record) {
    RegionDelivery delivery = record.delivery();
    var key = new DeliveryKey(delivery.regionIndex(), delivery.setpointIndex());
    Schedule.Assignment assignment = openAssignments.get(key);
    if (assignment == null) {
      return false;
    }
    BitSet confirmed = BitSet.valueOf(delivery.applied());
    confirmed.or(BitSet.valueOf(record.continued()));
    BitSet unconfirmed = BitSet.valueOf(delivery.unconfirmed());
    boolean hasStarted = hasPower(assignment, confirmed);
    addEvidence(
        key.regionIndex(),
        new Evidence(
            !confirmed.isEmpty() || !BitSet.valueOf(record.idle()).isEmpty(),
            !unconfirmed.isEmpty(),
            hasStarted ? assignment.timeMillis() : NEVER,
            !hasStarted && hasPower(assignment, unconfirmed)));
    if (hasStarted || delivery.closed()) {
      openAssignments.remove(key);
    }
    return true;
  }

  void addEvidence(int regionIndex, Evidence evidence) {
    evidenceByRegion.merge(regionIndex, evidence, Evidence::addEvidence);
  }

  /** Records that {@code level} has ended, and was in force for {@code span}. */
  void addEndedSpan(Schedule.Level level, Span span) {
    if (span.isEmpty()) {
      return;
    }
    findPowerMillis(level, span)
        .ifPresent(
            powerMillis ->
                poweredSpans.add(new PoweredSpan(level.regionIndex(), span, powerMillis)));
  }

  /** See {@link UnsentInstructions#isConfirmationOverdue}. */
  boolean isConfirmationOverdue(Schedule.Level level, long assignmentMillis, long timeMillis) {
    return getEvidence(level.regionIndex()).powerMillis() == NEVER
        && findPowerMillis(level, level.span()).stream()
            .map(powerMillis -> powerMillis + MAX_DELAY_MILLIS)
            .anyMatch(dueMillis -> assignmentMillis <= dueMillis && timeMillis > dueMillis);
  }

  private static OptionalLong findPowerMillis(Schedule.Level level, Span span) {
    ProfilePoints points = level.profile().extractPoints(span);
    return IntStream.range(0, points.watts().length)
        .filter(point -> points.watts()[point] != 0)
        .mapToLong(point -> span.startMillis() + points.offsetsMillis()[Math.max(0, point - 1)])
        .findFirst();
  }

  boolean hasOpenAssignments() {
    return !openAssignments.isEmpty();
  }

  Evidence sumEvidence() {
    return evidenceByRegion.values().stream().reduce(Evidence.NONE, Evidence::addEvidence);
  }

  /** Call it once every span has ended, and no assignment is open. */
  Optional<Outcome> findFailure(EventStatus status) {
    boolean needsPower = !poweredSpans.isEmpty();
    Evidence evidence = sumEvidence();
    boolean hasMissedSpan =
        needsPower
            ? listMissedRegions(status).length > 0
            : !evidence.isReached()
                && status.spans().stream()
                    .anyMatch(remainder -> isLongEnough(status, remainder.span()));
    if (!hasMissedSpan) {
      return Optional.empty();
    }
    if (evidence.hasStarted(needsPower)) {
      return Optional.of(Outcome.PARTLY_UNSENT);
    }
    return Optional.of(evidence.mayHaveStarted(needsPower) ? Outcome.UNCONFIRMED : Outcome.UNSENT);
  }

  /** Returns the regions in which no battery confirmed power that was journaled in time. */
  int[] listMissedRegions(EventStatus status) {
    return poweredSpans.stream()
        .filter(
            powered ->
                isLongEnough(status, powered.span())
                    && getEvidence(powered.regionIndex()).powerMillis()
                        > Math.max(powered.powerMillis(), status.timeMillis()) + MAX_DELAY_MILLIS)
        .mapToInt(PoweredSpan::regionIndex)
        .sorted()
        .toArray();
  }

  private Evidence getEvidence(int regionIndex) {
    return evidenceByRegion.getOrDefault(regionIndex, Evidence.NONE);
  }

  static boolean isLongEnough(EventStatus status, Span span) {
    return span.endMillis() - span.startMillis()
        >= Math.min(MAX_DELAY_MILLIS, ((InstructionAccepted) status.event()).durationMillis());
  }

  private static boolean hasPower(Schedule.Assignment assignment, BitSet offsets) {
    return !offsets.isEmpty()
        && assignment.split().columns().stream()
            .map(IntColumn::decode)
            .anyMatch(watts -> offsets.stream().anyMatch(offset -> watts[offset] != 0));
  }
}
