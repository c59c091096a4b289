package com.rubicell.model.column;

import static com.rubicell.model.column.PackedBlocks.BLOCK_SIZE;
import static com.rubicell.model.column.PackedBlocks.LONG_VIEW;
import static com.rubicell.model.column.PackedBlocks.UNARY_FLAG;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;

/**
 * Reads {@link PackedBlocks} from buffers that wrap a whole array. Each loop is a method of its
 * own, so that a new JVM compiles it early and once. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // A wrapped array has an arrayOffset of 0.
public final class BlockDecoder {
  private static final int MAX_UNARY_BYTES = 512;

  /** Four values up to this width start at a nibble, so they fit in a 64-bit load. */
  private static final int MAX_QUAD_WIDTH = 16;

  /** Exceeds twice the magnitude of any valid block's sum. */
  private static final long INVALID_CODE_VALUE = 1L << 48;

  private static final long[] NO_TABLE = new long[0];

  /** The dictionary value of each packed value, for blocks with one base and width. */
  private long[] lookupTable = NO_TABLE;

  private int lookupTableBase;
  private int[] codes = new int[0];

  // The header of the current block.
  private int width;
  private boolean hasUnary;
  private int base;

  /** Fills {@code values[start, end)}, or throws {@link FormatException}. */
  public void readValues(ByteBuffer input, int[] values, int start, int end) {
    for (int blockStart = start; blockStart < end; blockStart += BLOCK_SIZE) {
      readHeader(input);
      readBody(input, values, blockStart, Math.min(end, blockStart + BLOCK_SIZE));
    }
  }

  /** Returns the sum of {@code dictionary} at the next {@code codeCount} values. */
  long sumLookups(ByteBuffer input, int[] dictionary, int codeCount) {
    lookupTable = NO_TABLE;
    long sum = 0;
    for (int remaining = codeCount; remaining > 0; remaining -= BLOCK_SIZE) {
      sum += sumBlockLookups(input, dictionary, Math.min(remaining, BLOCK_SIZE));
    }
    return sum;
  }

  static int lookUpCode(int[] dictionary, int code) {
    if (code < 0 || code >= dictionary.length) {
      throw createCodeError(dictionary, code);
    }
    return dictionary[code];
  }

  private static FormatException createCodeError(int[] dictionary, int code) {
    return new FormatException(
        "dictionary code must be in [0, " + dictionary.length + "), but was " + code);
  }

  private long sumBlockLookups(ByteBuffer input, int[] dictionary, int codeCount) {
    readHeader(input);
    int byteCount = BLOCK_SIZE / Byte.SIZE * width;
    if (!hasUnary
        && codeCount == BLOCK_SIZE
        && width <= Byte.SIZE
        && input.remaining() >= byteCount + Long.BYTES) {
      if (lookupTable.length != 1 << width || lookupTableBase != base) {
        fillLookupTable(dictionary);
      }
      long sum = sumPackedLookups(input.array(), input.position(), lookupTable, width);
      if (sum < INVALID_CODE_VALUE / 2) {
        input.position(input.position() + byteCount);
        return sum;
      }
    }
    if (codes.length < codeCount) {
      codes = new int[codeCount];
    }
    readBody(input, codes, 0, codeCount);
    return sumUnpackedLookups(dictionary, codes, codeCount);
  }

  private void fillLookupTable(int[] dictionary) {
    if (lookupTable.length != 1 << width) {
      lookupTable = new long[1 << width];
    }
    lookupTableBase = base;
    for (int i = 0; i < lookupTable.length; i++) {
      int code = base + i;
      lookupTable[i] =
          code >= 0 && code < dictionary.length ? dictionary[code] : INVALID_CODE_VALUE;
    }
  }

  private static long sumUnpackedLookups(int[] dictionary, int[] codes, int codeCount) {
    long sum = 0;
    for (int i = 0; i < codeCount; i++) {
      sum += lookUpCode(dictionary, codes[i]);
    }
    return sum;
  }

  /** Sums a whole block without storing its codes. Eight codes fill {@code width} bytes. */
  private static long sumPackedLookups(byte[] bytes, int position, long[] table, int width) {
    long sum = 0;
    for (int octet = 0; octet < BLOCK_SIZE / Byte.SIZE; octet++) {
      long word = (long) LONG_VIEW.get(bytes, position + octet * width);
      sum +=
          sumFourLookups(word, table, width) + sumFourLookups(word >>> (4 * width), table, width);
    }
    return sum;
  }

  /** An index that is masked by the table's length needs no bounds check. */
  private static long sumFourLookups(long word, long[] table, int width) {
    int mask = table.length - 1;
    int first = (int) word;
    int second = first >>> width;
    int third = second >>> width;
    return table[first & mask]
        + table[second & mask]
        + table[third & mask]
        + table[(third >>> width) & mask];
  }

  private void readHeader(ByteBuffer input) {
    requireBytes(input, 1);
    int mode = Byte.toUnsignedInt(input.get());
    width = mode & ~UNARY_FLAG;
    hasUnary = mode >= UNARY_FLAG;
    if (width > (hasUnary ? 31 : 32)) {
      throw new FormatException("block mode must be 0 to 32 or 128 to 159, but was " + mode);
    }
    int zigzagBase = (int) Varints.readVarint(input, "block base", 0xffff_ffffL);
    base = (zigzagBase >>> 1) ^ -(zigzagBase & 1);
  }

  private void readBody(ByteBuffer input, int[] values, int start, int end) {
    if (width == 0) {
      fillValues(values, start, end, base);
    } else {
      readLowBits(input, values, start, end, base, width);
    }
    if (hasUnary) {
      addHighParts(input, values, start, end, width);
    }
  }

  /** Unlike {@code Arrays.fill}, this has a profile of its own. */
  private static void fillValues(int[] values, int start, int end, int value) {
    for (int i = start; i < end; i++) {
      values[i] = value;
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

  /** Decodes the unary part, eight values at a time while one load holds them. */
  private static void addHighParts(ByteBuffer input, int[] values, int start, int end, int width) {
    byte[] bytes = input.array();
    int position = input.position();
    int bitLimit = Math.min(input.remaining(), MAX_UNARY_BYTES) * Byte.SIZE;
    int bitIndex = 0;
    int i = start;
    for (; i < end - 7; i += 8) {
      long word = loadWord(bytes, position + (bitIndex >>> 3)) >>> (bitIndex & 7);
      if (Long.bitCount(word) < 8) {
        break;
      }
      bitIndex += addEightZeroRuns(word, values, i, width);
    }
    while (i < end && bitIndex <= bitLimit) {
      long word = loadWord(bytes, position + (bitIndex >>> 3)) >>> (bitIndex & 7);
      int zeroCount = Math.min(Long.numberOfTrailingZeros(word), Integer.SIZE);
      int oneCount = (int) (word >>> zeroCount) & 1;
      values[i] += zeroCount << width;
      bitIndex += zeroCount + oneCount;
      i += oneCount;
    }
    if (bitIndex > bitLimit) {
      throw new FormatException(
          "the unary part of a block is truncated or longer than " + MAX_UNARY_BYTES + " bytes");
    }
    input.position(position + PackedBlocks.toByteCount(bitIndex));
  }

  /** Returns the number of bits up to and including the eighth one of {@code word}. */
  private static int addEightZeroRuns(long word, int[] values, int start, int width) {
    long remainingOnes = word;
    int runStart = 0;
    for (int i = 0; i < 8; i++) {
      int runEnd = Long.numberOfTrailingZeros(remainingOnes);
      values[start + i] += (runEnd - runStart) << width;
      runStart = runEnd + 1;
      remainingOnes &= remainingOnes - 1;
    }
    return runStart;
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
