package com.rubicell.model.column;

import java.nio.ByteBuffer;

/**
 * Writes an {@link IntColumn} one block at a time, without an array of all its values. The blocks
 * have no unary part, so they are slightly longer and several times faster to write and to read.
 */
@SuppressWarnings("ByteBufferBackingArray") // An allocated buffer has an arrayOffset of 0.
public final class ColumnWriter {
  private static final int MAX_BLOCK_BYTES = PackedBlocks.computeMaxSize(PackedBlocks.BLOCK_SIZE);

  private final int[] block = new int[PackedBlocks.BLOCK_SIZE];
  private final int valueCount;
  private ByteBuffer output;
  private int blockLength;
  private int remainingCount;

  /** Starts a column to which {@code valueCount} values must be added. */
  public ColumnWriter(int valueCount) {
    this.valueCount = valueCount;
    remainingCount = valueCount;
    output = ByteBuffer.allocate(valueCount / 2 + valueCount / 32 + MAX_BLOCK_BYTES);
  }

  public void addValue(int value) {
    block[blockLength++] = value;
    if (blockLength == block.length) {
      writeBlock();
    }
  }

  void addValues(int[] values, int length) {
    for (int position = 0; position < length; ) {
      int count = Math.min(length - position, block.length - blockLength);
      System.arraycopy(values, position, block, blockLength, count);
      position += count;
      blockLength += count;
      if (blockLength == block.length) {
        writeBlock();
      }
    }
  }

  /** Adds {@code table[indexes[i]]} for each {@code i} in {@code [start, end)}. */
  public void addLookups(int[] table, int[] indexes, int start, int end) {
    int position = start;
    while (position < end) {
      int count = Math.min(end - position, block.length - blockLength);
      gatherValues(table, indexes, position, count);
      position += count;
      if (blockLength == block.length) {
        writeBlock();
      }
    }
  }

  /** The added values are indexes of {@code dictionary}, unless that is empty. */
  public byte[] finishColumn(int[] dictionary) {
    if (blockLength > 0) {
      writeBlock();
    }
    if (remainingCount != 0) {
      throw new IllegalStateException("the column lacks " + remainingCount + " values");
    }
    ByteBuffer header = ByteBuffer.allocate(IntColumn.computeMaxHeaderSize(dictionary.length));
    IntColumn.writeHeader(
        header,
        dictionary.length == 0 ? IntColumn.PLAIN : IntColumn.DICTIONARY,
        dictionary,
        dictionary.length,
        valueCount);
    return ByteBuffer.allocate(header.position() + output.position())
        .put(header.flip())
        .put(output.flip())
        .array();
  }

  private void gatherValues(int[] table, int[] indexes, int start, int count) {
    int blockStart = blockLength;
    for (int i = 0; i < count; i++) {
      block[blockStart + i] = table[indexes[start + i]];
    }
    blockLength += count;
  }

  private void writeBlock() {
    if (output.remaining() < MAX_BLOCK_BYTES) {
      output = ByteBuffer.allocate(2 * output.capacity()).put(output.flip());
    }
    PackedBlocks.writeFixedWidthBlock(output, block, blockLength);
    remainingCount -= blockLength;
    blockLength = 0;
  }
}
