package com.rubicell.gateway.delivery;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The rows of a region's current batch whose batteries may still need something. A row is due, held
 * or deferred. Deferred rows keep their power, and are served when no region has due ones.
 */
public final class FanOutQueue {
  static final int NO_ROW = -1;

  /** Links up to this class need more than half of the delivery window. */
  private static final int MAX_LONG_LINK_CLASS = BatteryLink.classifyWindow(500) - 1;

  private final BitSet dueRows = new BitSet();
  private final BitSet heldRows = new BitSet();
  private final BitSet deferredRows = new BitSet();

  /**
   * The rows on long links. They are served first: they take longest to arrive, and have no time to
   * spare for a queue on the way.
   */
  private final BitSet longRows = new BitSet();

  private int nextLongRow = Integer.MAX_VALUE;

  /** It survives a change of setpoints, so that the last rows never starve. */
  private int nextRow;

  private int maxHeldLinkClass;
  private long waitingSinceMillis;
  private long dueMillis;
  private boolean hasHadTimeSlice;

  /** Makes {@code rows} the due ones, and drops all others. */
  public void replaceRows(BitSet rows, IntUnaryOperator linkClassByRow, long nowMillis) {
    if (isEmpty() || (hasHadTimeSlice && heldRows.isEmpty() && dueRows.isEmpty())) {
      waitingSinceMillis = nowMillis;
    }
    // A region that has had a time slice queues again; otherwise frequent instructions for it would
    // starve the others.
    dueMillis = isEmpty() || hasHadTimeSlice ? nowMillis : dueMillis;
    // Long links go first once in each pass over the region, or they could starve the others.
    nextLongRow = dueRows.isEmpty() ? 0 : nextLongRow;
    hasHadTimeSlice = false;
    clear();
    dueRows.or(rows);
    for (int row = rows.nextSetBit(0); row != NO_ROW; row = rows.nextSetBit(row + 1)) {
      if (linkClassByRow.applyAsInt(row) <= MAX_LONG_LINK_CLASS) {
        longRows.set(row);
      }
    }
  }

  void clear() {
    dueRows.clear();
    heldRows.clear();
    deferredRows.clear();
    longRows.clear();
  }

  boolean isEmpty() {
    return dueRows.isEmpty() && heldRows.isEmpty() && deferredRows.isEmpty();
  }

  boolean hasRows(boolean isDeferred) {
    return !(isDeferred ? deferredRows : dueRows).isEmpty();
  }

  boolean containsRow(int row) {
    return dueRows.get(row) || heldRows.get(row) || deferredRows.get(row);
  }

  /** Regions are served in the order of this time. */
  public long getDueMillis() {
    return dueMillis;
  }

  /** Removes and returns the next due or deferred row, or {@link #NO_ROW}. */
  int pollRow(boolean isDeferred) {
    for (int row = longRows.nextSetBit(nextLongRow);
        row != NO_ROW;
        row = longRows.nextSetBit(nextLongRow)) {

      nextLongRow = row + 1;
      if (dueRows.get(row)) {
        dueRows.clear(row);
        return row;
      }
    }
    nextLongRow = Integer.MAX_VALUE;
    BitSet rows = isDeferred ? deferredRows : dueRows;
    int row = rows.nextSetBit(nextRow);
    row = row == NO_ROW ? rows.nextSetBit(0) : row;
    if (row != NO_ROW) {
      rows.clear(row);
      nextRow = row + 1;
    }
    return row;
  }

  void removeRow(int row) {
    dueRows.clear(row);
    heldRows.clear(row);
    deferredRows.clear(row);
  }

  public void recordTimeSlice() {
    hasHadTimeSlice = true;
  }

  void deferRows(BitSet rows) {
    deferredRows.or(rows);
  }

  boolean isDeferred(int row) {
    return deferredRows.get(row);
  }

  /** Holds a row, or returns false if the region has waited for as long as it may. */
  boolean holdRow(int row, int linkClass, long nowMillis) {
    if (isHoldOver(nowMillis)) {
      return false;
    }
    maxHeldLinkClass = heldRows.isEmpty() ? linkClass : Math.max(maxHeldLinkClass, linkClass);
    removeRow(row);
    heldRows.set(row);
    return true;
  }

  /** Starts the wait of a resend, unless the region is already waiting. */
  void startResendWait(long nowMillis) {
    if (isEmpty()) {
      waitingSinceMillis = nowMillis;
    }
  }

  /** Makes the held rows due again if any of them may be sent. */
  void releaseHeldRows(int minLinkClass, long nowMillis) {
    if (!heldRows.isEmpty() && (maxHeldLinkClass >= minLinkClass || isHoldOver(nowMillis))) {
      dueRows.or(heldRows);
      nextLongRow = 0;
      heldRows.clear();
    }
  }

  private boolean isHoldOver(long nowMillis) {
    return nowMillis - waitingSinceMillis >= BurstHold.MAX_HOLD_MILLIS;
  }
}
