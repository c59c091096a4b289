package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.delivery.leader.RegionSetpoints;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.model.column.ColumnSelector;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Overtake;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * For each region, the accepted levels that are or will be in force, and the setpoints that
 * batteries follow. A region's spans are disjoint, not empty and in order of time.
 */
public final class Schedule {
  private final RegionTable<List<Level>> levelsByRegion = new RegionTable<>();
  private final RegionTable<Assignment> assignmentByRegion = new RegionTable<>();
  private final IssueOrder issueOrder;

  /** No level ends before this time. */
  private long earliestEndMillis = Long.MIN_VALUE;

  /**
   * An instruction's accepted level in one region.
   *
   * @param span the part of {@code profile} that is or will be in force
   * @param setpointCount the number of setpoints in each column of the instruction's own entry
   */
  public record Level(
      int regionIndex,
      long instructionIndex,
      long issuedAtMillis,
      Profile profile,
      @Since(2) Span span,
      @Since(2) int setpointCount) {
    /** Creates the level of an instruction that has no entry yet. */
    public static Level createCandidate(int regionIndex, Profile profile, Span span) {
      return new Level(regionIndex, Long.MAX_VALUE, 0, profile, span, 0);
    }

    boolean isCandidate() {
      return instructionIndex == Long.MAX_VALUE;
    }

    Level withSpan(Span newSpan) {
      return new Level(
          regionIndex, instructionIndex, issuedAtMillis, profile, newSpan, setpointCount);
    }

    /**
     * Returns this level with the profile for setpoints that are computed at {@code timeMillis} and
     * last at least until {@code endMillis}.
     */
    public Level getRemainder(long timeMillis, long endMillis) {
      Profile remainder = profile.divideAtZero().dropSegmentsBefore(timeMillis).extendTo(endMillis);
      return new Level(
          regionIndex, instructionIndex, issuedAtMillis, remainder, span, setpointCount);
    }
  }

  /** An entry left {@code remainder} of the span of {@code level}. */
  public record Cut(Level level, Span remainder) {
    public boolean removesLevel(long timeMillis) {
      return remainder.isEmpty() || remainder.endMillis() <= timeMillis;
    }
  }

  /**
   * The setpoints of the entry {@code setpointIndex}. {@code profile} holds their sums.
   *
   * @param startIndex the entry that holds the instruction's first setpoints for the region
   */
  public record Assignment(
      long setpointIndex,
      long instructionIndex,
      @Since(2) long startIndex,
      long timeMillis,
      Profile profile,
      RegionSplit split) {
    public Assignment {
      startIndex = Math.max(startIndex, instructionIndex);
    }

    /** Returns whether a battery has power, or is held at 0 W, after {@code afterMillis}. */
    public boolean holdsBatteryAfter(long afterMillis) {
      return profile.hasPowerAfter(afterMillis)
          || (afterMillis < profile.getEndMillis() && split.countHeld() > 0);
    }

    public RegionSetpoints toRegionSetpoints() {
      List<ColumnSelector> selectors = new ArrayList<>();
      return new RegionSetpoints(
          split.regionIndex(),
          setpointIndex,
          instructionIndex,
          profile.startMillis(),
          profile.offsetsMillis(),
          Arrays.stream(profile.watts()).allMatch(watts -> watts == 0)
              && BitSet.valueOf(split.heldOffsets()).isEmpty(),
          IntColumn.countValues(split.columns().getFirst()),
          split.columnIndexes(),
          split.heldOffsets(),
          () -> {
            synchronized (selectors) {
              if (selectors.isEmpty()) {
                split.columns().forEach(column -> selectors.add(IntColumn.createSelector(column)));
              }
            }
            return selectors;
          });
    }
  }

