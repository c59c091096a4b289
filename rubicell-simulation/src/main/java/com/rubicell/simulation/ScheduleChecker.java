package com.rubicell.simulation;

import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps its own model of each region's spans, and checks acknowledgements and re-splits against it.
 * It shares no code with the product's span rule.
 */
final class ScheduleChecker {
  private static final int MAX_OVERLAP_MILLIS = 5_000;

  /**
   * A leader journals delivery records at most every 100 ms, and examines the schedule every 20 ms.
   * Counting them measures the time in which it worked, whatever happened to its clock.
   */
  private static final int MAX_LAG_RECORD_COUNT = 10;

  private record Loss(long instructionIndex, int regionIndex, long startMillis, long endMillis) {}

  private static final class ModelSpan {
    final long instructionIndex;
    final Instruction instruction;
    final long[] levelWatts;
    long startMillis;
    long endMillis;
    boolean mayOverlap;

    ModelSpan(long instructionIndex, Instruction instruction, long[] levelWatts) {
      this.instructionIndex = instructionIndex;
      this.instruction = instruction;
      this.levelWatts = levelWatts;
      startMillis = instruction.startMillis();
      endMillis = instruction.getEndMillis();
    }
  }

  private static final class ModelRegion {
    final List<ModelSpan> spans = new ArrayList<>();
    long assignedIndex;
    long assignedEndMillis;
    long powerEndMillis;
    int lagRecordCount;

    Optional<ModelSpan> findInForce(long timeMillis) {
      return spans.stream()
          .filter(span -> span.startMillis <= timeMillis && timeMillis < span.endMillis)
          .findAny();
    }

    void recordSetpoints(
        long instructionIndex, long startMillis, int[] offsetsMillis, long[] watts) {
      assignedIndex = instructionIndex;
      assignedEndMillis = startMillis + Arrays.stream(offsetsMillis).max().orElse(0);
      lagRecordCount = 0;
      powerEndMillis = 0;
      for (int point = 1; point < watts.length; point++) {
        if (watts[point - 1] != 0 || watts[point] != 0) {
          powerEndMillis = startMillis + offsetsMillis[point];
        }
      }
    }
  }

  private final RunContext context;
  private final Set<Long> restrictionStarts = new HashSet<>();
  private final Map<Integer, ModelRegion> regions = new TreeMap<>();
  private final Map<Long, Set<Loss>> lossesByEntry = new HashMap<>();
  private long term;

  ScheduleChecker(RunContext context, CommittedJournals journals) {
    this.context = context;
    journals.addDispatchListener(this::applyEntry);
  }

  /** Checks that an acknowledgement names exactly what its entry took out of force. */
  void checkAcknowledgement(Accepted accepted) {
    Set<Loss> named = new HashSet<>();
    for (ScheduleChange.Displacement displaced : accepted.change().displaced()) {
      for (int regionIndex : displaced.regionIndexes()) {
        named.add(
            new Loss(
                displaced.instructionIndex(),
                regionIndex,
                displaced.span().startMillis(),
                displaced.span().endMillis()));
      }
    }
    Set<Loss> expected = lossesByEntry.getOrDefault(accepted.index(), Set.of());
    Check.P1_SCHEDULE.require(
        named.equals(expected),
        () ->
            "entry "
                + accepted.index()
                + " displaced "
                + expected
                + ", but its answer names "
                + named);
  }

  /**
   * Returns whether the instruction is in force in the region, given the entries committed so far.
   */
  boolean isInForce(long instructionIndex, int regionIndex, long timeMillis) {
    return getRegion(regionIndex)
        .findInForce(timeMillis)
        .filter(span -> span.instructionIndex == instructionIndex)
        .isPresent();
  }

  private void applyEntry(EntryHeader header, DispatchEntry payload) {
    if (header.term() != term) {
      term = header.term();
      regions.values().forEach(region -> region.lagRecordCount = 0);
    }
    switch (payload) {
      case Instruction instruction -> addSpans(header, instruction, Long.MAX_VALUE);
      case SpanInstruction entry ->
          addSpans(
              header,
              entry.instruction(),
              entry.isCease() ? Long.MAX_VALUE : entry.instruction().getEndMillis());
      case Cancellation cancellation -> cancelSpans(header, cancellation);
      case Resplit resplit -> checkResplit(header, resplit);
      case RestrictionAddition addition ->
          addition
              .restrictions()
              .forEach(restriction -> restriction.startMillis().ifPresent(restrictionStarts::add));
      case SparseDeliveryEntry _ ->
          regions.forEach((index, region) -> checkLag(header, index, region));
      default -> {}
    }
  }

