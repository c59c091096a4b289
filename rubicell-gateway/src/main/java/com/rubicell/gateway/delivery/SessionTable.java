package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.fleet.OwnUseTable;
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

  /** The row has a session. */
  static final int ATTACHED = 64;

  /** The region's current batch has a setpoint for the battery. */
  static final int INCLUDED = 128;

  /** That setpoint is no release. */
  static final int HELD = 256;

  /** That setpoint's power is not constant. */
  static final int VARYING = 512;

  /** The gateway lacks the time to read the battery's input, and so also to examine its session. */
  static final int SUSPENDED = 1024;

  /** The battery is reported as offline, so that it gets no setpoint before it has an own use. */
  static final int AWAITS_OWN_USE = 2048;

  int sessionCount;

  /** Whether any battery has had output without a setpoint. */
  boolean hasHomes;

  /** Exceeds every offset that a row has had. */
  int offsetLimit;

  int[] offsets = {};

  /** The power of the current batch, by column and row. Only {@link SetpointBatch} uses it. */
  int[][] wattsByColumn = {};

  /** One such column in the order of the roster. */
  int[] decodedWatts = {};

  /** Each session's availability when it was last examined; offline before that. */
  byte[] states = {};

  /** Each session's {@link OwnUseState} in the region's totals. */
  byte[] ownUseStates = {};

  /** The own use that each session has last reported, or {@link OwnUseTable#UNKNOWN}. */
  int[] reportedOwnUse = {};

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
  private int[] groupPositions = {};

  short[] flags = {};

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
    flags[row] = (short) (flags[row] | mask);
  }

  void clearFlags(int row, int mask) {
    flags[row] = (short) (flags[row] & ~mask);
  }

  void clearFlagsOfAllRows(int mask) {
    for (int row = 0; row < flags.length; row++) {
      clearFlags(row, mask);
    }
  }

  int getFlags(int row, int mask) {
    return flags[row] & mask;
  }

  @Nullable BatterySession findSession(int row) {
    WriteGroup group = groups[row];
    return group == null ? null : group.sessions[groupPositions[row]];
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
      offsetLimit = Math.max(offsetLimit, offset + 1);
      flags[row] = 0;
      evidence[row] = null;
    }
    return row;
  }

  /** Frees and returns the rows that have had no session since {@code timeMillis}. */
  BitSet removeRowsDetachedBefore(long timeMillis) {
    if (sessionCount == rowByOffset.size()) {
      return new BitSet(0);
    }
    var rows = (BitSet) usedRows.clone();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      rows.set(row, !hasFlag(row, ATTACHED) && (int) timeMillis - statusDeadlinesMillis[row] > 0);
    }
    if (!rows.isEmpty()) {
      rows.stream().forEach(row -> rowByOffset.remove(offsets[row]));
      rows.stream().forEach(row -> flags[row] = 0);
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

  /** No timeout can change such a row until its input is read again. */
  private boolean isSuspendedAndOffline(int row) {
    return hasFlag(row, SUSPENDED) && states[row] == RegionAvailability.OFFLINE;
  }

  /** Returns the sessions whose status was due before {@code inputMillis}. */
  BitSet selectLateRows(long inputMillis) {
    var rows = new BitSet(0);
    if (inputMillis > nextDeadlineMillis) {
      int minRemainingMillis = SessionTiming.STATUS_INTERVAL_MILLIS;
      for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
        int remainingMillis = statusDeadlinesMillis[row] - (int) inputMillis;
        if (remainingMillis < minRemainingMillis
            && hasFlag(row, ATTACHED)
            && !isSuspendedAndOffline(row)) {
          minRemainingMillis = Math.max(0, remainingMillis);
          rows.set(row, remainingMillis < 0);
        }
      }
      nextDeadlineMillis = minRemainingMillis == 0 ? 0 : inputMillis + minRemainingMillis;
    }
    return rows;
  }

  /** See {@link SessionPrefetcher}. The row must have a setpoint. */
  long prefetchRow(int row) {
    return (long) flags[row] + states[row] + steadyWatts[row] + wattsByColumn[0][row];
  }

  int getLinkClass(int row) {
    return RegionAvailability.getLinkClass(states[row]);
  }

  void addSession(BatterySession session) {
    int row = session.row;

    states[row] = RegionAvailability.OFFLINE;
    steadyWatts[row] = NO_STEADY_WATTS;
    reportedOwnUse[row] = OwnUseTable.UNKNOWN;
    boolean lacksOwnUse = session.getEnrolment().ownUse() == OwnUseTable.UNKNOWN;
    setFlags(row, lacksOwnUse ? ATTACHED | AWAITS_OWN_USE : ATTACHED);
    sessionCount++;
    evidence[row] = null;
    nextDeadlineMillis = 0;
    groups[row] = session.group;
    groupPositions[row] = session.position;
    session.group.setRow(session);
  }

  void removeSession(BatterySession session, long nowMillis) {
    int row = session.row;
    evidence[row] = new Evidence(session.monitor, session.identity);
    statusDeadlinesMillis[row] = (int) nowMillis;
    groups[row] = null;
    sessionCount--;
    clearFlags(row, ATTACHED | IDLE | MONITORED | SUSPENDED | AWAITS_OWN_USE);
  }

  /** Tells the row's write group, if it has one, that the row is queued. */
  void markInGroup(int row) {
    WriteGroup group = groups[row];
    if (group != null) {
      group.markQueued(groupPositions[row]);
    }
  }

  /** Makes room for {@code columnCount} columns of power, and may discard the present ones. */
  void reserveWatts(int columnCount) {
    if (columnCount > wattsByColumn.length || decodedWatts.length < offsets.length) {
      wattsByColumn = new int[columnCount][offsets.length];
      decodedWatts = new int[offsets.length];
    }
  }

  private void growColumns(int capacity) {
    offsets = Arrays.copyOf(offsets, capacity);

    powerLimits = Arrays.copyOf(powerLimits, capacity);
    states = Arrays.copyOf(states, capacity);
    ownUseStates = Arrays.copyOf(ownUseStates, capacity);
    reportedOwnUse = Arrays.copyOf(reportedOwnUse, capacity);
    statusDeadlinesMillis = Arrays.copyOf(statusDeadlinesMillis, capacity);
    steadyWatts = Arrays.copyOf(steadyWatts, capacity);
    groups = Arrays.copyOf(groups, capacity);
    groupPositions = Arrays.copyOf(groupPositions, capacity);
    flags = Arrays.copyOf(flags, capacity);
    evidence = Arrays.copyOf(evidence, capacity);
  }
}
