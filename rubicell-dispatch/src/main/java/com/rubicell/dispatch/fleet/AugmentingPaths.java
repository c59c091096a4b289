package com.rubicell.dispatch.fleet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds energy for a flow as a maximum-flow algorithm does. A path is a chain of flows. Along each
 * edge, rows move towards one direction during its first flow, and back during its second, so only
 * the first flow of a path changes its total.
 */
final class AugmentingPaths {
  private static final int UNREACHED = -1;

  /** A cycle that moves less gains nothing after rounding. */
  private static final long MIN_CYCLE_JOULES = 100;

  private final ShareTable table;
  private final int flowCount;
  private final int rowCount;
  private long blockedJoules = Long.MAX_VALUE;
  private boolean hasMetFullRow;

  AugmentingPaths(ShareTable table) {
    this.table = table;
    flowCount = table.getFlowCount();
    rowCount = table.getRowCount();
  }

  /**
   * If the last search failed, returns the losses of other flows that fill the rows which stopped
   * it. Without those losses, it would have been a minimum cut.
   */
  long getBlockedJoules() {
    return blockedJoules;
  }

  /** Returns whether the last search failed, and no row's room had stopped it. */
  boolean hasFoundMinimumCut() {
    return blockedJoules == 0 && !hasMetFullRow;
  }

  /** Gives a flow up to {@code joules} more, or makes room for that. Returns whether it could. */
  boolean augmentFlow(int index, long joules) {
    Direction direction = table.getDirection(index);
    long[][] visitedRows = new long[flowCount + 1][table.getWordCount()];
    IntArrayList path = findPath(direction, index, flowCount, visitedRows);
    blockedJoules = Long.MAX_VALUE;
    hasMetFullRow = false;
    if (!path.isEmpty()) {
      return applyPath(direction, path, listCapacities(direction, path), joules);
    }
    long importedJoules = 0;
    for (int importIndex = 1; importIndex < flowCount; importIndex++) {
      BitSet fullRows = listFullRows(direction, importIndex, visitedRows);
      hasMetFullRow |= !fullRows.isEmpty();
      for (int row = fullRows.nextSetBit(0); row >= 0; row = fullRows.nextSetBit(row + 1)) {
        importedJoules += importIndex == index ? 0 : table.getShareJoules(importIndex, row);
      }
      if (!fullRows.isEmpty()
          && moveLosses(importIndex, fullRows, 10 * joules + MIN_CYCLE_JOULES)) {
        return true;
      }
    }
    blockedJoules = importedJoules - UsableEnergy.deductLoss(importedJoules);
    return false;
  }

  /** Returns the rows whose room stopped a search in the consecutive imports from {@code first}. */
  private BitSet listFullRows(Direction direction, int first, long[][] visitedRows) {
    long[] words = new long[table.getWordCount()];
    for (int i = first; i < flowCount && table.getDirection(i) == Direction.IMPORT; i++) {
      long[] near = visitedRows[direction == Direction.IMPORT ? i : i + 1];
      long[] far = visitedRows[direction == Direction.IMPORT ? i + 1 : i];
      for (int word = 0; word < words.length; word++) {
        words[word] |= near[word] & ~far[word];
      }
    }
    return BitSet.valueOf(words);
  }

  /**
   * An import's losses take room, so a row can store more if it exports less before, and imports
   * less. Makes that change to {@code fullRows} along a cycle, and returns whether there was one.
   */
  private boolean moveLosses(int importIndex, BitSet fullRows, long joules) {
    int exportIndex = importIndex;
    while (exportIndex >= 0 && table.getDirection(exportIndex) == Direction.IMPORT) {
      exportIndex--;
    }
    long[] roomJoules = new long[rowCount];
    fullRows.stream()
        .forEach(
            row -> roomJoules[row] = table.getMaxChangeJoules(Direction.EXPORT, importIndex, row));
    for (int earlier = importIndex - 1; earlier >= 0; earlier--) {
      long sumJoules = 0;
      for (int row = fullRows.nextSetBit(0); row >= 0; row = fullRows.nextSetBit(row + 1)) {
        roomJoules[row] =
            Math.clamp(table.getSlackJoules(Direction.IMPORT, earlier, row), 0, roomJoules[row]);
        sumJoules +=
            Math.min(roomJoules[row], table.getMaxChangeJoules(Direction.IMPORT, earlier, row));
        table.addSteps(2);
      }
      if (earlier <= exportIndex
          && sumJoules >= MIN_CYCLE_JOULES
          && applyCycle(importIndex, earlier, exportIndex, fullRows, joules)) {
        return true;
      }
    }
    return false;
  }

  /** No other edge of the cycle may take back what {@code fullRows} keep after the export. */
  private boolean applyCycle(
      int importIndex, int earlier, int exportIndex, BitSet fullRows, long joules) {
    long[][] visitedRows = new long[flowCount + 1][table.getWordCount()];
    visitedRows[exportIndex] = Arrays.copyOf(fullRows.toLongArray(), table.getWordCount());
    visitedRows[exportIndex + 1] = visitedRows[exportIndex].clone();
    IntArrayList path = findPath(Direction.EXPORT, earlier, importIndex, visitedRows);
    if (path.isEmpty()) {
      return false;
    }
    path.add(0, importIndex);
    long[][] capacities = listCapacities(Direction.EXPORT, path);
    for (int edge = 0; edge < capacities.length; edge++) {
      boolean isReturn = path.getInt(edge) <= exportIndex && path.getInt(edge + 1) > exportIndex;
      for (int row = 0; row < rowCount; row++) {
        if (fullRows.get(row) ? isReturn : edge == 0) {
          capacities[edge][row] = 0;
        }
      }
    }
    return applyPath(Direction.EXPORT, path, capacities, joules);
  }

