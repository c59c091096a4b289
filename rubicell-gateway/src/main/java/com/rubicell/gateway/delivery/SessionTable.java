package com.rubicell.gateway.delivery;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one region's batteries on this gateway. Work for a whole region reads only these,
 * because each session would cost it several cache misses; see journal/delivery-cost.md.
 *
 * <p>A battery gets a row when it attaches, and keeps it for a time after its session.
 */
final class SessionTable {
  record Evidence(ResponseMonitor monitor, IdentityMonitor identity) {}

  static final int NO_STEADY_WATTS = Integer.MIN_VALUE;

  // The flags of a row.

  /** The battery has confirmed a release, or its readings show that it follows nothing. */
  static final int IDLE = 1;

  /**
   * An entry has held the battery since it was last seen idle. One that has fallen silent here may
   * have got that setpoint from another gateway.
   */
  static final int ASSIGNED = 2;

  /** The region's totals include the session, or it was examined and found offline. */
  static final int EXAMINED = 4;

  /** Those totals follow each change of the session's monitor. */
  static final int MONITORED = 8;

  /** No other gateway's totals can include the battery. */
  static final int STEADY = 16;

  /** Those totals include the battery's {@link #powerLimits}. */
  static final int LIMITED = 32;

  /** The rows that have a session. */
  final BitSet attachedRows = new BitSet();

  int[] offsets = {};
  @Nullable BatterySession[] sessions = new BatterySession[0];

  /** Each session's availability when it was last examined; offline before that. */
  byte[] states = {};

  /** The last limits of each session that had any when it was examined. */
  byte[] powerLimits = {};

  /**
   * The low 32 bits of the gateway time at which each session's next status is late, or at which it
   * ended.
   */
  int[] statusDeadlinesMillis = {};

  /** The constant power that was last sent. It only orders a fan-out, so it may be outdated. */
  int[] steadyWatts = {};

  @Nullable WriteGroup[] groups = new WriteGroup[0];
  int[] groupPositions = {};

  private byte[] flags = {};

  /**
   * What an ended session has left for the next, so that reconnecting clears no evidence. While
   * only a session refers to its monitors, the collector keeps them beside it.
   */
  private @Nullable Evidence[] evidence = new Evidence[0];

  /** No status is late before this time. */
  private long nextDeadlineMillis;

  private final Int2IntOpenHashMap rowByOffset = new Int2IntOpenHashMap();
  private final BitSet usedRows = new BitSet();
  private final BitSet unsortedRows = new BitSet();

  /** Each element is an offset in the high half and its row in the low half. */
  private long[] sortedKeys = {};

  private int[] lastRosterOffsets = {};
  private int[] lastRosterRows = {};

  int getRowCount() {
    return usedRows.length();
  }

  boolean hasFlag(int row, int flag) {
    return (flags[row] & flag) != 0;
  }

  void setFlags(int row, int mask) {
    flags[row] = (byte) (flags[row] | mask);
  }

  void clearFlags(int row, int mask) {
    flags[row] = (byte) (flags[row] & ~mask);
  }

  Evidence getEvidence(int row) {
    Evidence left = evidence[row];
    return left != null ? left : new Evidence(new ResponseMonitor(), new IdentityMonitor());
  }

  /** Returns the row of {@code offset}, which it adds if necessary. */
  int internOffset(int offset) {
    int row = rowByOffset.getOrDefault(offset, -1);
    if (row < 0) {
      row = usedRows.nextClearBit(0);
      usedRows.set(row);
      unsortedRows.set(row);
      if (row == offsets.length) {
        growColumns(row + row / 2 + 8);
      }
      rowByOffset.put(offset, row);
      offsets[row] = offset;
      flags[row] = 0;
      evidence[row] = null;
    }
    return row;
  }

