package com.rubicell.dispatch.fleet;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Each row's share of the flows of an {@link EnergyPlan} so far, and how far it can change. Changes
 * are in stored joules, of which an import has 90%, so that those of any two flows compare.
 */
final class ShareTable {
  private static final long[] NO_JOULES = {};

  private final UsableEnergy initialEnergy;
  private final UsableEnergy energy;
  private final List<Flow> flows;
  private final long[] missingJoules;

  // By flow and row.
  private final long[][] shares;
  private final long[][] maxShares;
  private final long[][] reservedJoules;

  /** What the power limits allow. For a baseline, it is what the homes take if the row has it. */
  private final long[][] limitJoules;

  /** By {@link UsableEnergy#saveRow column}, flow and row: the state after that flow. */
  private final long[][][] slackJoules;

  // By direction and flow, a bit for each row.
  private final long[][][] movableRows;
  private final long[][][] rowsWithSlack;

  /** The flows before this index have bounds. */
  private int replayedCount;

  /** The arrays of the flows before this index belong to another table, until they must change. */
  private int sharedCount;

  private int flowCount;
  private long stepCount;

  record Checkpoint(long[][] shares, long[] missingJoules) {}

  ShareTable(UsableEnergy initialEnergy, List<Flow> flows) {
    this(initialEnergy, initialEnergy, flows);
  }

  private ShareTable(UsableEnergy initialEnergy, UsableEnergy presentEnergy, List<Flow> flows) {
    this.initialEnergy = initialEnergy;
    this.flows = flows;
    energy = presentEnergy.createCopy();
    missingJoules = new long[flows.size()];
    shares = new long[flows.size()][];
    maxShares = new long[flows.size()][];
    reservedJoules = new long[flows.size()][];
    limitJoules = new long[flows.size()][];
    slackJoules = new long[UsableEnergy.STATE_COLUMN_COUNT][flows.size()][];
    movableRows = new long[2][flows.size()][];
    rowsWithSlack = new long[2][flows.size()][];
  }

  /**
   * Returns a table for {@code newFlows}, which begin with this one's. This one must not change.
   */
  ShareTable createContinuation(List<Flow> newFlows) {
    if (replayedCount < flowCount) {
      replayRows();
    }
    var copy = new ShareTable(initialEnergy, energy, newFlows);
    copy.flowCount = flowCount;
    copy.replayedCount = flowCount;
    copy.sharedCount = flowCount;
    System.arraycopy(missingJoules, 0, copy.missingJoules, 0, flowCount);
    System.arraycopy(limitJoules, 0, copy.limitJoules, 0, flowCount);
    System.arraycopy(reservedJoules, 0, copy.reservedJoules, 0, flowCount);
    List<long[][]> columns = listMutableColumns();
    List<long[][]> copiedColumns = copy.listMutableColumns();
    for (int i = 0; i < columns.size(); i++) {
      System.arraycopy(columns.get(i), 0, copiedColumns.get(i), 0, flowCount);
    }
    return copy;
  }

  private List<long[][]> listMutableColumns() {
    return List.of(
        shares,
        maxShares,
        slackJoules[0],
        slackJoules[1],
        slackJoules[2],
        movableRows[0],
        movableRows[1],
        rowsWithSlack[0],
        rowsWithSlack[1]);
  }

  /** Call it before the shares of any flow from {@code firstIndex} on change. */
  void copySharedFlows(int firstIndex) {
    if (firstIndex < sharedCount) {
      for (long[][] column : listMutableColumns()) {
        for (int index = firstIndex; index < sharedCount; index++) {
          column[index] = column[index].clone();
        }
      }
      sharedCount = firstIndex;
    }
  }

  int getFlowCount() {
    return flowCount;
  }

  int getRowCount() {
    return energy.getRowCount();
  }

  Direction getDirection(int index) {
    return flows.get(index).direction();
  }

  long getMissingJoules(int index) {
    return missingJoules[index];
  }

  long getShareJoules(int index, int row) {
    return shares[index][row];
  }