  /**
   * Returns a shortest path, or an empty list.
   *
   * @param visitedRows by flow, as bits, the rows that the search skips. It adds what it reaches
   */
  private IntArrayList findPath(Direction direction, int first, int last, long[][] visitedRows) {
    int[] parents = new int[flowCount + 1];
    Arrays.fill(parents, UNREACHED);
    parents[first] = first;
    var queue = IntArrayList.of(first);
    long stepCount = flowCount;
    for (int head = 0; head < queue.size() && parents[last] == UNREACHED; head++) {
      int from = queue.getInt(head);
      for (int word = 0; word < table.getWordCount(); word++) {
        long startRows = getMovableRows(direction, from, word) & ~visitedRows[from][word];
        visitedRows[from][word] |= startRows;
        for (int step = 1; step >= -1; step -= 2) {
          Direction slackDirection = step > 0 ? direction : direction.getOpposite();
          long rows = startRows;
          for (int to = from + step; rows != 0 && to >= 0 && to <= flowCount; to += step) {
            rows &=
                ~visitedRows[to][word]
                    & table.getRowsWithSlack(slackDirection, Math.min(to, to - step))[word];
            visitedRows[to][word] |= rows;
            if (parents[to] == UNREACHED
                && (rows & getMovableRows(direction.getOpposite(), to, word)) != 0) {
              parents[to] = from;
              queue.add(to);
            }
            stepCount++;
          }
        }
      }
    }
    table.addSteps(stepCount);
    var path = new IntArrayList();
    for (int index = last; parents[last] != UNREACHED; index = parents[index]) {
      path.add(0, index);
      if (index == first) {
        break;
      }
    }
    return path;
  }

  /** Every row can move in what is left at the end. */
  private long getMovableRows(Direction direction, int index, int word) {
    return index == flowCount ? -1 : table.getMovableRows(direction, index)[word];
  }

  /** Returns, by edge and row, the stored joules that can move. */
  private long[][] listCapacities(Direction direction, IntArrayList path) {
    long[][] capacities = new long[path.size() - 1][rowCount];
    for (int edge = 0; edge < capacities.length; edge++) {
      int from = path.getInt(edge);
      int to = path.getInt(edge + 1);
      Direction slackDirection = to > from ? direction : direction.getOpposite();
      long[] words = new long[table.getWordCount()];
      for (int word = 0; word < words.length; word++) {
        words[word] =
            getMovableRows(direction, from, word)
                & getMovableRows(direction.getOpposite(), to, word);
        for (int index = Math.min(from, to); index < Math.max(from, to); index++) {
          words[word] &= table.getRowsWithSlack(slackDirection, index)[word];
        }
      }
      int[] rows = listRows(BitSet.valueOf(words));
      long[] joules = capacities[edge];
      for (int row : rows) {
        joules[row] =
            Math.min(
                table.getMaxChangeJoules(direction, from, row),
                table.getMaxChangeJoules(direction.getOpposite(), to, row));
      }
      // The losses of an import take room until the next export.
      boolean isImporting = slackDirection == Direction.IMPORT;
      for (int index = Math.min(from, to); index < Math.max(from, to); index++) {
        isImporting &= table.getDirection(index) == Direction.IMPORT;
        for (int row : rows) {
          long slack = table.getSlackJoules(slackDirection, index, row);
          joules[row] = Math.min(isImporting ? UsableEnergy.deductLoss(slack) : slack, joules[row]);
        }
        table.addSteps(rows.length / 4);
      }
    }
    return capacities;
  }

  /** Moves up to {@code joules} of the path's first flow. Returns whether it moved any. */
  private boolean applyPath(
      Direction direction, IntArrayList path, long[][] capacities, long joules) {
    long storedJoules = table.convertToStored(path.getInt(0), joules);
    for (long[] edgeCapacities : capacities) {
      storedJoules = Math.min(storedJoules, Proportions.sumValues(edgeCapacities));
    }
    int firstIndex = path.intStream().min().orElseThrow();
    table.copySharedFlows(firstIndex);
    var changedRows = new BitSet();
    for (int edge = 0; edge < capacities.length; edge++) {
      long remainingJoules = storedJoules;
      for (int row = 0; row < rowCount && remainingJoules > 0; row++) {
        long rowJoules = Math.min(remainingJoules, capacities[edge][row]);
        if (rowJoules > 0) {
          remainingJoules -= rowJoules;
          changedRows.set(row);
          table.changeShare(direction, path.getInt(edge), row, rowJoules);
          table.changeShare(direction.getOpposite(), path.getInt(edge + 1), row, rowJoules);
        }
      }
    }
    int[] rows = listRows(changedRows);

    for (int i = 0; i < path.size(); i++) {

      for (int row : rows) {
        table.removeSurplus(path.getInt(i), row);
      }
    }
    table.replayRows(rows, firstIndex);
    return storedJoules > 0;
  }

  private static int[] listRows(BitSet bits) {
    int[] rows = new int[bits.cardinality()];
    for (int i = 0, row = -1; i < rows.length; i++) {
      row = bits.nextSetBit(row + 1);
      rows[i] = row;
    }
    return rows;
  }
}
