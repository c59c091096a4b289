package com.rubicell.model.column;

import static com.rubicell.model.column.PackedBlocks.BLOCK_SIZE;
import static com.rubicell.model.column.PackedBlocks.LONG_VIEW;
import static com.rubicell.model.column.PackedBlocks.UNARY_FLAG;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads {@link PackedBlocks} from buffers that wrap a whole array. Each loop is a method of its
 * own, so that a new JVM compiles it early and once. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // A wrapped array has an arrayOffset of 0.
public final class BlockDecoder {
  private static final int MAX_UNARY_BYTES = 512;

  /** Four values up to this width start at a nibble, so they fit in a 64-bit load. */
  private static final int MAX_QUAD_WIDTH = 16;

  /** For each byte of a unary part, the count of zeros before each of its ones, in 8 bits each. */
  private static final long[] ZERO_RUNS_BY_BYTE = computeZeroRuns();

  private final byte[] highParts = new byte[BLOCK_SIZE + Long.BYTES];

  /** Fills {@code values[start, end)}, or throws {@link FormatException}. */
  public void readValues(ByteBuffer input, int[] values, int start, int end) {
    for (int blockStart = start; blockStart < end; blockStart += BLOCK_SIZE) {
      readBlock(input, values, blockStart, Math.min(end, blockStart + BLOCK_SIZE));
    }
  }

  private void readBlock(ByteBuffer input, int[] values, int start, int end) {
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
      readHighParts(input, values, start, end - start, width, highParts);
      addHighParts(highParts, values, start, end - start, width);
    }
  }

  private static void readLowBits(
      ByteBuffer input, int[] values, int start, int end, int base, int width) {
    int byteCount = PackedBlocks.toByteCount((end - start) * width);
    requireBytes(input, byteCount);
    byte[] bytes = input.array();
    int position = input.position();
    long mask = (1L << width) - 1;
    int i = start;
    int bitIndex = 0;
    if (width <= MAX_QUAD_WIDTH && position + byteCount <= bytes.length - Long.BYTES) {
      int quadValueCount = (end - start) & ~3;
      unpackQuads(bytes, position, values, start, start + quadValueCount, base, width);
      i += quadValueCount;
      bitIndex = quadValueCount * width;
    }
    for (; i < end; i++, bitIndex += width) {
      long word = loadWord(bytes, position + (bitIndex >>> 3));
      values[i] = base + (int) ((word >>> (bitIndex & 7)) & mask);
    }
    input.position(position + byteCount);
  }

  private static void unpackQuads(
      byte[] bytes, int position, int[] values, int start, int end, int base, int width) {
    int mask = (1 << width) - 1;
    int bitIndex = 0;
    for (int i = start; i < end; i += 4) {
      long word = (long) LONG_VIEW.get(bytes, position + (bitIndex >>> 3)) >>> (bitIndex & 7);
      values[i] = base + ((int) word & mask);
      word >>>= width;
      values[i + 1] = base + ((int) word & mask);
      word >>>= width;
      values[i + 2] = base + ((int) word & mask);
      word >>>= width;
      values[i + 3] = base + ((int) word & mask);
      bitIndex += 4 * width;
    }
  }

  /**
   * Decodes the unary part into {@code highParts}, a byte at a time and without a branch for each
   * value. Bytes of only zeros go straight to {@code values}, so no high part exceeds its byte.
   */
  private static void readHighParts(
      ByteBuffer input, int[] values, int start, int valueCount, int width, byte[] highParts) {
    byte[] bytes = input.array();
    int position = input.position();
    int limit = position + Math.min(input.remaining(), MAX_UNARY_BYTES);
    int decodedCount = 0;
    int zeroCount = 0;
    while (decodedCount < valueCount) {
      if (position == limit) {
        throw new FormatException(
            "the unary part of a block is truncated or longer than " + MAX_UNARY_BYTES + " bytes");
      }
      int bits = bytes[position++] & 0xff;
      if (bits == 0) {
        values[start + decodedCount] += Byte.SIZE << width;
      } else {
        LONG_VIEW.set(highParts, decodedCount, ZERO_RUNS_BY_BYTE[bits] + zeroCount);
        decodedCount += Integer.bitCount(bits);
        zeroCount = Integer.numberOfLeadingZeros(bits) - (Integer.SIZE - Byte.SIZE);
      }
    }
    input.position(position);
  }

  private static void addHighParts(
      byte[] highParts, int[] values, int start, int valueCount, int width) {
    for (int i = 0; i < valueCount; i++) {
      values[start + i] += highParts[i] << width;
    }
  }

  private static long[] computeZeroRuns() {
    long[] zeroRuns = new long[256];
    for (int bits = 1; bits < zeroRuns.length; bits++) {
      int zeroCount = Integer.numberOfTrailingZeros(bits);
      zeroRuns[bits] = zeroCount | (zeroRuns[bits >>> (zeroCount + 1)] << Byte.SIZE);
    }
    return zeroRuns;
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
}
