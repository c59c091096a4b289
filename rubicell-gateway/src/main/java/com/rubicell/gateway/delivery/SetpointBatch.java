package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.PackedBitmap;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.column.IntColumn;
import java.util.Arrays;
import java.util.BitSet;

/** One entry's setpoints for a gateway's batteries in one region, and what became of them. */
final class SetpointBatch {
  final DeliveryKey key;
  final SetpointTimes times;

  /** Whether the entry stops the whole region, as a cease does. */
  final boolean isStop;

  /** The batteries whose outcome depends on a continuation that they may not have honoured. */
  final BitSet unverifiedRows = new BitSet();

  private final DeadlineCounter deadlines;
  private final BitSet applied = new BitSet();
  private final BitSet unconfirmed = new BitSet();
  private final BitSet idle = new BitSet();
  private final BitSet continued = new BitSet();
  private int[][] wattsByPoint = {};
  private int[][] columns = {};
  private BitSet rows = new BitSet();
  private BitSet heldRows = new BitSet();
  private int attemptCount;
  private boolean hasNewResults;

  SetpointBatch(RegionFeed feed, int windowMillis) {
    key = feed.key();
    times =
        new SetpointTimes(
            key.setpointIndex(),
            feed.instructionIndex(),
            feed.startMillis(),
            feed.pointOffsetsMillis());
    isStop = feed.isStop();
    deadlines = new DeadlineCounter(windowMillis);
  }

  /** Replaces the batteries that the batch covers, unless {@code feed} covers none. */
  void setColumns(RegionFeed feed, int[] rosterOffsets, SessionTable table) {
    if (feed.columns().isEmpty()) {
      return;
    }
    int[] rowByPosition = table.getRosterRows(rosterOffsets);
    rows = new BitSet(table.getRowCount());
    heldRows = new BitSet(table.getRowCount());
    columns = new int[feed.columns().size()][table.getRowCount()];
    for (int column = 0; column < columns.length; column++) {
      int[] watts = IntColumn.decode(feed.columns().get(column));
      for (int position = 0; position < watts.length; position++) {
        int row = rowByPosition[position];
        rows.set(row);
        if (watts[position] != 0) {
          columns[column][row] = watts[position];
          heldRows.set(row);
        }
      }
    }
    BitSet.valueOf(feed.heldRows()).stream()
        .forEach(position -> heldRows.set(rowByPosition[position]));
    wattsByPoint = new int[times.getPointCount()][];
    Arrays.setAll(wattsByPoint, point -> columns[feed.columnIndexByPoint()[point]]);
  }

  /** Frees the setpoints of a batch that will not be sent again. */
  void releaseColumns() {
    columns = new int[0][];
    wattsByPoint = columns;
    rows.clear();
    heldRows.clear();
  }

  /** Returns false for a battery that has attached since the leader selected the setpoints. */
  boolean containsRow(int row) {
    return rows.get(row);
  }

  void removeRows(BitSet removedRows) {
    rows.andNot(removedRows);
    heldRows.andNot(removedRows);
  }

  BitSet copyRows() {
    return (BitSet) rows.clone();
  }

  int getWatts(int row, int point) {
    return wattsByPoint[point][row];
  }

  boolean isConstant(int row) {
    for (int column = 1; column < columns.length; column++) {
      if (columns[column][row] != columns[0][row]) {
        return false;
      }
    }
    return true;
  }

  boolean hasPower(int row) {
    return columns[0][row] != 0 || !isConstant(row);
  }

  /** Returns whether the battery must follow its setpoint. Otherwise it is released. */
  boolean isHeld(int row) {
    return heldRows.get(row);
  }

  int computeWatts(int row, long journalTimeMillis) {
    var setpoint = new MutableSetpoint();
    copyProfile(row, setpoint);
    return setpoint.interpolateWatts(Math.max(0, journalTimeMillis - times.startMillis()));
  }

  void copyProfile(int row, MutableSetpoint setpoint) {
    for (int point = 0; point < times.getPointCount(); point++) {
      setpoint.setPoint(point, times.pointOffsetsMillis()[point], getWatts(row, point));
    }
  }

  void recordIdle(int offset) {
    hasNewResults |= !idle.get(offset);
    idle.set(offset);
  }

  void recordContinued(int offset) {
    continued.set(offset);
    hasNewResults = true;
  }

  void resolveContinuation(int row, int offset, boolean isHonoured) {
    if (unverifiedRows.get(row)) {
      unverifiedRows.clear(row);
      (isHonoured ? continued : unconfirmed).set(offset);
      hasNewResults = true;
    }
  }

  void recordSent(long deadlineMillis, int linkClass) {
    attemptCount++;
    deadlines.addDeadline(deadlineMillis, linkClass);
  }

  /** Returns the link class of the setpoint that {@link #findLatestDeadlineMillis} has found. */
  byte getLatestLinkClass() {
    return deadlines.getLatestLinkClass();
  }

  void recordConfirmed(int offset, long deadlineMillis, boolean isApplied) {
    attemptCount--;
    deadlines.removeDeadline(deadlineMillis);
    if (isApplied) {
      applied.set(offset);
      hasNewResults = true;
    }
  }

  /** Stops waiting for an answer. The deadline stays, because the setpoint may still arrive. */
  void recordAbandoned(int offset) {
    attemptCount--;
    unconfirmed.set(offset);
    hasNewResults = true;
  }

  /** Returns the time after which no setpoint that was sent so far can start. */
  long findLatestDeadlineMillis(long nowMillis) {
    return deadlines.findLatestMillis(nowMillis);
  }

  boolean isAwaitingAnswers() {
    return attemptCount > 0;
  }

  /** Passes the results on if they have changed since the last call. */
  void publishResults(ReportSender reportSender) {
    if (hasNewResults) {
      hasNewResults = false;
      reportSender.addResult(
          new GatewayReport.Result(
              key,
              PackedBitmap.encode(applied),
              PackedBitmap.encode(unconfirmed),
              PackedBitmap.encode(idle),
              PackedBitmap.encode(continued)));
    }
  }
}