  public record Snapshot(
      List<Level> levels, List<Assignment> assignments, @Since(2) IssueOrder.Snapshot issueOrder) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), IssueOrder.Snapshot.EMPTY);

    /** Format version 1 has no spans, and a span of a later version is never empty. */
    public boolean lacksSpans() {
      return !levels.isEmpty() && levels.getFirst().span().isEmpty();
    }
  }

  public Schedule(Snapshot snapshot) {
    issueOrder = new IssueOrder(snapshot.issueOrder());
    for (Level level : snapshot.levels()) {
      if (snapshot.lacksSpans()) {
        insertLevel(
            level.withSpan(level.profile().getSpan()), Span.INFINITE_MILLIS, 0, new ArrayList<>());
      } else {
        levelsByRegion.computeIfAbsent(level.regionIndex(), _ -> new ArrayList<>()).add(level);
      }
    }
    snapshot.assignments().forEach(this::setAssignment);
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        listAllLevels(), assignmentByRegion.listValues(), issueOrder.captureSnapshot());
  }

  public Schedule copyWithoutAssignments() {
    return new Schedule(new Snapshot(listAllLevels(), List.of(), issueOrder.captureSnapshot()));
  }

  /** Applies an entry to the spans and the order of issue, and returns the cuts that it makes. */
  public List<Cut> applyEntry(long index, long timeMillis, DispatchEntry payload) {
    removeEndedLevels(timeMillis);
    List<Cut> cuts = new ArrayList<>();
    switch (payload) {
      case Instruction instruction ->
          insertLevels(index, instruction, Span.INFINITE_MILLIS, timeMillis, cuts);
      case SpanInstruction entry -> {
        insertLevels(index, entry.instruction(), entry.getCutEndMillis(), timeMillis, cuts);
        entry.clientSequence().ifPresent(sequence -> recordSequence(entry.instruction(), sequence));
      }
      case Cancellation cancellation -> cancelLevels(cancellation.targetIndex(), timeMillis, cuts);
      case Overtake overtake -> issueOrder.getPassedRequests().recordOvertake(overtake, timeMillis);
      default -> {}
    }
    return cuts;
  }

  /** Adds the newest level, and adds the cuts that it makes in older ones to {@code cuts}. */
  public void insertLevel(Level level, long cutEndMillis, long timeMillis, List<Cut> cuts) {
    List<Level> levels =
        cutAndInsert(getLevels(level.regionIndex()), level, cutEndMillis, timeMillis, cuts);
    levelsByRegion.put(level.regionIndex(), levels);
    earliestEndMillis = Math.min(earliestEndMillis, levels.getFirst().span().endMillis());
    issueOrder.recordAcceptance(level.regionIndex(), level.issuedAtMillis());
  }

  /** Returns the levels that the region would have after {@link #insertLevel}. */
  public List<Level> previewInsertion(Level level, long cutEndMillis, long timeMillis) {
    return previewInsertion(getLevels(level.regionIndex()), level, cutEndMillis, timeMillis);
  }

  static List<Level> previewInsertion(
      List<Level> oldLevels, Level level, long cutEndMillis, long timeMillis) {
    return cutAndInsert(oldLevels, level, cutEndMillis, timeMillis, new ArrayList<>());
  }

  /** Removes and returns the levels whose spans have ended by {@code timeMillis}. */
  public List<Level> removeEndedLevels(long timeMillis) {
    if (timeMillis < earliestEndMillis) {
      return List.of();
    }
    earliestEndMillis = Span.INFINITE_MILLIS;
    List<Level> removed = new ArrayList<>();
    for (List<Level> levels : levelsByRegion.listValues()) {
      List<Level> ended = levels.subList(0, findPosition(levels, timeMillis));
      removed.addAll(ended);
      ended.clear();
      if (!levels.isEmpty()) {
        earliestEndMillis = Math.min(earliestEndMillis, levels.getFirst().span().endMillis());
      }
    }
    return removed;
  }

  public void setAssignment(Assignment assignment) {
    assignmentByRegion.put(assignment.split().regionIndex(), assignment);
  }

  public Optional<Assignment> findAssignment(int regionIndex) {
    return Optional.ofNullable(assignmentByRegion.get(regionIndex));
  }

  /** Returns whether the region's setpoints belong to the level's instruction. */
  public boolean isAssigned(Level level) {
    Assignment assignment = assignmentByRegion.get(level.regionIndex());
    return assignment != null && assignment.instructionIndex() == level.instructionIndex();
  }

  /** Returns whether a level has ended since the last entry without getting setpoints. */
  public boolean hasMissedLevel(long timeMillis) {
    return timeMillis >= earliestEndMillis
        && levelsByRegion.listValues().stream()
            .flatMap(levels -> levels.subList(0, findPosition(levels, timeMillis)).stream())
            .anyMatch(level -> !isAssigned(level));
  }

  public IssueOrder getIssueOrder() {
    return issueOrder;
  }

  /** Returns the region's levels without copying. The first may have ended since the last entry. */
  public List<Level> getLevels(int regionIndex) {
    return Objects.requireNonNullElse(levelsByRegion.get(regionIndex), List.of());
  }

  public int countLevels() {
    return levelsByRegion.listValues().stream().mapToInt(List::size).sum();
  }

  public Optional<Level> findLevelInForce(int regionIndex, long timeMillis) {
    List<Level> levels = getLevels(regionIndex);
    int position = findPosition(levels, timeMillis);
    return position < levels.size() && levels.get(position).span().contains(timeMillis)
        ? Optional.of(levels.get(position))
        : Optional.empty();
  }

  /**
   * Returns whether a span that has not started at {@code timeMillis} ends after {@code
   * afterMillis}.
   */
  public boolean hasBookingAfter(int regionIndex, long afterMillis, long timeMillis) {
    List<Level> levels = getLevels(regionIndex);
    return !levels.isEmpty()
        && levels.getLast().span().startMillis() > timeMillis
        && levels.getLast().span().endMillis() > afterMillis;
  }

  /** Returns the position of the first of a region's levels that ends after {@code timeMillis}. */
  public static int findPosition(List<Level> levels, long timeMillis) {
    int lower = 0;
    int upper = levels.size();
    while (lower < upper) {
      int middle = (lower + upper) >>> 1;
      if (levels.get(middle).span().endMillis() > timeMillis) {
        upper = middle;
      } else {
        lower = middle + 1;
      }
    }
    return lower;
  }

  private void insertLevels(
      long index, Instruction instruction, long cutEndMillis, long timeMillis, List<Cut> cuts) {
    for (RegionSplit split : instruction.regions()) {
      var level =
          new Level(
              split.regionIndex(),
              index,
              instruction.issuedAtMillis(),
              Profile.ofRegion(instruction, split),
              instruction.getSpan(),
              IntColumn.countValues(split.columns().getFirst()));
      insertLevel(level, cutEndMillis, timeMillis, cuts);
    }
  }

  private void recordSequence(Instruction instruction, ClientSequence sequence) {
    for (int regionIndex : instruction.getRegionIndexes()) {
      var accepted = new IssueOrder.RegionSequence(regionIndex, instruction.caller(), sequence);
      issueOrder.recordSequence(accepted);
      issueOrder.recordPassingCease(instruction.instructionId(), accepted);
    }
  }

  private static List<Level> cutAndInsert(
      List<Level> oldLevels, Level newest, long cutEndMillis, long timeMillis, List<Cut> cuts) {
    List<Level> levels = new ArrayList<>(oldLevels.size() + 1);
    for (Level level : oldLevels) {
      Span remainder = level.span().cut(newest.span().startMillis(), cutEndMillis, timeMillis);
      if (remainder.equals(level.span())) {
        levels.add(level);
        continue;
      }
      var cut = new Cut(level, remainder);
      cuts.add(cut);
      if (!cut.removesLevel(timeMillis)) {
        levels.add(level.withSpan(remainder));
      }
    }
    levels.add(findPosition(levels, newest.span().startMillis()), newest);
    return levels;
  }

  private void cancelLevels(long instructionIndex, long timeMillis, List<Cut> cuts) {
    for (List<Level> levels : levelsByRegion.listValues()) {
      for (int i = 0; i < levels.size(); i++) {
        if (levels.get(i).instructionIndex() == instructionIndex) {
          Level level = levels.remove(i);
          cuts.add(new Cut(level, level.span().endAt(timeMillis)));
          break;
        }
      }
    }
  }

  private List<Level> listAllLevels() {
    return levelsByRegion.listValues().stream().flatMap(List::stream).toList();
  }
}
