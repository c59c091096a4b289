package com.rubicell.node.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Held by each command that changes a cluster directory, from before it reads what it changes. */
public final class ClusterLock implements Closeable {
  private static final String FILE_NAME = "cluster.lock";

  private final FileChannel channel;

  private ClusterLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Waits until no other process holds the lock of the cluster directory {@code root}. */
  public static ClusterLock acquireLock(Path root) throws IOException {
    Path file = ClusterDirectory.open(root).root().resolve(FILE_NAME);
    var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      var _ = channel.lock();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return new ClusterLock(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
