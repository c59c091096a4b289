package com.rubicell.model.column;

import com.rubicell.protocol.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs 32-bit integers in blocks of 128, for a reader that knows their count.
 *
 * <p>A block stores each value's distance from the block's minimum. The low {@code width} bits are
 * bit-packed. If it is shorter overall, the remaining high bits follow in unary, which is a Rice
 * code with its two parts separated so that neither decoding loop depends on the other. The format
 * is specified in docs/spec/readings.md. Buffers must wrap a whole array.
 */
@SuppressWarnings("ByteBufferBackingArray") // A wrapped array has an arrayOffset of 0.
public final class PackedBlocks {
  static final int BLOCK_SIZE = 128;

  private static final int UNARY_FLAG = 0x80;
  private static final int MAX_HEADER_BYTES = 6;
  private static final int MAX_UNARY_BYTES = 512;

  /** Four values of this width fit in a 64-bit load at any bit offset within a byte. */
  private static final int MAX_QUAD_WIDTH = 14;

  private static final VarHandle LONG_VIEW =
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

  /** Fills {@code values[start, end)}, or throws {@link FormatException}. */
  public static void readValues(ByteBuffer input, int[] values, int start, int end) {
    for (int blockStart = start; blockStart < end; blockStart += BLOCK_SIZE) {
      readBlock(input, values, blockStart, Math.min(end, blockStart + BLOCK_SIZE));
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

  private static void readBlock(ByteBuffer input, int[] values, int start, int end) {
    requireBytes(input, 1);
    int mode = Byte.toUnsignedInt(input.get());
    int width = mode & ~UNARY_FLAG;
    boolean hasUnary = mode >= UNARY_FLAG;
    if (width > (hasUnary ? 31 : 32)) {
      throw new FormatException("block mode must be 0 to 32 or 128 to 159, but was " + mode);
    }
    int zigzagBase = (int) Varints.readVarint(input, "block base", 0xffff_ffffL);
    int base = (zigzagBase >>> 1) ^ -(zigzagBase & 1);
    if (width == 0) {
      Arrays.fill(values, start, end, base);
    } else {
      readLowBits(input, values, start, end, base, width);
    }
    if (hasUnary) {
      addHighBits(input, values, start, end, width);
    }
  }

  private static void readLowBits(
      ByteBuffer input, int[] values, int start, int end, int base, int width) {
    int byteCount = toByteCount((end - start) * width);
    requireBytes(input, byteCount);
    byte[] bytes = input.array();
    int position = input.position();
    long mask = (1L << width) - 1;
    int i = start;
    int bitIndex = 0;
    if (width <= MAX_QUAD_WIDTH) {
      for (; i < end - 3; i += 4, bitIndex += 4 * width) {
        long word = loadWord(bytes, position + (bitIndex >>> 3)) >>> (bitIndex & 7);
        values[i] = base + (int) (word & mask);
        values[i + 1] = base + (int) ((word >>> width) & mask);
        values[i + 2] = base + (int) ((word >>> (2 * width)) & mask);
        values[i + 3] = base + (int) ((word >>> (3 * width)) & mask);
      }
    }
    for (; i < end; i++, bitIndex += width) {
      long word = loadWord(bytes, position + (bitIndex >>> 3));
      values[i] = base + (int) ((word >>> (bitIndex & 7)) & mask);
    }
    input.position(position + byteCount);
  }

  private static void addHighBits(ByteBuffer input, int[] values, int start, int end, int width) {
    byte[] bytes = input.array();
    int position = input.position();
    int bitLimit = Math.min(input.remaining(), MAX_UNARY_BYTES) * Byte.SIZE;
    int valueIndex = start;
    int nextBitIndex = 0;
    for (int wordStart = 0; valueIndex < end && wordStart < bitLimit; wordStart += Long.SIZE) {
      long word = loadWord(bytes, position + (wordStart >>> 3));
      int wordEnd = Math.min(end, valueIndex + Long.bitCount(word));
      for (; valueIndex < wordEnd; valueIndex++) {
        int bitIndex = wordStart + Long.numberOfTrailingZeros(word);
        values[valueIndex] += (bitIndex - nextBitIndex) << width;
        nextBitIndex = bitIndex + 1;
        word &= word - 1;
      }
    }
    if (valueIndex < end || nextBitIndex > bitLimit) {
      throw new FormatException(
          "the unary part of a block is truncated or longer than " + MAX_UNARY_BYTES + " bytes");
    }
    input.position(position + toByteCount(nextBitIndex));
  }

  /** Loads 8 little-endian bytes, of which those past the end of the array are zero. */
  private static long loadWord(byte[] bytes, int position) {
    if (position <= bytes.length - Long.BYTES) {
      return (long) LONG_VIEW.get(bytes, position);
    }
    long word = 0;
    for (int i = bytes.length - 1; i >= position; i--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[i]);
    }
    return word;
  }

  private static void requireBytes(ByteBuffer input, int byteCount) {
    if (input.remaining() < byteCount) {
      throw new FormatException(
          "a block needs " + byteCount + " more bytes, but only " + input.remaining() + " remain");
    }
  }

  private static int toByteCount(int bitCount) {
    return (bitCount + 7) >>> 3;
  }
}