  /** Frees and returns the rows that have had no session since {@code timeMillis}. */
  BitSet removeRowsDetachedBefore(long timeMillis) {
    var rows = (BitSet) usedRows.clone();
    rows.andNot(attachedRows);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      rows.set(row, (int) timeMillis - statusDeadlinesMillis[row] > 0);
    }
    if (!rows.isEmpty()) {
      rows.stream().forEach(row -> rowByOffset.remove(offsets[row]));
      usedRows.andNot(rows);
      unsortedRows.andNot(rows);
      sortedKeys = Arrays.stream(sortedKeys).filter(key -> !rows.get((int) key)).toArray();
      lastRosterOffsets = new int[0];
      lastRosterRows = lastRosterOffsets;
    }
    return rows;
  }

  /** Returns the row of each offset, without copying. They change only with the roster. */
  int[] getRosterRows(int[] rosterOffsets) {
    if (!Arrays.equals(rosterOffsets, lastRosterOffsets)) {
      lastRosterRows = new int[rosterOffsets.length];
      Arrays.setAll(lastRosterRows, position -> internOffset(rosterOffsets[position]));
    }
    lastRosterOffsets = rosterOffsets;
    return lastRosterRows;
  }

  /** Returns the rows that {@code filter} accepts, by ascending offset. */
  int[] sortRowsByOffset(IntPredicate filter) {
    if (!unsortedRows.isEmpty()) {
      int sortedCount = sortedKeys.length;
      sortedKeys = Arrays.copyOf(sortedKeys, sortedCount + unsortedRows.cardinality());
      for (int index = sortedCount, row = -1; index < sortedKeys.length; index++) {
        row = unsortedRows.nextSetBit(row + 1);
        sortedKeys[index] = (long) offsets[row] << Integer.SIZE | row;
      }
      unsortedRows.clear();
      // The second sort then only merges two runs.
      Arrays.sort(sortedKeys, sortedCount, sortedKeys.length);
      Arrays.sort(sortedKeys);
    }
    int[] sortedRows = new int[sortedKeys.length];
    int count = 0;
    for (long key : sortedKeys) {
      if (filter.test((int) key)) {
        sortedRows[count++] = (int) key;
      }
    }
    return count == sortedRows.length ? sortedRows : Arrays.copyOf(sortedRows, count);
  }

  int[] selectOffsets(int[] rows) {
    int[] selected = new int[rows.length];
    Arrays.setAll(selected, index -> offsets[rows[index]]);
    return selected;
  }

  /** Returns the sessions whose status was due before {@code inputMillis}. */
  BitSet selectLateRows(long inputMillis) {
    var rows = new BitSet(0);
    if (inputMillis > nextDeadlineMillis) {
      int minRemainingMillis = SessionTiming.STATUS_INTERVAL_MILLIS;
      for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
        int remainingMillis = statusDeadlinesMillis[row] - (int) inputMillis;
        if (remainingMillis < minRemainingMillis && attachedRows.get(row)) {
          minRemainingMillis = Math.max(0, remainingMillis);
          rows.set(row, remainingMillis < 0);
        }
      }
      nextDeadlineMillis = minRemainingMillis == 0 ? 0 : inputMillis + minRemainingMillis;
    }
    return rows;
  }

  int getLinkClass(int row) {
    return RegionAvailability.getLinkClass(states[row]);
  }

  void addSession(BatterySession session) {
    int row = session.row;
    sessions[row] = session;
    states[row] = RegionAvailability.OFFLINE;
    steadyWatts[row] = NO_STEADY_WATTS;
    attachedRows.set(row);
    evidence[row] = null;
    nextDeadlineMillis = 0;
    groups[row] = session.group;
    if (session.group != null) {
      groupPositions[row] = session.group.addMember(session);
    }
  }

  void removeSession(BatterySession session, long nowMillis) {
    int row = session.row;
    evidence[row] = new Evidence(session.monitor, session.identity);
    statusDeadlinesMillis[row] = (int) nowMillis;
    WriteGroup group = groups[row];
    if (group != null) {
      group.removeMember(groupPositions[row]);
    }
    groups[row] = null;
    sessions[row] = null;
    attachedRows.clear(row);
    clearFlags(row, IDLE | MONITORED);
  }

  /** Tells the row's write group, if it has one, that the row is queued. */
  void markInGroup(int row) {
    WriteGroup group = groups[row];
    if (group != null) {
      group.queuedPositions.set(groupPositions[row]);
    }
  }

  private void growColumns(int capacity) {
    offsets = Arrays.copyOf(offsets, capacity);
    sessions = Arrays.copyOf(sessions, capacity);
    powerLimits = Arrays.copyOf(powerLimits, capacity);
    states = Arrays.copyOf(states, capacity);
    statusDeadlinesMillis = Arrays.copyOf(statusDeadlinesMillis, capacity);
    steadyWatts = Arrays.copyOf(steadyWatts, capacity);
    groups = Arrays.copyOf(groups, capacity);
    groupPositions = Arrays.copyOf(groupPositions, capacity);
    flags = Arrays.copyOf(flags, capacity);
    evidence = Arrays.copyOf(evidence, capacity);
  }
}
