package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.RegionSetpoints;
import com.rubicell.model.column.ColumnSelector;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * For each region, the accepted levels that are or will be in force, and the setpoints that
 * batteries follow.
 */
final class Schedule {
  private final Map<Integer, ArrayDeque<Level>> levelsByRegion = new TreeMap<>();
  private final Map<Integer, Assignment> assignmentByRegion = new TreeMap<>();

  /** An instruction's accepted level in one region. */
  record Level(int regionIndex, long instructionIndex, long issuedAtMillis, Profile profile) {}

  /** The setpoints of the entry {@code setpointIndex}. {@code profile} holds their sums. */
  record Assignment(
      long setpointIndex,
      long instructionIndex,
      long timeMillis,
      Profile profile,
      RegionSplit split) {
    RegionSetpoints toRegionSetpoints() {
      List<ColumnSelector> selectors = new ArrayList<>();
      return new RegionSetpoints(
          split.regionIndex(),
          setpointIndex,
          instructionIndex,
          profile.startMillis(),
          profile.offsetsMillis(),
          IntColumn.countValues(split.columns().getFirst()),
          split.columnIndexes(),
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

  record Snapshot(List<Level> levels, List<Assignment> assignments) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of());
  }

  Schedule(Snapshot snapshot) {
    snapshot.levels().forEach(this::addLevel);
    snapshot.assignments().forEach(this::setAssignment);
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        levelsByRegion.values().stream().flatMap(ArrayDeque::stream).toList(),
        List.copyOf(assignmentByRegion.values()));
  }

  /**
   * Adds the newest level. It replaces older ones from its start, so a region's starts stay
   * ascending.
   */
  void addLevel(Level level) {
    ArrayDeque<Level> levels = getLevels(level.regionIndex());
    while (!levels.isEmpty()
        && levels.getLast().profile().startMillis() >= level.profile().startMillis()) {
      levels.removeLast();
    }
    levels.add(level);
  }

  void setAssignment(Assignment assignment) {
    assignmentByRegion.put(assignment.split().regionIndex(), assignment);
    ArrayDeque<Level> levels = getLevels(assignment.split().regionIndex());
    while (!levels.isEmpty()
        && levels.getFirst().instructionIndex() < assignment.instructionIndex()) {
      levels.removeFirst();
    }
  }

  /**
   * Returns the issue time of the region's newest instruction, whose level is never removed, or 0.
   */
  long getLatestIssueMillis(int regionIndex) {
    ArrayDeque<Level> levels = getLevels(regionIndex);
    return levels.isEmpty() ? 0 : levels.getLast().issuedAtMillis();
  }

  Optional<Assignment> findAssignment(int regionIndex) {
    return Optional.ofNullable(assignmentByRegion.get(regionIndex));
  }

  /** Returns the newest level that has started by {@code timeMillis}. It may have ended. */
  Optional<Level> findStartedLevel(int regionIndex, long timeMillis) {
    Level started = null;
    for (Level level : getLevels(regionIndex)) {
      if (level.profile().startMillis() > timeMillis) {
        break;
      }
      started = level;
    }
    return Optional.ofNullable(started);
  }

  private ArrayDeque<Level> getLevels(int regionIndex) {
    return levelsByRegion.computeIfAbsent(regionIndex, _ -> new ArrayDeque<>());
  }
}
