package com.rubicell.testkit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** One file of a {@link SimulatedDisk}: its page cache and its content on the medium. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 128;

  private final BitSet dirtySectors = new BitSet();
  private byte[] cached = new byte[0];
  private byte[] durable = new byte[0];
  private int cachedSize;
  private int durableSize;

  int getSize() {
    return cachedSize;
  }

  byte[] read(long offset, int length) {
    return Arrays.copyOfRange(
        cached, (int) Math.min(offset, cachedSize), (int) Math.min(offset + length, cachedSize));
  }

  void write(int offset, byte[] bytes) {
    int end = offset + bytes.length;
    if (end > cached.length) {
      int capacity = Math.ceilDiv(Math.max(end, 2 * cached.length), SECTOR_BYTES) * SECTOR_BYTES;
      cached = Arrays.copyOf(cached, capacity);
      durable = Arrays.copyOf(durable, capacity);
    }
    System.arraycopy(bytes, 0, cached, offset, bytes.length);
    markDirty(offset, end);
    cachedSize = Math.max(cachedSize, end);
  }

  void truncate(int size) {
    if (size < cachedSize) {
      Arrays.fill(cached, size, cachedSize, (byte) 0);
      markDirty(size, cachedSize);
      cachedSize = size;
    }
  }

  /**
   * Cleans every page. The size and each dirty sector reach the medium if {@code persists} says so.
   */
  void writeBack(BooleanSupplier persists) {
    for (int sector = dirtySectors.nextSetBit(0);
        sector >= 0;
        sector = dirtySectors.nextSetBit(sector + 1)) {
      if (persists.getAsBoolean()) {
        System.arraycopy(
            cached, sector * SECTOR_BYTES, durable, sector * SECTOR_BYTES, SECTOR_BYTES);
      }
    }
    dirtySectors.clear();
    if (persists.getAsBoolean()) {
      durableSize = cachedSize;
    }
  }

  void flipBit(int offset, int bit) {
    cached[offset] ^= (byte) (1 << bit);
    durable[offset] ^= (byte) (1 << bit);
  }

  /** Returns an independent file with the content of the medium. */
  SimulatedFile copyDurableContent() {
    SimulatedFile copy = new SimulatedFile();
    copy.write(0, Arrays.copyOf(durable, durableSize));
    copy.writeBack(() -> true);
    return copy;
  }

  private void markDirty(int start, int end) {
    dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
  }
}
