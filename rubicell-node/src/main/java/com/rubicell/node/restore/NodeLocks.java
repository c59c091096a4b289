package com.rubicell.node.restore;

import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Holds the lock of each node directory, so that no node runs in them during a restore. */
final class NodeLocks implements AutoCloseable {
  private final List<FileChannel> channels = new ArrayList<>();

  /**
   * Deleted at the end. An empty lock file dates the first start of its node, so these have content
   * in case the restore is interrupted.
   */
  private final List<Path> createdFiles = new ArrayList<>();

  /** Fails if a node is running. Unless {@code createsFiles}, skips nodes that have never run. */
  void acquireLocks(ClusterDirectory cluster, boolean createsFiles) throws IOException {
    for (NodeId node : cluster.getTopology().getNodes()) {
      Path file = cluster.getNodeDirectory(node).resolve(NodeContext.LOCK_FILE);
      boolean needsLock = Files.exists(createsFiles ? cluster.getNodeDirectory(node) : file);
      // A process that is starting does not hold its lock yet.
      if (new NodeProcesses(cluster).findProcess(node).isPresent()
          || (needsLock && !tryLock(file))) {
        throw new IOException(node + " is running; stop every node before a restore");
      }
    }
  }

  private boolean tryLock(Path file) throws IOException {
    boolean isNewFile = Files.notExists(file);
    channels.add(FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    try {
      boolean isLocked = channels.getLast().tryLock() != null;
      if (isLocked && isNewFile) {
        createdFiles.add(file);
        channels.getLast().write(StandardCharsets.UTF_8.encode("created by a restore\n"));
      }
      return isLocked;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    for (Path file : createdFiles) {
      Files.deleteIfExists(file);
    }
    for (FileChannel channel : channels) {
      channel.close();
    }
  }
}
