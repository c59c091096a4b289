package com.rubicell.dispatch.fleet;

import java.util.Arrays;
import java.util.List;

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

  /** By direction, flow and row: the usable energy after that flow. */
  private final long[][][] slackJoules;

  private int flowCount;
  private long stepCount;

  record Checkpoint(long[][] shares, long[] missingJoules) {}

  ShareTable(UsableEnergy initialEnergy, List<Flow> flows) {
    this.initialEnergy = initialEnergy;
    this.flows = flows;
    energy = initialEnergy.createCopy();
    missingJoules = new long[flows.size()];
    shares = new long[flows.size()][];
    maxShares = new long[flows.size()][];
    reservedJoules = new long[flows.size()][];
    slackJoules = new long[2][flows.size()][];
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

  long getStepCount() {
    return stepCount;
  }

  void addSteps(long count) {
    stepCount += count;
  }

  /** Divides the next flow by time to go. */
  void addNextFlow() {
    Flow flow = flows.get(flowCount);
    if (flow.isBaseline()) {
      shares[flowCount] = new long[getRowCount()];
      for (int row = 0; row < getRowCount(); row++) {
        energy.followBaseline(flow, row);
      }
    } else {
      shares[flowCount] = energy.moveEnergy(flow);
      missingJoules[flowCount] = flow.joules() - Proportions.sumValues(shares[flowCount]);
    }
    reservedJoules[flowCount++] = NO_JOULES;
  }

  /** Reserves the excess of the last flow, and returns the part for which there is no energy. */
  long reserveExcess() {
    Flow flow = flows.get(flowCount - 1);
    reservedJoules[flowCount - 1] = energy.reserveExcess(flow);
    return flow.excessJoules() - Proportions.sumValues(reservedJoules[flowCount - 1]);
  }

  Checkpoint createCheckpoint() {
    long[][] copies = new long[flowCount][];
    Arrays.setAll(copies, index -> shares[index].clone());
    return new Checkpoint(copies, Arrays.copyOf(missingJoules, flowCount));
  }

  void restoreCheckpoint(Checkpoint checkpoint) {
    System.arraycopy(checkpoint.shares(), 0, shares, 0, flowCount);
    System.arraycopy(checkpoint.missingJoules(), 0, missingJoules, 0, flowCount);
    replayRows();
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
      slackJoules[0][index] = new long[getRowCount()];
      slackJoules[1][index] = new long[getRowCount()];
    }
    for (int row = 0; row < getRowCount(); row++) {
      replayRow(row);
    }
  }

  /** Steps a row through its shares, and reduces those that it cannot move. */
  void replayRow(int row) {
    energy.copyRow(row, initialEnergy);
    for (int index = 0; index < flowCount; index++) {
      Flow flow = flows.get(index);
      if (flow.isBaseline()) {
        energy.followBaseline(flow, row);
      } else {
        long usableJoules = energy.getJoules(flow.direction(), row);
        long share = Math.clamp(usableJoules, 0, shares[index][row]);
        missingJoules[index] += shares[index][row] - share;
        shares[index][row] = share;
        maxShares[index][row] = usableJoules < 0 ? 0 : energy.computeMaxJoules(flow, row);
        energy.moveShare(flow.direction(), row, share);
      }
      if (reservedJoules[index].length > 0) {
        energy.deductJoules(flow.direction(), row, reservedJoules[index][row]);
      }
      slackJoules[0][index][row] = energy.getJoules(Direction.EXPORT, row);
      slackJoules[1][index][row] = energy.getJoules(Direction.IMPORT, row);
    }
    stepCount += 3L * flowCount;
  }
}
