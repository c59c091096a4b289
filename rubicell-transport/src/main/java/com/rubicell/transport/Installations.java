package com.rubicell.transport;

import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest known installation of each node, identified by the time of its first start on an empty
 * data directory. A machine and its replacement have the same name and certificate, and only this
 * tells them apart. Thread-safe.
 *
 * <p>The file is outside the data directory, so a node whose data is put back from a backup remains
 * the same installation.
 */
final class Installations {
  static final String FILE_NAME = "installations.txt";

  private static final Logger LOGGER = LoggerFactory.getLogger(Installations.class);

  private final Path nodeDirectory;
  private final Executor writeExecutor;
  private final Map<NodeId, Long> timeMillisByNode = new ConcurrentHashMap<>();

  /** Loads the file, or begins a new installation of {@code localNode} if {@code isNewData}. */
  Installations(Path nodeDirectory, NodeId localNode, boolean isNewData, Executor writeExecutor)
      throws IOException {
    this.nodeDirectory = nodeDirectory;
    this.writeExecutor = writeExecutor;
    Path file = nodeDirectory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      readFile(file);
    }
    if (!timeMillisByNode.containsKey(localNode) || (isNewData && !hasStartedOnData(file))) {
      // Format version 1 has no file, but the first start in a directory has always created its
      // lock. One with content is from a restore.
      Path lockFile = nodeDirectory.resolve(NodeContext.LOCK_FILE);
      long startMillis = System.currentTimeMillis();
      if (Files.notExists(file) && Files.exists(lockFile) && Files.size(lockFile) == 0) {
        startMillis = Math.min(startMillis, Files.getLastModifiedTime(lockFile).toMillis());
      }
      long timeMillis = Math.max(startMillis, getTimeMillis(localNode) + 1);
      timeMillisByNode.clear(); // The other lines may be about another cluster.
      timeMillisByNode.put(localNode, timeMillis);
      writeFile();
    }
  }

  /** Returns the Unix time of the latest known installation of {@code node}, or 0. */
  long getTimeMillis(NodeId node) {
    return timeMillisByNode.getOrDefault(node, 0L);
  }

  void recordInstallation(NodeId node, long timeMillis) {
    if (timeMillis > getTimeMillis(node)) {
      timeMillisByNode.merge(node, timeMillis, Math::max);
      writeExecutor.execute(
          () -> {
            try {
              writeFile();
            } catch (IOException e) {
              LOGGER.warn("cannot record the installation of {}: {}", node, e.toString());
            }
          });
    }
  }

  /** A replica marks its data only once its peers have accepted it, which may never happen. */
  private boolean hasStartedOnData(Path file) throws IOException {
    Path dataDirectory = nodeDirectory.resolve(NodeContext.DATA_DIRECTORY);
    return Files.exists(dataDirectory.resolve(ClusterMarker.JOURNAL_DIRECTORY))
        && PrivateFiles.readChangeTime(dataDirectory).compareTo(Files.getLastModifiedTime(file))
            < 0;
  }

  private void readFile(Path file) throws IOException {
    for (String line : Files.readString(file).strip().lines().toList()) {
      String[] fields = line.split(" ", 2);
      try {
        timeMillisByNode.put(
            NodeId.parse(fields[0]),
            Instant.parse(fields[fields.length - 1].strip()).toEpochMilli());
      } catch (IllegalArgumentException | DateTimeParseException e) {
        throw new IOException(
            "each line of " + file + " must hold a node and a time, but one is '" + line + "'", e);
      }
    }
  }

  private synchronized void writeFile() throws IOException {
    var content = new StringBuilder();
    new TreeMap<>(timeMillisByNode)
        .forEach(
            (node, timeMillis) ->
                content.append(node + " " + Instant.ofEpochMilli(timeMillis) + "\n"));
    PrivateFiles.write(nodeDirectory.resolve(FILE_NAME), content.toString());
    try (FileChannel directory = FileChannel.open(nodeDirectory)) {
      directory.force(true);
    }
  }
}
