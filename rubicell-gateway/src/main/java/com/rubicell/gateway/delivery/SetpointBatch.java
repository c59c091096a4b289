package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.SessionTable.ASSIGNED;
import static com.rubicell.gateway.delivery.SessionTable.ATTACHED;
import static com.rubicell.gateway.delivery.SessionTable.HELD;
import static com.rubicell.gateway.delivery.SessionTable.IDLE;
import static com.rubicell.gateway.delivery.SessionTable.INCLUDED;
import static com.rubicell.gateway.delivery.SessionTable.VARYING;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.PackedBitmap;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.column.IntColumn;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One entry's setpoints for a gateway's batteries in one region, and what became of them. The
 * setpoints are in the region's table, so they can be read only while the batch is current.
 */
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
  private final SessionTable table;
  private int[][] wattsByPoint = {};
  private int attemptCount;
  private boolean hasNewResults;

  SetpointBatch(RegionFeed feed, SessionTable table, int windowMillis) {
    this.table = table;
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
  void setColumns(RegionFeed feed, int[] rosterOffsets) {
    if (feed.columns().isEmpty()) {
      return;
    }
    releaseColumns();
    int[] rowByPosition = table.getRosterRows(rosterOffsets);
    table.reserveWatts(feed.columns().size());
    short[] flags = table.flags;
    int[] firstWatts = table.wattsByColumn[0];
    int[] decoded = table.decodedWatts;
    for (int column = 0; column < feed.columns().size(); column++) {
      int[] columnWatts = table.wattsByColumn[column];
      int count = IntColumn.decode(feed.columns().get(column), decoded);
      // Which batteries are held is unpredictable, so this loop has no branch.
      for (int position = 0; position < count; position++) {
        int row = rowByPosition[position];
        int watts = decoded[position];
        columnWatts[row] = watts;
        flags[row] =
            (short)
                (flags[row]
                    | INCLUDED
                    | (HELD & maskNonZero(watts))
                    | (VARYING & maskNonZero(watts ^ firstWatts[row])));
      }
    }
    BitSet.valueOf(feed.heldRows()).stream()
        .forEach(position -> table.setFlags(rowByPosition[position], HELD));
    wattsByPoint = new int[times.getPointCount()][];
    Arrays.setAll(wattsByPoint, point -> table.wattsByColumn[feed.columnIndexByPoint()[point]]);
  }

  /** Returns -1 unless {@code value} is 0. */
  private static int maskNonZero(int value) {
    return (value | -value) >> (Integer.SIZE - 1);
  }

  /** Records the idle batteries that stay released, and returns the other attached ones. */
  BitSet selectRowsToServe() {
    int rowCount = table.getRowCount();
    short[] flags = table.flags;
    int[] offsets = table.offsets;
    long[] rowWords = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    long[] idleWords = new long[Math.ceilDiv(table.offsetLimit, Long.SIZE)];
    for (int row = 0; row < rowCount; row++) {
      int rowFlags = flags[row];
      long idleBit = 1L + maskNonZero((rowFlags & (INCLUDED | HELD | IDLE)) ^ (INCLUDED | IDLE));
      long attachedBit = 1L + maskNonZero(~rowFlags & (INCLUDED | ATTACHED));
      flags[row] = (short) (rowFlags | (ASSIGNED & maskNonZero(rowFlags & HELD)));
      idleWords[offsets[row] >> 6] |= idleBit << offsets[row];
      rowWords[row >> 6] |= (attachedBit & ~idleBit) << row;
    }
    int previousCount = idle.cardinality();
    idle.or(BitSet.valueOf(idleWords));
    hasNewResults |= idle.cardinality() > previousCount;
    return BitSet.valueOf(rowWords);
  }

  /** Removes the setpoints of a batch that will not be sent again. */
  void releaseColumns() {
    table.clearFlagsOfAllRows(INCLUDED | HELD | VARYING);
  }

  /** Returns false for a battery that has attached since the leader selected the setpoints. */
  boolean containsRow(int row) {
    return table.hasFlag(row, INCLUDED);
  }

  int getWatts(int row, int point) {
    return wattsByPoint[point][row];
  }

  boolean isConstant(int row) {
    return !table.hasFlag(row, VARYING);
  }

  boolean hasPower(int row) {
    return getWatts(row, 0) != 0 || !isConstant(row);
  }

  /** Returns whether the battery must follow its setpoint. Otherwise it is released. */
  boolean isHeld(int row) {
    return table.hasFlag(row, HELD);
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
