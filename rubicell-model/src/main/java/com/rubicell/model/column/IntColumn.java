package com.rubicell.model.column;

import com.rubicell.protocol.FormatException;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A self-contained column of 32-bit integers: a count, a transform and {@link PackedBlocks}.
 *
 * <p>Every block takes at least 2 bytes, so a column never holds more than 64 values per byte.
 * Methods that read a column throw {@link FormatException} if it is malformed.
 */
public final class IntColumn {
  public static final int MAX_VALUE_COUNT = 1 << 26;

  static final int PLAIN = 0;
  private static final int DELTA = 1;
  static final int DICTIONARY = 2;

  private IntColumn() {}

  public static byte[] encode(int[] values) {
    return encode(values, values.length);
  }

  /** Encodes the first {@code valueCount} values, with a dictionary if few are distinct. */
  public static byte[] encode(int[] values, int valueCount) {
    int[] dictionary = new int[computeMaxDictionarySize(valueCount)];
    int[] codes = new int[valueCount];
    var codeByValue = new Int2IntOpenHashMap(64, 0.25f);
    for (int i = 0; i < valueCount; i++) {
      int code = codeByValue.getOrDefault(values[i], -1);
      if (code < 0) {
        code = codeByValue.size();
        if (code == dictionary.length) {
          return writeColumn(PLAIN, dictionary, 0, values, valueCount);
        }
        dictionary[code] = values[i];
        codeByValue.put(values[i], code);
      }
      codes[i] = code;
    }
    return encodeDictionary(dictionary, codeByValue.size(), codes, valueCount);
  }

  /** Encodes the values {@code dictionary[codes[i]]} without searching for distinct values. */
  public static byte[] encodeDictionary(
      int[] dictionary, int dictionarySize, int[] codes, int valueCount) {
    return writeColumn(DICTIONARY, dictionary, dictionarySize, codes, valueCount);
  }

  /** Encodes differences between consecutive values, which is shortest for ascending values. */
  public static byte[] encodeDeltas(int[] values, int valueCount) {
    int[] deltas = new int[valueCount];
    for (int i = 0; i < valueCount; i++) {
      deltas[i] = values[i] - (i == 0 ? 0 : values[i - 1]);
    }
    return writeColumn(DELTA, deltas, 0, deltas, valueCount);
  }

  /** Returns the number of values without decoding them. */
  public static int countValues(byte[] column) {
    return readCount(ByteBuffer.wrap(column), "column value count");
  }

  public static int[] decode(byte[] column) {
    int[] values = new int[countValues(column)];
    decode(column, values);
    return values;
  }

  /** Decodes into the start of {@code values} and returns the number of values. */
  public static int decode(byte[] column, int[] values) {
    var reader = new Reader(column);
    if (reader.valueCount > values.length) {
      throw new FormatException(
          "column value count must be at most " + values.length + ", but was " + reader.valueCount);
    }
    reader.readValues(values, reader.valueCount);
    reader.requireEnd();
    return reader.valueCount;
  }

  /** Unpacks a valid column. Its dictionary codes are not checked. */
  public static ColumnSelector createSelector(byte[] column) {
    var reader = new Reader(column);
    if (reader.transform != DICTIONARY) {
      return new ColumnSelector(reader.dictionary, decode(column));
    }
    int[] codes = new int[reader.valueCount];
    reader.blocks.readValues(reader.input, codes, 0, codes.length);
    return new ColumnSelector(reader.dictionary, codes);
  }

