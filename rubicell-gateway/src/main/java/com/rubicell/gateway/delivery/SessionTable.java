package com.rubicell.gateway.delivery;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one region's batteries on this gateway. Work for a whole region reads only these,
 * because each session would cost it several cache misses; see journal/delivery-cost.md.
 *
 * <p>A battery gets a row when it attaches, and keeps it for a time after its session.
 */
final class SessionTable {
  static final int NO_STEADY_WATTS = Integer.MIN_VALUE;

  /** The rows that have a session. */
  final BitSet attachedRows = new BitSet();

  /**
   * The batteries that have confirmed a release, or whose readings show that they follow nothing.
   */
  final BitSet idleRows = new BitSet();

  /**
   * The batteries that an entry has held since they were last seen idle. One that has fallen silent
   * here may have got that setpoint from another gateway.
   */
  final BitSet assignedRows = new BitSet();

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

  // These outlast a session, so that reconnecting clears no evidence.
  ResponseMonitor[] monitors = {};
  IdentityMonitor[] identities = {};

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
      monitors[row] = new ResponseMonitor();
      identities[row] = new IdentityMonitor();
    }
    return row;
  }

  /** Frees and returns the rows that have had no session since {@code timeMillis}. */
  BitSet removeRowsDetachedBefore(long timeMillis) {
    BitSet rows = selectRowsBefore(timeMillis);
    rows.and(usedRows);
    rows.andNot(attachedRows);
    if (!rows.isEmpty()) {
      rows.stream().forEach(row -> rowByOffset.remove(offsets[row]));
      usedRows.andNot(rows);
      unsortedRows.andNot(rows);
      assignedRows.andNot(rows);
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

  /** Returns {@code rows} by ascending offset. */
  int[] sortRowsByOffset(BitSet rows) {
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
    int[] sortedRows = new int[rows.cardinality()];
    for (int index = 0, count = 0; count < sortedRows.length; index++) {
      if (rows.get((int) sortedKeys[index])) {
        sortedRows[count++] = (int) sortedKeys[index];
      }
    }
    return sortedRows;
  }

  int[] selectOffsets(int[] rows) {
    int[] selected = new int[rows.length];
    Arrays.setAll(selected, index -> offsets[rows[index]]);
    return selected;
  }

  /** Returns the sessions whose status was due before {@code inputMillis}. */
  BitSet selectLateRows(long inputMillis) {
    BitSet rows = selectRowsBefore(inputMillis);
    rows.and(attachedRows);
    return rows;
  }

  private BitSet selectRowsBefore(long timeMillis) {
    var rows = new BitSet(0);
    int[] deadlinesMillis = statusDeadlinesMillis;
    for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
      if ((int) timeMillis - deadlinesMillis[row] > 0) {
        rows.set(row);
      }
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
    idleRows.clear(row);
    groups[row] = session.group;
    if (session.group != null) {
      groupPositions[row] = session.group.addMember(session.region, row);
    }
  }

  void removeSession(int row, long nowMillis) {
    statusDeadlinesMillis[row] = (int) nowMillis;
    WriteGroup group = groups[row];
    if (group != null) {
      group.removeMember(groupPositions[row]);
    }
    groups[row] = null;
    sessions[row] = null;
    attachedRows.clear(row);
    idleRows.clear(row);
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
    monitors = Arrays.copyOf(monitors, capacity);
    identities = Arrays.copyOf(identities, capacity);
  }
}
