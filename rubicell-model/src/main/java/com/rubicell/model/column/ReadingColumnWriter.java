package com.rubicell.model.column;

import static com.rubicell.model.column.OutlierPatches.countBits;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Writes the columns of a reading batch; see docs/spec/readings.md. Not thread-safe. */
public final class ReadingColumnWriter {
  static final int FIRST_BAND_MARKER = 96;
  static final int MAX_BAND_WIDTH = 15;
  static final int MAX_BAND_COUNT = 256;

  private static final int MIN_BANDED_VALUE_COUNT = 16;

  /** Keeps the time to find bands proportional to the number of values. */
  private static final long MAX_RANGE_PER_VALUE = 512;

  private static final int MAX_RANGE = 1 << 20;

  private final OutlierPatches patches = new OutlierPatches();

  /** The ascending first values of the bands, less the column's minimum. */
  private final int[] bandOffsets = new int[MAX_BAND_COUNT + 1];

  /** Returns the free space that writing a column needs. Patches never lengthen it. */
  public static int computeMaxSize(int valueCount) {
    return PackedBlocks.computeMaxSize(valueCount) + Varints.MAX_BYTES;
  }

  public void writeColumn(ByteBuffer output, int[] values) {
    patches.writeValues(output, values);
  }

  /**
   * Writes a column with bands if that is shorter. Batteries of one rating and state of charge get
   * the same setpoint, so energies lie in a few narrow bands with wide gaps between them.
   */
  public void writeClusteredColumn(ByteBuffer output, int[] values) {
    int startPosition = output.position();
    writeColumn(output, values);
    int minimum = Integer.MAX_VALUE;
    int maximum = Integer.MIN_VALUE;
    for (int value : values) {
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    if (values.length < MIN_BANDED_VALUE_COUNT
        || (long) maximum - minimum > Math.min(MAX_RANGE, MAX_RANGE_PER_VALUE * values.length)) {
      return;
    }
    var offsets = new BitSet(maximum - minimum + 1);
    for (int value : values) {
      offsets.set(value - minimum);
    }
    int width = selectBandWidth(offsets, values.length);
    if (width >= 0) {
      ByteBuffer banded = encodeBands(values, minimum, offsets, width);
      if (banded.remaining() < output.position() - startPosition) {
        output.position(startPosition).put(banded);
      }
    }
  }

  /** Returns the number of bits of a position within a band, or -1 if bands gain nothing. */
  private int selectBandWidth(BitSet offsets, int valueCount) {
    int range = offsets.length() - 1;
    int bestBits = valueCount * countBits(range);
    int bestWidth = -1;
    for (int width = Math.min(MAX_BAND_WIDTH, countBits(range) - 2); width >= 0; width--) {
      int bandCount = findBands(offsets, width);
      if (bandCount > MAX_BAND_COUNT) {
        break;
      }
      int bits = valueCount * (width + countBits(bandCount - 1L)) + bandCount * countBits(range);
      if (bits < bestBits) {
        bestBits = bits;
        bestWidth = width;
      }
    }
    return bestWidth;
  }

  /**
   * Fills {@link #bandOffsets} with the fewest bands that cover {@code offsets}, and counts them.
   */
  private int findBands(BitSet offsets, int width) {
    int bandCount = 0;
    for (int offset = 0;
        offset >= 0 && bandCount < bandOffsets.length;
        offset = offsets.nextSetBit(offset + (1 << width))) {
      bandOffsets[bandCount++] = offset;
    }
    return bandCount;
  }

  /** Numbers bands in order of first use, so a block of a few batteries' backlog stays narrow. */
  private ByteBuffer encodeBands(int[] values, int minimum, BitSet offsets, int width) {
    int bandCount = findBands(offsets, width);
    byte[] bandByOffset = new byte[offsets.length() + (1 << width)];
    for (int band = 0; band < bandCount; band++) {
      Arrays.fill(bandByOffset, bandOffsets[band], bandOffsets[band] + (1 << width), (byte) band);
    }
    int[] numberByBand = new int[bandCount];
    Arrays.fill(numberByBand, -1);
    int[] starts = new int[bandCount];
    int[] stored = new int[values.length];
    int usedCount = 0;
    for (int row = 0; row < values.length; row++) {
      int band = Byte.toUnsignedInt(bandByOffset[values[row] - minimum]);
      if (numberByBand[band] < 0) {
        starts[usedCount] = minimum + bandOffsets[band];
        numberByBand[band] = usedCount++;
      }
      stored[row] = (numberByBand[band] << width) + values[row] - minimum - bandOffsets[band];
    }
    ByteBuffer output =
        ByteBuffer.allocate(computeMaxSize(bandCount) + computeMaxSize(values.length));
    output.put((byte) (FIRST_BAND_MARKER + width));
    Varints.writeVarint(output, bandCount);
    PackedBlocks.writeValues(output, starts, 0, bandCount);
    writeColumn(output, stored);
    return output.flip();
  }
}