  /**
   * Returns whether the value at any of {@code indexes} is not 0. It reads no further than that.
   */
  public static boolean hasNonZeroValue(byte[] column, BitSet indexes) {
    var reader = new Reader(column);
    int[] block = new int[PackedBlocks.BLOCK_SIZE];
    int index = indexes.nextSetBit(0);
    for (int start = 0; index >= 0 && index < reader.valueCount; start += block.length) {
      int count = Math.min(reader.valueCount - start, block.length);
      reader.readValues(block, count);
      for (; index >= 0 && index < start + count; index = indexes.nextSetBit(index + 1)) {
        if (block[index - start] != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether a dictionary of that size is likely to make a column shorter. */
  public static boolean isDictionaryUseful(int dictionarySize, int valueCount) {
    return dictionarySize > 0 && dictionarySize <= computeMaxDictionarySize(valueCount);
  }

  /** Returns the exact sum of the values, in memory that does not grow with their count. */
  public static long sumValues(byte[] column) {
    var reader = new Reader(column);
    long sum = reader.sumValues();
    reader.requireEnd();
    return sum;
  }

  private static byte[] writeColumn(
      int transform, int[] dictionary, int dictionarySize, int[] values, int valueCount) {
    ByteBuffer output =
        ByteBuffer.allocate(
            computeMaxHeaderSize(dictionarySize) + PackedBlocks.computeMaxSize(valueCount));
    writeHeader(output, transform, dictionary, dictionarySize, valueCount);
    PackedBlocks.writeValues(output, values, 0, valueCount);
    return Arrays.copyOf(output.array(), output.position());
  }

  static int computeMaxHeaderSize(int dictionarySize) {
    return 3 * Varints.MAX_BYTES + PackedBlocks.computeMaxSize(dictionarySize);
  }

  static void writeHeader(
      ByteBuffer output, int transform, int[] dictionary, int dictionarySize, int valueCount) {
    Varints.writeVarint(output, valueCount);
    Varints.writeVarint(output, transform);
    if (transform == DICTIONARY) {
      Varints.writeVarint(output, dictionarySize);
      PackedBlocks.writeValues(output, dictionary, 0, dictionarySize);
    }
  }

  private static int computeMaxDictionarySize(int valueCount) {
    return Math.min(valueCount / 4, 1024);
  }

  private static int readCount(ByteBuffer input, String fieldName) {
    long maximum = Math.min(MAX_VALUE_COUNT, input.remaining() * (PackedBlocks.BLOCK_SIZE / 2L));
    return (int) Varints.readVarint(input, fieldName, maximum);
  }

  private static final class Reader {
    private final BlockDecoder blocks = new BlockDecoder();
    private final ByteBuffer input;
    private final int valueCount;
    private final int transform;
    private final int[] dictionary;
    private int previousValue;

    Reader(byte[] column) {
      input = ByteBuffer.wrap(column);
      valueCount = readCount(input, "column value count");
      transform = (int) Varints.readVarint(input, "column transform", DICTIONARY);
      dictionary = new int[transform == DICTIONARY ? readCount(input, "dictionary size") : 0];
      blocks.readValues(input, dictionary, 0, dictionary.length);
    }

    /** Reads the next {@code count} values: whole blocks, or all that remain. */
    void readValues(int[] values, int count) {
      blocks.readValues(input, values, 0, count);
      if (transform == DELTA) {
        for (int i = 0; i < count; i++) {
          previousValue += values[i];
          values[i] = previousValue;
        }
      } else if (transform == DICTIONARY) {
        for (int i = 0; i < count; i++) {
          values[i] = BlockDecoder.lookUpCode(dictionary, values[i]);
        }
      }
    }

    long sumValues() {
      if (transform == DICTIONARY) {
        return blocks.sumLookups(input, dictionary, valueCount);
      }
      int[] buffer = new int[PackedBlocks.BLOCK_SIZE];
      long sum = 0;
      for (int remaining = valueCount; remaining > 0; remaining -= buffer.length) {
        int count = Math.min(remaining, buffer.length);
        readValues(buffer, count);
        for (int i = 0; i < count; i++) {
          sum += buffer[i];
        }
      }
      return sum;
    }

    void requireEnd() {
      if (input.hasRemaining()) {
        throw new FormatException(
            "a column is followed by " + input.remaining() + " unexpected bytes");
      }
    }
  }
}
