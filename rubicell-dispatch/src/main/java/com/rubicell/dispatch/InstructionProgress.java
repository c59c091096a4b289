package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the journal shows of the delivery of one instruction or cancellation in each region, until
 * that is final.
 */
final class InstructionProgress {
  /**
   * In a burst, a region's instructions may be delayed or skipped for this long without a fault.
   */
  static final long MAX_DELAY_MILLIS = 3_000;

  private static final long NEVER = Long.MAX_VALUE;

  enum Outcome {
    UNSENT,
    UNCONFIRMED,
    PARTLY_UNSENT
  }

  record Failure(Outcome outcome, int[] missedRegionIndexes) {}

  /**
   * What became of a region's setpoints.
   *
   * @param isReached whether a battery followed any, or was idle as they required
   * @param powerMillis the time of the first entry of which a battery confirmed power
   * @param changeMillis the time of the first entry that a battery confirmed which had to change.
   *     Only a level without power uses it, and any battery counts unless it stops setpoints.
   */
  record Evidence(
      boolean isReached,
      boolean hasUnconfirmed,
      long powerMillis,
      boolean hasUnconfirmedPower,
      @Since(7) long changeMillis) {
    static final Evidence NONE = new Evidence(false, false, NEVER, false, NEVER);

    Evidence addEvidence(Evidence other) {
      return new Evidence(
          isReached || other.isReached,
          hasUnconfirmed || other.hasUnconfirmed,
          Math.min(powerMillis, other.powerMillis),
          hasUnconfirmedPower || other.hasUnconfirmedPower,
          Math.min(changeMillis, other.changeMillis));
    }

    /** Returns the time of the first entry that shows that the region follows its level. */
    long getStartMillis(boolean needsPower) {
      if (needsPower) {
        return powerMillis;
      }
      return isReached ? changeMillis : NEVER;
    }

    boolean isComplete() {
      return powerMillis != NEVER && changeMillis != NEVER;
    }

    boolean hasStarted(boolean needsPower) {
      return needsPower ? powerMillis != NEVER : isReached;
    }

    boolean mayHaveStarted(boolean needsPower) {
      return hasStarted(needsPower) || (needsPower ? hasUnconfirmedPower : hasUnconfirmed);
    }
  }

  record RegionEvidence(int regionIndex, Evidence evidence) {}

  /** An ended span whose level was not 0 W from {@code powerMillis} on, which may be never. */
  record EndedSpan(int regionIndex, Span span, long powerMillis) {
    boolean hasPower() {
      return powerMillis != NEVER;
    }

    /** Returns the time from which the region's batteries had to follow it. */
    long getDueMillis() {
      return hasPower() ? powerMillis : span.startMillis();
    }
  }

  /** {@code poweredSpans} are the undecided spans. From format version 6 on, they include stops. */
  record Snapshot(
      long instructionIndex,
      List<RegionEvidence> regions,
      List<EndedSpan> poweredSpans,
      List<Schedule.Assignment> openAssignments,
      @Since(6) List<DeliveryKey> briefKeys,
      @Since(6) boolean needsPower,
      @Since(6) List<EndedSpan> missedSpans,
      @Since(6) List<Schedule.Assignment> stoppedAssignments) {}

  private final Map<Integer, Evidence> evidenceByRegion = new TreeMap<>();

  /** The ended spans whose regions still have open setpoints. */
  private final List<EndedSpan> undecidedSpans = new ArrayList<>();

  private final List<EndedSpan> missedSpans = new ArrayList<>();

  /** The setpoints whose delivery records may still change the outcome. */
  private final NavigableMap<DeliveryKey, Schedule.Assignment> openAssignments = new TreeMap<>();

  /** The same, after {@link #discardColumns}. */
  private final NavigableSet<DeliveryKey> briefKeys = new TreeSet<>();

  /** By region, the setpoints that a level of 0 W must stop, until a record confirms that. */
  private final Map<Integer, Schedule.Assignment> stoppedByRegion = new TreeMap<>();

  /** Whether an ended span had power. */
  private boolean needsPower;

  static InstructionProgress restoreSnapshot(Snapshot snapshot) {
    var progress = new InstructionProgress();
    snapshot.openAssignments().forEach(progress::addAssignment);
    snapshot
        .regions()
        .forEach(region -> progress.addEvidence(region.regionIndex(), region.evidence()));
    progress.needsPower = snapshot.needsPower();
    snapshot.poweredSpans().forEach(progress::addEndedSpan);
    progress.missedSpans.addAll(snapshot.missedSpans());
    progress.briefKeys.addAll(snapshot.briefKeys());
    snapshot.stoppedAssignments().forEach(progress::addStoppedAssignment);
    return progress;
  }

