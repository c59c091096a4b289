package com.rubicell.settlement.period;

import com.rubicell.model.column.IntColumn;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The (battery, second) pairs that were counted: for each block of 32 seconds, one bit mask for
 * each battery. A block is allocated on first use, because a part of a journal covers only a part
 * of the period. Live readings of neighbouring batteries update different words, so none waits for
 * another.
 */
public final class CountedReadings {
  private static final int BLOCK_SECONDS = Integer.SIZE;
  private static final int[] UNUSED_BLOCK = new int[0];

  private final int[][] masksByBlock;
  private final int periodSeconds;
  private final int batteryCount;

  public CountedReadings(int periodSeconds, int batteryCount) {
    this.periodSeconds = periodSeconds;
    this.batteryCount = batteryCount;
    masksByBlock = new int[Math.ceilDiv(periodSeconds, BLOCK_SECONDS)][];
    Arrays.fill(masksByBlock, UNUSED_BLOCK);
  }

  /** Returns false if the pair was already present. */
  public boolean add(int batteryIndex, int secondOffset) {
    int[] masks = getMasks(secondOffset);
    int mask = masks[batteryIndex];
    int bit = 1 << secondOffset;
    masks[batteryIndex] = mask | bit;
    return (mask & bit) == 0;
  }

  void remove(int batteryIndex, int secondOffset) {
    getMasks(secondOffset)[batteryIndex] &= ~(1 << secondOffset);
  }

  /** Adds the pairs of two columns until one is present, and returns its offset or {@code end}. */
  int addWhileAbsent(int[] batteries, int[] seconds, int start, int end) {
    int offset = start;
    if (ColumnLoops.findDifferingBits(seconds, start, end) >= BLOCK_SECONDS) {
      while (offset < end && add(batteries[offset], seconds[offset])) {
        offset++;
      }
      return offset;
    }
    int[] masks = getMasks(seconds[start]);
    for (; offset < end; offset++) {
      int mask = masks[batteries[offset]];
      int newMask = mask | (1 << seconds[offset]);
      if (newMask == mask) {
        break;
      }
      masks[batteries[offset]] = newMask;
    }
    return offset;
  }

  private int[] getMasks(int secondOffset) {
    int block = secondOffset / BLOCK_SECONDS;
    if (masksByBlock[block].length == 0) {
      masksByBlock[block] = new int[batteryCount];
    }
    return masksByBlock[block];
  }

  boolean intersects(CountedReadings other) {
    for (int block = 0; block < masksByBlock.length; block++) {
      if (computeCommonBits(masksByBlock[block], other.masksByBlock[block]) != 0) {
        return true;
      }
    }
    return false;
  }

  private static int computeCommonBits(int[] masks, int[] otherMasks) {
    int commonLength = Math.min(masks.length, otherMasks.length);
    int commonBits = 0;
    for (int i = 0; i < commonLength; i++) {
      commonBits |= masks[i] & otherMasks[i];
    }
    return commonBits;
  }

  /**
   * Adds the pairs of {@code other}, a set for the same or a smaller fleet that is not used
   * afterwards.
   */
  void addAll(CountedReadings other) {
    for (int block = 0; block < masksByBlock.length; block++) {
      int[] masks = masksByBlock[block];
      int[] otherMasks = other.masksByBlock[block];
      if (masks.length == 0 && otherMasks.length > 0) {
        masksByBlock[block] =
            otherMasks.length == batteryCount
                ? otherMasks
                : Arrays.copyOf(otherMasks, batteryCount);
      } else {
        for (int i = 0; i < otherMasks.length; i++) {
          masks[i] |= otherMasks[i];
        }
      }
    }
  }

  List<byte[]> encodeBlocks() {
    return IntStream.range(0, masksByBlock.length)
        .mapToObj(block -> MaskCodec.encodeMasks(masksByBlock[block], getUnusedBits(block)))
        .toList();
  }

  /** Replaces the content with that of a set for the same or a smaller fleet. */
  void decodeBlocks(List<byte[]> blocks, int formatVersion) {
    for (int block = 0; block < masksByBlock.length; block++) {
      int[] masks =
          formatVersion == 1
              ? IntColumn.decode(blocks.get(block))
              : MaskCodec.decodeMasks(blocks.get(block), getUnusedBits(block));
      masksByBlock[block] =
          masks.length == 0 || masks.length == batteryCount
              ? masks
              : Arrays.copyOf(masks, batteryCount);
    }
  }

  /** Returns the bits of the seconds after the period's end. */
  private int getUnusedBits(int block) {
    return (int) (-1L << Math.min(BLOCK_SECONDS, periodSeconds - block * BLOCK_SECONDS));
  }
}
