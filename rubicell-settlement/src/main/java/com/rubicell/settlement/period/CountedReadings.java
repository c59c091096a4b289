package com.rubicell.settlement.period;

import com.rubicell.model.column.IntColumn;
import java.util.Arrays;
import java.util.List;

/**
 * The (battery, second) pairs that were counted: for each block of 32 seconds, one bit mask for
 * each battery. A block is allocated on first use, because a part of a journal covers only a part
 * of the period. Live readings of neighbouring batteries update different words, so none waits for
 * another.
 */
public final class CountedReadings {
  private static final int[] UNUSED_BLOCK = new int[0];

  private final int[][] masksByBlock;
  private final int batteryCount;

  public CountedReadings(int periodSeconds, int batteryCount) {
    this.batteryCount = batteryCount;
    masksByBlock = new int[Math.ceilDiv(periodSeconds, Integer.SIZE)][];
    Arrays.fill(masksByBlock, UNUSED_BLOCK);
  }

  /** Returns false if the pair was already present. */
  public boolean add(int batteryIndex, int secondOffset) {
    int block = secondOffset >>> 5;
    int[] masks = masksByBlock[block];
    if (masks.length == 0) {
      masks = new int[batteryCount];
      masksByBlock[block] = masks;
    }
    int mask = masks[batteryIndex];
    int bit = 1 << secondOffset;
    masks[batteryIndex] = mask | bit;
    return (mask & bit) == 0;
  }

  /**
   * Adds the pairs of two columns from {@code start}, and returns the offset of the first that it
   * did not add. That is {@code start} only if the first pair is present. It stops at a pair that
   * is present, needs a new block, or has a battery outside {@code [batteries[start], endBattery)}.
   */
  int addWhileAbsent(int[] batteries, int[] seconds, int start, int end, int endBattery) {
    int startBattery = batteries[start];
    if (!add(startBattery, seconds[start])) {
      return start;
    }
    int offset = start + 1;
    for (; offset < end; offset++) {
      int battery = batteries[offset];
      int bit = 1 << seconds[offset];
      int[] masks = masksByBlock[seconds[offset] >>> 5];
      if (battery < startBattery
          || battery >= endBattery
          || battery >= masks.length
          || (masks[battery] & bit) != 0) {
        break;
      }
      masks[battery] |= bit;
    }
    return offset;
  }

  boolean intersects(CountedReadings other) {
    for (int block = 0; block < masksByBlock.length; block++) {
      int[] masks = masksByBlock[block];
      int[] otherMasks = other.masksByBlock[block];
      int commonLength = Math.min(masks.length, otherMasks.length);
      for (int i = 0; i < commonLength; i++) {
        if ((masks[i] & otherMasks[i]) != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Adds the pairs of {@code other}, which must not be used afterwards. */
  void addAll(CountedReadings other) {
    for (int block = 0; block < masksByBlock.length; block++) {
      int[] masks = masksByBlock[block];
      int[] otherMasks = other.masksByBlock[block];
      if (masks.length == 0) {
        masksByBlock[block] = otherMasks;
      } else {
        for (int i = 0; i < otherMasks.length; i++) {
          masks[i] |= otherMasks[i];
        }
      }
    }
  }

  List<byte[]> encodeBlocks() {
    return Arrays.stream(masksByBlock).map(IntColumn::encode).toList();
  }

  /** Replaces the content with that of a set for the same or a smaller fleet. */
  void decodeBlocks(List<byte[]> columns) {
    for (int block = 0; block < masksByBlock.length; block++) {
      int[] masks = IntColumn.decode(columns.get(block));
      masksByBlock[block] = masks.length == 0 ? UNUSED_BLOCK : Arrays.copyOf(masks, batteryCount);
    }
  }
}