  /** Returns 0 for a row whose usable energy is negative before that flow. */
  long getMaxShareJoules(int index, int row) {
    return maxShares[index][row];
  }

  /** Returns whether a baseline leaves a row with nothing that the homes could still take. */
  boolean isSaturatedByBaseline(int index, int row) {
    return limitJoules[index][row] > 0
        && getSlackJoules(getDirection(index), index, row) <= -energy.getLevelJoules(row);
  }

  boolean hasNegativeRow() {
    return IntStream.range(0, getRowCount())
        .anyMatch(
            row ->
                initialEnergy.getJoules(Direction.EXPORT, row) < 0
                    || initialEnergy.getJoules(Direction.IMPORT, row) < 0);
  }

  long getStepCount() {
    return stepCount;
  }

  void addSteps(long count) {
    stepCount += count;
  }

  /** Divides the next flow by time to go or, if it is {@code deferred}, gives it nothing. */
  void addNextFlow(boolean deferred) {
    Flow flow = flows.get(flowCount);
    limitJoules[flowCount] = energy.listLimitJoules(flow);
    if (flow.isBaseline()) {
      shares[flowCount] = new long[getRowCount()];
      for (int row = 0; row < getRowCount(); row++) {
        energy.followBaseline(flow, row, limitJoules[flowCount][row]);
      }
    } else {
      shares[flowCount] =
          energy.moveEnergy(flow, deferred ? 0 : flow.joules(), limitJoules[flowCount]);
      missingJoules[flowCount] = flow.joules() - Proportions.sumValues(shares[flowCount]);
    }
    reservedJoules[flowCount++] = NO_JOULES;
  }

  /** Reserves the excess of the last flow, and returns the part for which there is no energy. */
  long reserveExcess() {
    Flow flow = flows.get(flowCount - 1);
    reservedJoules[flowCount - 1] = energy.reserveExcess(flow);
    replayedCount = Math.min(replayedCount, flowCount - 1);
    return flow.excessJoules() - Proportions.sumValues(reservedJoules[flowCount - 1]);
  }

  Checkpoint createCheckpoint() {
    long[][] copies = new long[flowCount][];
    Arrays.setAll(copies, index -> index < sharedCount ? shares[index] : shares[index].clone());
    return new Checkpoint(copies, Arrays.copyOf(missingJoules, flowCount));
  }

  void restoreCheckpoint(Checkpoint checkpoint) {
    for (int index = sharedCount; index < flowCount; index++) {
      shares[index] = checkpoint.shares()[index].clone();
    }
    System.arraycopy(checkpoint.missingJoules(), 0, missingJoules, 0, flowCount);
    replayedCount = sharedCount;
    replayRows();
  }

  /** Returns the rows that can move towards {@code direction} during a flow, as bits. */
  long[] getMovableRows(Direction direction, int index) {
    return movableRows[direction.ordinal()][index];
  }

  /** Returns the rows that can still move in {@code direction} after a flow, as bits. */
  long[] getRowsWithSlack(Direction direction, int index) {
    return rowsWithSlack[direction.ordinal()][index];
  }

  /** Returns what a row can still move in {@code direction} after a flow. It may be negative. */
  long getSlackJoules(Direction direction, int index, int row) {
    return slackJoules[direction.ordinal()][index][row];
  }

  /**
   * Returns how far a row can move towards {@code direction} during a flow. The index {@link
   * #getFlowCount} stands for what is left at the end, which is free.
   */
  long getMaxChangeJoules(Direction direction, int index, int row) {
    return index == flowCount
        ? Long.MAX_VALUE
        : convertToStored(
            index,
            getDirection(index) == direction
                ? maxShares[index][row] - shares[index][row]
                : shares[index][row]);
  }

  long convertToStored(int index, long joules) {
    return getDirection(index) == Direction.EXPORT ? joules : UsableEnergy.deductLoss(joules);
  }