  private void addSpans(EntryHeader header, Instruction instruction, long cutEndMillis) {
    long cutStartMillis = instruction.startMillis();
    for (RegionSplit split : instruction.regions()) {
      ModelRegion region = getRegion(split.regionIndex());
      for (ModelSpan span : region.spans) {
        if (span.startMillis <= header.timeMillis() || span.startMillis < cutStartMillis) {
          recordLoss(header, split.regionIndex(), span, cutStartMillis, span.endMillis);
          span.endMillis = Math.min(span.endMillis, cutStartMillis);
        } else if (span.startMillis < cutEndMillis) {
          recordLoss(
              header,
              split.regionIndex(),
              span,
              span.startMillis,
              Math.min(span.endMillis, cutEndMillis));
          span.startMillis = cutEndMillis;
        }
      }
      region.spans.removeIf(
          span -> span.endMillis <= Math.max(span.startMillis, header.timeMillis()));
      region.spans.add(new ModelSpan(header.index(), instruction, split.levelWatts()));
      if (cutStartMillis <= header.timeMillis()) {
        region.recordSetpoints(
            header.index(),
            cutStartMillis,
            instruction.pointOffsetsMillis(),
            split.computeSetpointWatts());
      }
    }
  }

  private void cancelSpans(EntryHeader header, Cancellation cancellation) {
    regions.forEach(
        (regionIndex, region) -> {
          for (ModelSpan span : List.copyOf(region.spans)) {
            if (span.instruction.instructionId().equals(cancellation.targetId())) {
              recordLoss(
                  header,
                  regionIndex,
                  span,
                  Math.max(span.startMillis, header.timeMillis()),
                  span.endMillis);
              region.spans.remove(span);
              context.statistics().incrementCount("spans cancelled");
            }
          }
        });
    for (RegionSplit stop : cancellation.stops()) {
      checkStop(header, cancellation.targetIndex(), stop);
    }
  }

  private void recordLoss(
      EntryHeader header, int regionIndex, ModelSpan span, long startMillis, long endMillis) {
    if (startMillis < endMillis) {
      lossesByEntry
          .computeIfAbsent(header.index(), _ -> new HashSet<>())
          .add(new Loss(span.instructionIndex, regionIndex, startMillis, endMillis));
    }
  }

  /** Outside its span, an instruction may only get 0 W, and only to replace its own setpoints. */
  private void checkStop(EntryHeader header, long instructionIndex, RegionSplit split) {
    ModelRegion region = getRegion(split.regionIndex());
    Check.P2_DISPLACED_START.require(
        region.assignedIndex == instructionIndex
            && split.columns().stream()
                .map(IntColumn::decode)
                .flatMapToInt(Arrays::stream)
                .allMatch(watts -> watts == 0),
        () ->
            "entry "
                + header.index()
                + " has setpoints for instruction "
                + instructionIndex
                + ", which is not in force in region "
                + split.regionIndex());
    region.recordSetpoints(instructionIndex, 0, new int[0], new long[0]);
    context.statistics().incrementCount("stops of setpoints without a span");
  }

  private void checkResplit(EntryHeader header, Resplit resplit) {
    ModelRegion region = getRegion(resplit.split().regionIndex());
    if (!isInForce(
        resplit.instructionIndex(), resplit.split().regionIndex(), header.timeMillis())) {
      checkStop(header, resplit.instructionIndex(), resplit.split());
      return;
    }
    ModelSpan span = region.findInForce(header.timeMillis()).orElseThrow();
    span.mayOverlap |= region.findInForce(span.endMillis).isPresent();
    long[] totalWatts = resplit.split().levelWatts().clone();
    Arrays.setAll(totalWatts, point -> totalWatts[point] + resplit.shortfallWatts()[point]);
    Check.F1_SETPOINT.require(
        isRemainderOfLevel(
            span,
            resplit.startMillis(),
            resplit.pointOffsetsMillis(),
            totalWatts,
            header.timeMillis()),
        () ->
            "re-split "
                + header.index()
                + " and its shortfall sum to "
                + Arrays.toString(totalWatts)
                + " at "
                + Arrays.toString(resplit.pointOffsetsMillis())
                + ", but the accepted level is "
                + Arrays.toString(span.levelWatts)
                + " at "
                + Arrays.toString(span.instruction.pointOffsetsMillis()));
    if (resplit.instructionIndex() < region.assignedIndex) {
      context.statistics().incrementCount("bookings started after a newer instruction");
    }
    region.recordSetpoints(
        resplit.instructionIndex(),
        resplit.startMillis(),
        resplit.pointOffsetsMillis(),
        resplit.split().computeSetpointWatts());
  }

