package com.rubicell.client.battery;

import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.dispatch.Fields;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** A first-in, first-out queue of readings in one primitive array. Row 0 is the oldest. */
public final class ReadingQueue {
  private static final int STRIDE = 5;

  private int[] values = new int[STRIDE];
  private int firstRow;
  private int readingCount;

  /** {@code second} must fit 32 unsigned bits, as it must on the wire. */
  public void addReading(int slot, long second, int energyJoules, long instructionIndex) {
    // The gateway rejects a whole message for one such value, which would block the backlog.
    Fields.requireRange("second", second, 0, ProtocolLimits.MAX_SECOND);
    Fields.requireRange("instructionIndex", instructionIndex, 0, ProtocolLimits.MAX_SAFE_INTEGER);
    reserveCapacity(1);
    int offset = getOffset(readingCount++);
    values[offset] = slot;
    values[offset + 1] = (int) second;
    values[offset + 2] = energyJoules;
    values[offset + 3] = (int) (instructionIndex >>> Integer.SIZE);
    values[offset + 4] = (int) instructionIndex;
  }

  /** Makes room for {@code additionalCount} more readings with at most one allocation. */
  public void reserveCapacity(int additionalCount) {
    if (getOffset(readingCount + additionalCount) > values.length) {
      int[] larger = new int[STRIDE * (readingCount + Math.max(readingCount, additionalCount))];
      System.arraycopy(values, getOffset(0), larger, 0, STRIDE * readingCount);
      values = larger;
      firstRow = 0;
    }
  }

  public void swapRows(int row, int otherRow) {
    for (int field = 0; field < STRIDE; field++) {
      IntArrays.swap(values, getOffset(row) + field, getOffset(otherRow) + field);
    }
  }

  public int getReadingCount() {
    return readingCount;
  }

  public int getSlot(int row) {
    return values[getOffset(row)];
  }

  public long getSecond(int row) {
    return Integer.toUnsignedLong(values[getOffset(row) + 1]);
  }

  public int getEnergyJoules(int row) {
    return values[getOffset(row) + 2];
  }

  public long getInstructionIndex(int row) {
    return ((long) values[getOffset(row) + 3] << Integer.SIZE)
        | Integer.toUnsignedLong(values[getOffset(row) + 4]);
  }

  /** Moves the oldest reading to the end of {@code target}. */
  void moveFirst(ReadingQueue target) {
    target.addReading(getSlot(0), getSecond(0), getEnergyJoules(0), getInstructionIndex(0));
    firstRow = --readingCount == 0 ? 0 : firstRow + 1;
  }

  /** Moves the oldest {@code count} readings to the end of {@code target}. */
  void moveReadings(ReadingQueue target, int count) {
    if (count == readingCount && target.readingCount == 0) {
      int[] unused = target.values;
      target.values = values;
      target.firstRow = firstRow;
      target.readingCount = count;
      values = unused;
    } else {
      copyRows(0, count, target);
    }
    readingCount -= count;
    firstRow = readingCount == 0 ? 0 : firstRow + count;
  }

  /** Adds a copy of every reading to the end of {@code target}. */
  void copyReadings(ReadingQueue target) {
    copyRows(0, readingCount, target);
  }

  void copyRows(int row, int count, ReadingQueue target) {
    target.reserveCapacity(count);
    System.arraycopy(
        values,
        getOffset(row),
        target.values,
        target.getOffset(target.readingCount),
        STRIDE * count);
    target.readingCount += count;
  }

  void setSlots(int slot) {
    for (int row = 0; row < readingCount; row++) {
      values[getOffset(row)] = slot;
    }
  }

  private int getOffset(int row) {
    return STRIDE * (firstRow + row);
  }
}
