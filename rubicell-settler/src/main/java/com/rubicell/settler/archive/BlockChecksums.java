package com.rubicell.settler.archive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The CRC-32C of each block of a file, taken in the pass that checks its SHA-256. A later read of a
 * part then needs to check only that part.
 */
final class BlockChecksums extends OutputStream {
  private static final int BLOCK_BYTES = 64 << 10;

  private final IntArrayList fullBlockChecksums = new IntArrayList();
  private final CRC32C lastBlockChecksum = new CRC32C();
  private long sizeBytes;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int position = 0;
    while (position < length) {
      int byteCount = Math.min(length - position, BLOCK_BYTES - (int) (sizeBytes % BLOCK_BYTES));
      lastBlockChecksum.update(bytes, offset + position, byteCount);
      position += byteCount;
      sizeBytes += byteCount;
      if (sizeBytes % BLOCK_BYTES == 0) {
        fullBlockChecksums.add((int) lastBlockChecksum.getValue());
        lastBlockChecksum.reset();
      }
    }
  }

  /** Returns up to {@code maxLength} bytes from {@code offset}, and fails if they have changed. */
  byte[] readBytes(Path file, long offset, int maxLength) throws IOException {
    if (offset >= sizeBytes) {
      return new byte[0];
    }
    long endOffset = Math.min(sizeBytes, offset + maxLength);
    long blocksOffset = offset - offset % BLOCK_BYTES;
    byte[] blocks =
        new byte
            [(int)
                (Math.min(sizeBytes, Math.ceilDiv(endOffset, BLOCK_BYTES) * BLOCK_BYTES)
                    - blocksOffset)];
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(blocksOffset);
      input.readFully(blocks);
    }
    for (int position = 0; position < blocks.length; position += BLOCK_BYTES) {
      var checksum = new CRC32C();
      checksum.update(blocks, position, Math.min(BLOCK_BYTES, blocks.length - position));
      int block = (int) ((blocksOffset + position) / BLOCK_BYTES);
      int expected =
          block < fullBlockChecksums.size()
              ? fullBlockChecksums.getInt(block)
              : (int) lastBlockChecksum.getValue();
      if ((int) checksum.getValue() != expected) {
        throw new DamagedFileException(file + " is damaged at offset " + (blocksOffset + position));
      }
    }
    return endOffset - offset == blocks.length
        ? blocks
        : Arrays.copyOfRange(
            blocks, (int) (offset - blocksOffset), (int) (endOffset - blocksOffset));
  }
}
