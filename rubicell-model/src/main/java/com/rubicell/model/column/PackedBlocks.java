package com.rubicell.model.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs 32-bit integers in blocks of 128, for a {@link BlockDecoder} that knows their count.
 *
 * <p>A block stores each value's distance from the block's minimum. The low {@code width} bits are
 * bit-packed. If it is shorter overall, the remaining high bits follow in unary, which is a Rice
 * code with its two parts separated so that neither decoding loop depends on the other. The format
 * is specified in docs/spec/readings.md. Buffers must wrap a whole array.
 */
@SuppressWarnings("ByteBufferBackingArray") // A wrapped array has an arrayOffset of 0.
public final class PackedBlocks {
  static final int BLOCK_SIZE = 128;

  static final int UNARY_FLAG = 0x80;
  private static final int MAX_HEADER_BYTES = 6;

  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedBlocks() {}

  /** Returns the free space that {@link #writeValues} needs, including room for a 64-bit store. */
  public static int computeMaxSize(int valueCount) {
    return valueCount * Integer.BYTES
        + Math.ceilDiv(valueCount, BLOCK_SIZE) * MAX_HEADER_BYTES
        + Long.BYTES;
  }

  /** Writes {@code values[start, end)}. */
  public static void writeValues(ByteBuffer output, int[] values, int start, int end) {
    for (int blockStart = start; blockStart < end; blockStart += BLOCK_SIZE) {
      writeBlock(output, values, blockStart, Math.min(end, blockStart + BLOCK_SIZE));
    }
  }

  private static void writeBlock(ByteBuffer output, int[] values, int start, int end) {
    int base = Integer.MAX_VALUE;
    int maximum = Integer.MIN_VALUE;
    long sum = 0;
    for (int i = start; i < end; i++) {
      base = Math.min(base, values[i]);
      maximum = Math.max(maximum, values[i]);
      sum += values[i];
    }
    int valueCount = end - start;
    int fullWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maximum - base);
    long meanDistance = (sum - (long) base * valueCount) / valueCount;
    int riceWidth = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(meanDistance));
    // With this riceWidth the mean high part is below 2, so unaryBits is below 3 * valueCount.
    int unaryBits = valueCount;
    for (int i = start; i < end; i++) {
      unaryBits += (values[i] - base) >>> riceWidth;
    }
    int unaryBytes = toByteCount(unaryBits);
    boolean hasUnary =
        toByteCount(valueCount * riceWidth) + unaryBytes < toByteCount(valueCount * fullWidth);
    int width = hasUnary ? riceWidth : fullWidth;

    writeBlockHeader(output, hasUnary ? width | UNARY_FLAG : width, base);
    if (width > 0) {
      writeLowBits(output, values, start, end, base, width);
    }
    if (hasUnary) {
      byte[] bytes = output.array();
      int position = output.position();
      Arrays.fill(bytes, position, position + unaryBytes, (byte) 0);
      int bitIndex = -1;
      for (int i = start; i < end; i++) {
        bitIndex += ((values[i] - base) >>> width) + 1;
        bytes[position + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
      }
      output.position(position + unaryBytes);
    }
  }

  /** Writes {@code values[0, count)} as one block without a unary part. */
  static void writeFixedWidthBlock(ByteBuffer output, int[] values, int count) {
    int base = Integer.MAX_VALUE;
    int maximum = Integer.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      base = Math.min(base, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(maximum - base);
    writeBlockHeader(output, width, base);
    int packedCount = width <= Byte.SIZE ? writeOctets(output, values, count, base, width) : 0;
    writeLowBits(output, values, packedCount, count, base, width);
  }

  /**
   * Writes groups of eight values, each of which fills whole bytes, and returns the value count.
   */
  private static int writeOctets(ByteBuffer output, int[] values, int count, int base, int width) {
    byte[] bytes = output.array();
    int position = output.position();
    int i = 0;
    for (; i < count - 7; i += 8, position += width) {
      long word = 0;
      for (int j = 7; j >= 0; j--) {
        word = (word << width) | (values[i + j] - base);
      }
      LONG_VIEW.set(bytes, position, word);
    }
    output.position(position);
    return i;
  }

  private static void writeBlockHeader(ByteBuffer output, int mode, int base) {
    output.put((byte) mode);
    Varints.writeVarint(output, Integer.toUnsignedLong((base << 1) ^ (base >> 31)));
  }

  private static void writeLowBits(
      ByteBuffer output, int[] values, int start, int end, int base, int width) {
    byte[] bytes = output.array();
    int position = output.position();
    long mask = (1L << width) - 1;
    long word = 0;
    int bitCount = 0;
    for (int i = start; i < end; i++) {
      word |= (((long) values[i] - base) & mask) << bitCount;
      bitCount += width;
      LONG_VIEW.set(bytes, position, word);
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
    output.position(position + toByteCount(bitCount));
  }

  static int toByteCount(int bitCount) {
    return (bitCount + 7) >>> 3;
  }
}