  Snapshot captureSnapshot(long instructionIndex) {
    return new Snapshot(
        instructionIndex,
        evidenceByRegion.entrySet().stream()
            .map(entry -> new RegionEvidence(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(undecidedSpans),
        List.copyOf(openAssignments.values()),
        List.copyOf(briefKeys),
        needsPower,
        List.copyOf(missedSpans),
        List.copyOf(stoppedByRegion.values()));
  }

  void addAssignment(Schedule.Assignment assignment) {
    int regionIndex = assignment.split().regionIndex();
    if (!getEvidence(regionIndex).isComplete()) {
      openAssignments.put(new DeliveryKey(regionIndex, assignment.setpointIndex()), assignment);
    }
  }

  /**
   * Makes any confirmation count as timely power. Most instructions of a burst are replaced at
   * once, and decoding their setpoints would cost the node thread time for each battery.
   */
  void discardColumns() {
    briefKeys.addAll(openAssignments.keySet());
    openAssignments.clear();
    stoppedByRegion.clear();
  }

  void addStoppedAssignment(Schedule.Assignment stopped) {
    stoppedByRegion.put(stopped.split().regionIndex(), stopped);
  }

  /** Returns whether the record is one of open setpoints. */
  boolean applyDelivery(SparseDeliveryEntry.Region record) {
    RegionDelivery delivery = record.delivery();
    var key = new DeliveryKey(delivery.regionIndex(), delivery.setpointIndex());
    Schedule.Assignment assignment = openAssignments.get(key);
    if (assignment == null && !briefKeys.contains(key)) {
      return false;
    }
    long entryMillis = assignment == null ? 0 : assignment.timeMillis();
    boolean hasConfirmation = hasBit(delivery.applied()) || hasBit(record.continued());
    Schedule.Assignment stopped = stoppedByRegion.get(key.regionIndex());
    boolean hasChanged =
        stopped == null ? hasConfirmation || hasBit(record.idle()) : confirmsStop(record, stopped);
    boolean hasStarted =
        startsLevel(assignment, delivery.applied())
            || startsLevel(assignment, record.continued())
            || (hasChanged && assignment != null && isSuppliedByHomes(assignment));
    addEvidence(
        key.regionIndex(),
        new Evidence(
            hasConfirmation || hasChanged,
            hasBit(delivery.unconfirmed()),
            hasStarted ? entryMillis : NEVER,
            !hasStarted && startsLevel(assignment, delivery.unconfirmed()),
            hasChanged ? entryMillis : NEVER));
    if (hasChanged) {
      stoppedByRegion.remove(key.regionIndex());
    }
    if ((hasStarted && hasChanged) || delivery.closed()) {
      openAssignments.remove(key);
      briefKeys.remove(key);
    }
    return true;
  }

  /**
   * Returns whether one of the batteries that ran under {@code stopped} has confirmed the record's
   * setpoints, or all of them are idle. Other batteries show nothing of a stop.
   */
  static boolean confirmsStop(SparseDeliveryEntry.Region record, Schedule.Assignment stopped) {
    if (startsLevel(stopped, record.delivery().applied())
        || startsLevel(stopped, record.continued())) {
      return true;
    }
    if (!hasBit(record.idle())) {
      return false;
    }
    var otherOffsets = new BitSet();
    otherOffsets.set(0, IntColumn.countValues(stopped.split().columns().getFirst()));
    otherOffsets.andNot(BitSet.valueOf(record.idle()));
    return !isHeld(stopped, otherOffsets) && !hasPower(stopped, otherOffsets);
  }

  void addEvidence(int regionIndex, Evidence evidence) {
    evidenceByRegion.merge(regionIndex, evidence, Evidence::addEvidence);
  }

  /** Records that {@code level} has ended, and was in force for {@code span}. */
  void addEndedLevel(Schedule.Level level, Span span) {
    if (!span.isEmpty()) {
      addEndedSpan(new EndedSpan(level.regionIndex(), span, findPowerMillis(level, span)));
    }
  }

  void addEndedStop(int regionIndex, Span span) {
    addEndedSpan(new EndedSpan(regionIndex, span, NEVER));
  }

  private void addEndedSpan(EndedSpan ended) {
    undecidedSpans.add(ended);
    needsPower |= ended.hasPower();
  }

  /** See {@link UnsentInstructions#isConfirmationOverdue}. */
  boolean isConfirmationOverdue(Schedule.Level level, long assignmentMillis, long timeMillis) {
    Evidence evidence = getEvidence(level.regionIndex());
    if (evidence.isComplete()) {
      return false;
    }
    var due =
        new EndedSpan(level.regionIndex(), level.span(), findPowerMillis(level, level.span()));
    return evidence.getStartMillis(due.hasPower()) == NEVER
        && assignmentMillis - MAX_DELAY_MILLIS <= due.getDueMillis()
        && timeMillis - MAX_DELAY_MILLIS > due.getDueMillis();
  }

  private static long findPowerMillis(Schedule.Level level, Span span) {
    ProfilePoints points = level.profile().extractPoints(span);
    for (int point = 0; point < points.watts().length; point++) {
      if (points.watts()[point] != 0) {
        return span.startMillis() + points.offsetsMillis()[Math.max(0, point - 1)];
      }
    }
    return NEVER;
  }

  /** Returns whether setpoints are open that were in force long enough to be sent. */
  boolean hasOpenAssignments() {
    return !openAssignments.isEmpty();
  }

  boolean hasOpenSetpoints() {
    return hasOpenAssignments() || !briefKeys.isEmpty();
  }

  Evidence sumEvidence() {
    return evidenceByRegion.values().stream().reduce(Evidence.NONE, Evidence::addEvidence);
  }

  /**
   * Decides the ended spans of the regions that have no open setpoints.
   *
   * @param minSpanMillis the length from which a span without delivery is missed. A shorter one is
   *     missed if its region has had no delivery for {@link #MAX_DELAY_MILLIS}.
   */
  void decideSpans(long acceptanceMillis, long minSpanMillis, DeliveryGaps gaps) {
    undecidedSpans.removeIf(
        ended -> {
          int regionIndex = ended.regionIndex();
          var regionStart = new DeliveryKey(regionIndex, 0);
          if (isInRegion(openAssignments.ceilingKey(regionStart), regionIndex)
              || isInRegion(briefKeys.ceiling(regionStart), regionIndex)) {
            return false;
          }
          long startMillis = getEvidence(regionIndex).getStartMillis(ended.hasPower());
          boolean isMissed =
              startMillis != NEVER
                  ? startMillis - MAX_DELAY_MILLIS
                      > Math.max(ended.getDueMillis(), acceptanceMillis)
                  : gaps.extendGap(regionIndex, ended.span()) >= MAX_DELAY_MILLIS
                      || ended.span().endMillis() - ended.span().startMillis() >= minSpanMillis;
          if (isMissed) {
            missedSpans.add(ended);
          }
          return true;
        });
  }

  /** Call it once every span is decided. Of an instruction with power, only power counts. */
  Optional<Failure> findFailure() {
    int[] regionIndexes =
        missedSpans.stream()
            .filter(missed -> missed.hasPower() == needsPower)
            .mapToInt(EndedSpan::regionIndex)
            .sorted()
            .toArray();
    if (regionIndexes.length == 0) {
      return Optional.empty();
    }
    Evidence evidence = sumEvidence();
    if (evidence.hasStarted(needsPower)) {
      return Optional.of(new Failure(Outcome.PARTLY_UNSENT, regionIndexes));
    }
    return Optional.of(
        new Failure(
            evidence.mayHaveStarted(needsPower) ? Outcome.UNCONFIRMED : Outcome.UNSENT,
            new int[0]));
  }

  private Evidence getEvidence(int regionIndex) {
    return evidenceByRegion.getOrDefault(regionIndex, Evidence.NONE);
  }

  private static boolean isInRegion(@Nullable DeliveryKey key, int regionIndex) {
    return key != null && key.regionIndex() == regionIndex;
  }

  private static boolean hasBit(byte[] bitmap) {
    for (byte bits : bitmap) {
      if (bits != 0) {
        return true;
      }
    }
    return false;
  }

  /** Holds of 0 W count only if they are the whole split, as when homes supply the level. */
  private static boolean startsLevel(Schedule.@Nullable Assignment assignment, byte[] bitmap) {
    if (assignment == null || !hasBit(bitmap)) {
      return hasBit(bitmap);
    }
    BitSet offsets = BitSet.valueOf(bitmap);
    return assignment.profile().hasPowerAfter(assignment.timeMillis())
        ? hasPower(assignment, offsets)
        : isHeld(assignment, offsets) || hasPower(assignment, offsets);
  }

  /** Returns whether the level has power that released batteries give without any setpoint. */
  private static boolean isSuppliedByHomes(Schedule.Assignment assignment) {
    return !assignment.holdsBatteryAfter(assignment.timeMillis())
        && Arrays.stream(assignment.split().levelWatts()).anyMatch(watts -> watts != 0);
  }

  private static boolean isHeld(Schedule.Assignment assignment, BitSet offsets) {
    return offsets.intersects(BitSet.valueOf(assignment.split().heldOffsets()));
  }

  private static boolean hasPower(Schedule.Assignment assignment, BitSet offsets) {
    return assignment.split().columns().stream()
        .anyMatch(column -> IntColumn.hasNonZeroValue(column, offsets));
  }
}
