package com.rubicell.verifier.store;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * Syncs a file as it grows. One sync of a period's 300 MB file would queue all of it at once, ahead
 * of the syncs of any journal on the same disk.
 */
public final class SyncingOutputStream extends FilterOutputStream {
  static final int MAX_UNSYNCED_BYTES = 256 << 10;

  private final FileChannel channel;
  private int unsyncedBytes;

  public SyncingOutputStream(FileChannel channel) {
    super(Channels.newOutputStream(channel));
    this.channel = channel;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int position = 0;
    while (position < length) {
      int byteCount = Math.min(length - position, MAX_UNSYNCED_BYTES - unsyncedBytes);
      out.write(bytes, offset + position, byteCount);
      position += byteCount;
      unsyncedBytes += byteCount;
      if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }
  }
}
