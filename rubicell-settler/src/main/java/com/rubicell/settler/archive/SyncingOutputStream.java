package com.rubicell.settler.archive;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * Syncs a file as it grows. One sync of a period's 300 MB file would queue all of it at once, ahead
 * of the syncs of any journal on the same disk.
 */
final class SyncingOutputStream extends FilterOutputStream {
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  private final FileChannel channel;
  private long unsyncedBytes;

  SyncingOutputStream(FileChannel channel) {
    super(Channels.newOutputStream(channel));
    this.channel = channel;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    unsyncedBytes += length;
    if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
      channel.force(false);
      unsyncedBytes = 0;
    }
  }
}
