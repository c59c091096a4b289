package com.rubicell.model.column;

import static com.rubicell.model.column.ReadingColumnWriter.FIRST_BAND_MARKER;
import static com.rubicell.model.column.ReadingColumnWriter.MAX_BAND_COUNT;
import static com.rubicell.model.column.ReadingColumnWriter.MAX_BAND_WIDTH;

import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;

/** Reads what {@link ReadingColumnWriter} writes. Not thread-safe. */
public final class ReadingColumnReader {
  private final BlockDecoder blocks = new BlockDecoder();

  /** Fills {@code values[start, end)}, which is not empty, or throws {@link FormatException}. */
  public void readColumn(ByteBuffer input, int[] values, int start, int end) {
    int width = peekByte(input) - FIRST_BAND_MARKER;
    if (width < 0 || width > MAX_BAND_WIDTH) {
      readPatchedBlocks(input, values, start, end);
      return;
    }
    input.get();
    int bandCount = (int) Varints.readVarint(input, "band count", MAX_BAND_COUNT);
    int[] bandAddends = new int[bandCount];
    blocks.readValues(input, bandAddends, 0, bandCount);
    readPatchedBlocks(input, values, start, end);
    for (int band = 0; band < bandCount; band++) {
      bandAddends[band] -= band << width;
    }
    resolveBands(values, start, end, bandAddends, width);
  }

  private void readPatchedBlocks(ByteBuffer input, int[] values, int start, int end) {
    boolean hasPatches = peekByte(input) == OutlierPatches.MARKER;
    if (hasPatches) {
      input.get();
    }
    blocks.readValues(input, values, start, end);
    if (hasPatches) {
      OutlierPatches.applyPatches(input, values, start, end);
    }
  }

  private static void resolveBands(int[] values, int start, int end, int[] addends, int width) {
    for (int i = start; i < end; i++) {
      int band = values[i] >>> width;
      if (band < 0 || band >= addends.length) {
        throw new FormatException(
            "a stored value is outside the column's " + addends.length + " bands");
      }
      values[i] += addends[band];
    }
  }

  private static int peekByte(ByteBuffer input) {
    return input.hasRemaining() ? input.get(input.position()) : 0;
  }
}
