package com.rubicell.gateway.delivery;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The rows of a region's current batch whose batteries may still need something, each with a class.
 * A row whose power changes has its link class, and is held while that is below the minimum. Any
 * other is {@link #DEFERRED}, and is served when no region has a row to change.
 */
public final class FanOutQueue {
  static final int DEFERRED = RegionAvailability.LINK_CLASS_COUNT;

  private static final byte NOT_QUEUED = -1;

  /**
   * The classes that need more than half of the delivery window. They are served first: they take
   * longest to arrive, and have no time to spare for a queue on the way.
   */
  private static final int LONG_CLASSES = (1 << BatteryLink.classifyWindow(500)) - 1;

  private static final int LINK_CLASSES = (1 << DEFERRED) - 1;

  private final int[] countByClass = new int[DEFERRED + 1];
  private byte[] classByRow = {};

  /** A mask of the classes that have rows. */
  private int queuedClasses;

  private int minLinkClass;
  private int nextLongRow;

  /** It survives a change of setpoints, so that the last rows never starve. */
  private int nextRow;

  private long waitingSinceMillis;
  private long dueMillis;
  private boolean hasHadTimeSlice;

  public void replaceRows(BitSet rows, IntUnaryOperator classifier, long nowMillis) {
    if (isEmpty() || (hasHadTimeSlice && (queuedClasses & LINK_CLASSES) == 0)) {
      waitingSinceMillis = nowMillis;
    }
    // A region that has had a time slice queues again; otherwise frequent instructions for it would
    // starve the others.
    dueMillis = isEmpty() || hasHadTimeSlice ? nowMillis : dueMillis;
    // Long links go first once in each pass over the region, or they could starve the others.
    nextLongRow = hasRows(/* isDeferred= */ false) ? nextLongRow : 0;
    hasHadTimeSlice = false;
    minLinkClass = 0;
    clear();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      addRow(row, classifier.applyAsInt(row));
    }
  }

  void clear() {
    if (!isEmpty()) {
      Arrays.fill(classByRow, NOT_QUEUED);
      Arrays.fill(countByClass, 0);
      queuedClasses = 0;
    }
  }

  boolean isEmpty() {
    return queuedClasses == 0;
  }

  /** Returns whether {@link #pollRow} has a row. */
  boolean hasRows(boolean isDeferred) {
    return selectClasses(isDeferred) != 0;
  }

  boolean hasReadyRows() {
    return queuedClasses >> minLinkClass != 0;
  }

  boolean containsRow(int row) {
    return getRowClass(row) != NOT_QUEUED;
  }

  boolean isDeferred(int row) {
    return getRowClass(row) == DEFERRED;
  }

  /** Returns whether the row is queued and not held. */
  boolean isReady(int row) {
    return getRowClass(row) >= minLinkClass;
  }

  /** Regions are served in the order of this time. */
  public long getDueMillis() {
    return dueMillis;
  }

  /** Removes and returns the next deferred row, or the next other row that is not held. */
  int pollRow(boolean isDeferred) {
    int classes = selectClasses(isDeferred);
    int row = classByRow.length;
    if ((classes & LONG_CLASSES) != 0) {
      row = findRow(nextLongRow, classes & LONG_CLASSES);
    }
    if (row < classByRow.length) {
      nextLongRow = row + 1;
    } else {
      nextLongRow = Integer.MAX_VALUE;
      row = findRow(nextRow, classes);
      row = row < classByRow.length ? row : findRow(0, classes);
      nextRow = row + 1;
    }
    removeRow(row);
    return row;
  }

  void removeRow(int row) {
    int rowClass = getRowClass(row);
    if (rowClass != NOT_QUEUED) {
      classByRow[row] = NOT_QUEUED;
      if (--countByClass[rowClass] == 0) {
        queuedClasses &= ~(1 << rowClass);
      }
    }
  }

  public void recordTimeSlice() {
    hasHadTimeSlice = true;
  }

  /** Queues the row, and returns true, if its link class is held. */
  boolean holdRow(int row, int linkClass) {
    if (linkClass < minLinkClass) {
      removeRow(row);
      addRow(row, linkClass);
    }
    return linkClass < minLinkClass;
  }

  /** Starts the wait of a resend, unless the region is already waiting. */
  void startResendWait(long nowMillis) {
    if (isEmpty()) {
      waitingSinceMillis = nowMillis;
    }
  }

  /**
   * Holds the classes below {@code linkClass}, if the region began to wait after {@code
   * earliestMillis}.
   */
  void setMinLinkClass(int linkClass, long earliestMillis) {
    int previousClass = minLinkClass;
    minLinkClass = waitingSinceMillis > earliestMillis ? linkClass : 0;
    nextLongRow = minLinkClass < previousClass ? 0 : nextLongRow;
  }

  private int selectClasses(boolean isDeferred) {
    return queuedClasses & (isDeferred ? 1 << DEFERRED : LINK_CLASSES & (-1 << minLinkClass));
  }

  private int getRowClass(int row) {
    return row < classByRow.length ? classByRow[row] : NOT_QUEUED;
  }

  /** Returns the first such row, or a number that is no row. */
  private int findRow(int fromRow, int classes) {
    int row = fromRow;
    // The shift by NOT_QUEUED selects bit 31, which is no class.
    while (row < classByRow.length && ((classes >> classByRow[row]) & 1) == 0) {
      row++;
    }
    return row;
  }

  private void addRow(int row, int rowClass) {
    int length = classByRow.length;
    if (row >= length) {
      classByRow = Arrays.copyOf(classByRow, row + row / 8 + 8);
      Arrays.fill(classByRow, length, classByRow.length, NOT_QUEUED);
    }
    classByRow[row] = (byte) rowClass;
    countByClass[rowClass]++;
    queuedClasses |= 1 << rowClass;
  }
}
