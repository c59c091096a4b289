package com.rubicell.dispatch.delivery.message;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * A byte for each of some batteries of one region, by ascending offset. Its arrays are never
 * modified.
 */
public record OffsetValues(int[] offsets, byte[] values) {
  public static final OffsetValues EMPTY = new OffsetValues(new int[0], new byte[0]);

  /** The difference between two {@link OffsetValues} of one region. */
  public record Delta(int regionIndex, int[] removedOffsets, OffsetValues addedOrChanged) {
    public boolean isEmpty() {
      return removedOffsets.length == 0 && addedOrChanged.offsets.length == 0;
    }
  }

  /** Returns 0 if {@code offset} is absent. */
  public byte getValue(int offset) {
    int row = Arrays.binarySearch(offsets, offset);
    return row < 0 ? 0 : values[row];
  }

  /** Returns the offsets of {@code other} that these values lack. */
  public int[] selectAbsentOffsets(OffsetValues other) {
    return Arrays.stream(other.offsets)
        .filter(offset -> Arrays.binarySearch(offsets, offset) < 0)
        .toArray();
  }

  /** Returns the delta that turns {@code previous} into these values. */
  Delta computeDelta(int regionIndex, OffsetValues previous) {
    var removedOffsets = new IntArrayList();
    var changedOffsets = new IntArrayList();
    var changedValues = new ByteArrayOutputStream();
    if (!Arrays.equals(offsets, previous.offsets) || !Arrays.equals(values, previous.values)) {
      int previousRow = 0;
      int previousCount = previous.offsets.length;
      for (int row = 0; row < offsets.length; row++) {
        while (previousRow < previousCount && previous.offsets[previousRow] < offsets[row]) {
          removedOffsets.add(previous.offsets[previousRow++]);
        }
        boolean isKept =
            previousRow < previousCount && previous.offsets[previousRow] == offsets[row];
        if (!isKept || previous.values[previousRow] != values[row]) {
          changedOffsets.add(offsets[row]);
          changedValues.write(values[row]);
        }
        previousRow += isKept ? 1 : 0;
      }
      removedOffsets.addElements(
          removedOffsets.size(), previous.offsets, previousRow, previousCount - previousRow);
    }
    return new Delta(
        regionIndex,
        removedOffsets.toIntArray(),
        new OffsetValues(changedOffsets.toIntArray(), changedValues.toByteArray()));
  }

  /** The result has the same array of offsets unless {@code delta} adds or removes one. */
  public OffsetValues applyDelta(Delta delta) {
    OffsetValues changes = delta.addedOrChanged();
    if (offsets.length == 0) {
      return changes;
    }
    if (delta.removedOffsets().length == 0) {
      byte[] newValues = values.clone();
      int changeIndex = 0;
      for (int row = 0; changeIndex < changes.offsets.length; changeIndex++) {
        row = Arrays.binarySearch(offsets, row, offsets.length, changes.offsets[changeIndex]);
        if (row < 0) {
          return mergeDelta(delta.removedOffsets(), changes);
        }
        newValues[row] = changes.values[changeIndex];
      }
      return new OffsetValues(offsets, newValues);
    }
    return mergeDelta(delta.removedOffsets(), changes);
  }

  private OffsetValues mergeDelta(int[] removedOffsets, OffsetValues changes) {
    int[] newOffsets = new int[offsets.length + changes.offsets.length];
    byte[] newValues = new byte[newOffsets.length];
    int rowCount = 0;
    for (int row = 0, changeIndex = 0, removalIndex = 0;
        row < offsets.length || changeIndex < changes.offsets.length; ) {
      int offset = row < offsets.length ? offsets[row] : Integer.MAX_VALUE;
      if (changeIndex < changes.offsets.length && changes.offsets[changeIndex] <= offset) {
        row += changes.offsets[changeIndex] == offset ? 1 : 0;
        newOffsets[rowCount] = changes.offsets[changeIndex];
        newValues[rowCount++] = changes.values[changeIndex++];
      } else if (removalIndex < removedOffsets.length && removedOffsets[removalIndex] == offset) {
        removalIndex++;
        row++;
      } else {
        newOffsets[rowCount] = offset;
        newValues[rowCount++] = values[row++];
      }
    }
    return new OffsetValues(
        Arrays.copyOf(newOffsets, rowCount), Arrays.copyOf(newValues, rowCount));
  }
}