  /**
   * Returns whether the points describe the level from {@code timeMillis} on: each of its own
   * points in order, and others only on the segments of a level that varies. They may end early
   * only if they fill a setpoint, or a second before a restriction starts. If another span was
   * adjacent, the last point may instead hold the level's last power for a short time past its end.
   */
  private boolean isRemainderOfLevel(
      ModelSpan span, long startMillis, int[] offsetsMillis, long[] watts, long timeMillis) {
    long[] levelTimesMillis =
        Arrays.stream(span.instruction.pointOffsetsMillis())
            .mapToLong(offset -> span.instruction.startMillis() + offset)
            .toArray();
    int next = (int) Arrays.stream(levelTimesMillis).filter(time -> time <= timeMillis).count();
    if (startMillis < levelTimesMillis[next - 1]
        || startMillis > timeMillis
        || startMillis + offsetsMillis[1] <= timeMillis) {
      return false;
    }
    boolean isConstant = Arrays.stream(span.levelWatts).distinct().count() == 1;
    int last = watts.length - 1;
    boolean endsAtRestriction =
        restrictionStarts.contains(startMillis + offsetsMillis[last] + 1000);
    long overlapMillis = startMillis + offsetsMillis[last] - span.instruction.getEndMillis();
    for (int point = 0; point < (overlapMillis > 0 ? last : watts.length); point++) {
      long pointMillis = startMillis + offsetsMillis[point];
      if (next == levelTimesMillis.length || pointMillis > levelTimesMillis[next]) {
        return false;
      }
      if (pointMillis == levelTimesMillis[next]) {
        if (watts[point] != span.levelWatts[next++]) {
          return false;
        }
        continue;
      }
      double fraction =
          (double) (pointMillis - levelTimesMillis[next - 1])
              / (double) (levelTimesMillis[next] - levelTimesMillis[next - 1]);
      double errorWatts =
          (double) (watts[point] - span.levelWatts[next - 1])
              - fraction * (double) (span.levelWatts[next] - span.levelWatts[next - 1]);
      // A point inside a ramp is rounded to a watt at most twice, or three times if a restriction
      // ends the ramp early. Any other point is exact.
      boolean isInsideRamp = fraction != 0 && span.levelWatts[next] != span.levelWatts[next - 1];
      if (Math.abs(errorWatts) >= (!isInsideRamp ? 1 : endsAtRestriction ? 3 : 2)
          || (fraction != 0 && isConstant && !(endsAtRestriction && point == last))) {
        return false;
      }
    }
    if (overlapMillis <= 0) {
      return next == levelTimesMillis.length
          || watts.length == SetpointView.MAX_POINT_COUNT
          || endsAtRestriction;
    }
    return next >= levelTimesMillis.length - 1
        && watts[last] == span.levelWatts[levelTimesMillis.length - 1]
        && span.mayOverlap
        && overlapMillis <= MAX_OVERLAP_MILLIS
        && watts[last] == watts[last - 1];
  }

  /** Checks that a working leader starts each span, and stops setpoints that have none. */
  private static void checkLag(EntryHeader header, int regionIndex, ModelRegion region) {
    long expectedIndex =
        region.findInForce(header.timeMillis()).map(span -> span.instructionIndex).orElse(0L);
    boolean isCurrent =
        expectedIndex == 0
            ? region.powerEndMillis <= header.timeMillis()
            : region.assignedIndex == expectedIndex
                && region.assignedEndMillis > header.timeMillis();
    region.lagRecordCount = isCurrent ? 0 : region.lagRecordCount + 1;
    Check.P1_SCHEDULE.require(
        region.lagRecordCount <= MAX_LAG_RECORD_COUNT,
        () ->
            "region "
                + regionIndex
                + " still has setpoints for instruction "
                + region.assignedIndex
                + " at entry "
                + header.index()
                + ", but the instruction in force is "
                + expectedIndex);
  }

  private ModelRegion getRegion(int regionIndex) {
    return regions.computeIfAbsent(regionIndex, _ -> new ModelRegion());
  }
}