  /** Moves a row towards {@code direction} during a flow. Rounding favours the flow. */
  void changeShare(Direction direction, int index, int row, long storedJoules) {
    if (index < flowCount) {
      long joules = getDirection(index) == direction ? storedJoules : -storedJoules;
      joules =
          Math.clamp(
              getDirection(index) == Direction.EXPORT ? joules : UsableEnergy.addLoss(joules),
              -shares[index][row],
              maxShares[index][row] - shares[index][row]);
      shares[index][row] += joules;
      missingJoules[index] -= joules;
    }
  }

  /** Adds {@code changes} by row, within the power limits and the flow's energy. */
  void addToShares(int index, long[] changes) {
    for (int row = 0; row < getRowCount(); row++) {
      long share = shares[index][row];
      long joules = Math.clamp(changes[row], -share, maxShares[index][row] - share);
      shares[index][row] += joules;
      missingJoules[index] -= joules;
    }
    for (int row = 0; row < getRowCount(); row++) {
      removeSurplus(index, row);
    }
  }

  /** Takes from a row what rounding has given a flow beyond its energy. */
  void removeSurplus(int index, int row) {
    if (index < flowCount) {
      long joules = Math.clamp(-missingJoules[index], 0, shares[index][row]);
      shares[index][row] -= joules;
      missingJoules[index] += joules;
    }
  }

  /** Call it before the first change: a schedule that lacks nothing needs no bounds. */
  void replayRows() {
    for (int index = flowCount - 1; index >= 0 && maxShares[index] == null; index--) {
      maxShares[index] = new long[getRowCount()];
      for (long[][] column : slackJoules) {
        column[index] = new long[getRowCount()];
      }
      for (int direction = 0; direction < 2; direction++) {
        movableRows[direction][index] = new long[getWordCount()];
        rowsWithSlack[direction][index] = new long[getWordCount()];
      }
    }
    replayRows(IntStream.range(0, getRowCount()).toArray(), replayedCount);
    replayedCount = flowCount;
  }

  int getWordCount() {
    return Math.ceilDiv(getRowCount(), Long.SIZE);
  }

  /** Steps rows through their shares from a flow on, and reduces those that they cannot move. */
  void replayRows(int[] rows, int firstIndex) {
    for (int row : rows) {
      if (firstIndex == 0) {
        energy.copyRow(row, initialEnergy);
      } else {
        energy.restoreRow(row, slackJoules, firstIndex - 1);
      }
    }
    for (int index = firstIndex; index < flowCount; index++) {
      replayFlow(rows, index);
    }
    stepCount += (long) rows.length * (flowCount - firstIndex);
  }

  private void replayFlow(int[] rows, int index) {
    Flow flow = flows.get(index);
    Direction direction = flow.direction();
    long[] flowShares = shares[index];
    long[] limits = limitJoules[index];
    long[] increasableRows = getMovableRows(direction, index);
    long[] decreasableRows = getMovableRows(direction.getOpposite(), index);
    long[] exportingRows = getRowsWithSlack(Direction.EXPORT, index);
    long[] importingRows = getRowsWithSlack(Direction.IMPORT, index);
    boolean isBaseline = flow.isBaseline();
    for (int row : rows) {
      if (isBaseline) {
        energy.followBaseline(flow, row, limits[row]);
      } else {
        long usableJoules = energy.getJoules(direction, row);
        long share = Math.max(0, Math.min(usableJoules, flowShares[row]));
        long maxShare = usableJoules < 0 ? 0 : limits[row];
        missingJoules[index] += flowShares[row] - share;
        flowShares[row] = share;
        maxShares[index][row] = maxShare;
        energy.moveShare(direction, row, share);
        markIfPositive(increasableRows, row, maxShare - share);
        markIfPositive(decreasableRows, row, share);
      }
      if (reservedJoules[index].length > 0) {
        energy.deductJoules(direction, row, reservedJoules[index][row]);
      }
      energy.saveRow(row, slackJoules, index);
      markIfPositive(exportingRows, row, energy.getJoules(Direction.EXPORT, row));
      markIfPositive(importingRows, row, energy.getJoules(Direction.IMPORT, row));
    }
  }

  private static void markIfPositive(long[] words, int row, long joules) {
    words[row >> 6] = (words[row >> 6] & ~(1L << row)) | ((-joules >>> 63) << row);
  }
}
