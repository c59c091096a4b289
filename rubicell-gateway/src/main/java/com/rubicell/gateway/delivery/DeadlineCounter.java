package com.rubicell.gateway.delivery;

/** Counts unconfirmed setpoints by deadline, in constant time for each. */
final class DeadlineCounter {
  private final long[] deadlinesMillis;
  private final int[] counts;

  /** Of the setpoint that was added first. It only explains a slow acknowledgement. */
  private final byte[] linkClasses;

  private long latestMillis;

  /**
   * No deadline may lie more than {@code windowMillis} ahead, so unexpired ones never share a slot.
   */
  DeadlineCounter(int windowMillis) {
    int slotCount = 2 * Integer.highestOneBit(windowMillis);
    deadlinesMillis = new long[slotCount];
    counts = new int[slotCount];
    linkClasses = new byte[slotCount];
  }

  void addDeadline(long deadlineMillis, int linkClass) {
    int slot = getSlot(deadlineMillis);
    if (deadlinesMillis[slot] != deadlineMillis) {
      deadlinesMillis[slot] = deadlineMillis;
      counts[slot] = 0;
      linkClasses[slot] = (byte) linkClass;
    }
    counts[slot]++;
    latestMillis = Math.max(latestMillis, deadlineMillis);
  }

  /** Returns the link class of the deadline that {@link #findLatestMillis} has returned last. */
  byte getLatestLinkClass() {
    return linkClasses[getSlot(latestMillis)];
  }

  void removeDeadline(long deadlineMillis) {
    int slot = getSlot(deadlineMillis);
    if (deadlinesMillis[slot] == deadlineMillis) {
      counts[slot]--;
    }
  }

  /**
   * Returns the latest remaining deadline; a result up to {@code nowMillis} means that none is
   * ahead.
   */
  long findLatestMillis(long nowMillis) {
    while (latestMillis > nowMillis) {
      int slot = getSlot(latestMillis);
      if (deadlinesMillis[slot] == latestMillis && counts[slot] > 0) {
        break;
      }
      latestMillis--;
    }
    return latestMillis;
  }

  private int getSlot(long deadlineMillis) {
    return (int) deadlineMillis & (counts.length - 1);
  }
}
