package com.rubicell.dispatch.delivery;

import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.column.IntColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One entry's setpoints for a gateway's batteries in one region, and what became of them. */
final class SetpointBatch {
  final DeliveryKey key;
  final long instructionIndex;
  final long startMillis;
  final long endMillis;

  /** The first report that holds the latest results; 0 if there are none. */
  long reportSequence;

  /** The rows that the fan-out can skip without reading their sessions. */
  final BitSet sentRows = new BitSet();

  private final int[] pointOffsetsMillis;
  private final DeadlineCounter deadlines;
  private final BitSet applied = new BitSet();
  private final BitSet unconfirmed = new BitSet();
  private int[] offsets = {};
  private int[][] wattsByPoint = {};
  private int batteryCount;
  private int attemptCount;
  private boolean hasNewResults;

  SetpointBatch(RegionFeed feed, int windowMillis) {
    key = feed.key();
    instructionIndex = feed.instructionIndex();
    startMillis = feed.startMillis();
    pointOffsetsMillis = feed.pointOffsetsMillis();
    endMillis = startMillis + pointOffsetsMillis[pointOffsetsMillis.length - 1];
    deadlines = new DeadlineCounter(windowMillis);
  }

  /** Replaces the batteries that the batch covers, unless {@code feed} covers none. */
  void setColumns(RegionFeed feed) {
    if (feed.columns().isEmpty()) {
      return;
    }
    List<int[]> columns = feed.columns().stream().map(IntColumn::decode).toList();
    offsets = PackedOffsets.decode(feed.offsets());
    sentRows.clear();
    batteryCount = columns.getFirst().length;
    wattsByPoint = new int[pointOffsetsMillis.length][];
    Arrays.setAll(wattsByPoint, point -> columns.get(feed.columnIndexByPoint()[point]));
  }

  /** Frees the setpoints of a batch that will not be sent again. */
  void releaseColumns() {
    offsets = new int[0];
    wattsByPoint = new int[0][];
    batteryCount = 0;
  }

  int getBatteryCount() {
    return batteryCount;
  }

  int getOffset(int row) {
    return offsets[row];
  }

  /** Returns the row of {@code session}, or a negative number if it has none. */
  int findRow(BatterySession session) {
    int row = session.lastRow;
    if (row < 0 || row >= batteryCount || offsets[row] != session.offset) {
      row = Arrays.binarySearch(offsets, 0, batteryCount, session.offset);
      session.lastRow = row;
    }
    return row;
  }

  void copyProfile(int row, MutableSetpoint setpoint) {
    for (int point = 0; point < pointOffsetsMillis.length; point++) {
      setpoint.setPoint(point, pointOffsetsMillis[point], wattsByPoint[point][row]);
    }
  }

  void recordSent(long deadlineMillis) {
    attemptCount++;
    deadlines.addDeadline(deadlineMillis);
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

  /** Assigns results that have changed since the last call to the report {@code sequence}. */
  void publishResults(long sequence) {
    if (hasNewResults) {
      hasNewResults = false;
      reportSequence = sequence;
    }
  }

  GatewayReport.Result createResult() {
    return new GatewayReport.Result(
        key, PackedOffsets.encode(applied), PackedOffsets.encode(unconfirmed));
  }
}
