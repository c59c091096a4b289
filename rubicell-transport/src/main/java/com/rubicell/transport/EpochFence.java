package com.rubicell.transport;

import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records, across restarts, that a restore has ended this node's epoch. The file is in the data
 * directory, which the restored one replaces. Thread-safe.
 */
final class EpochFence {
  private static final String FILE_NAME = "restored-epoch.txt";
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochFence.class);

  /** A replica whose epoch is later than this node's. */
  record RestoredReplica(NodeId node, int epoch) {}

  private final Path dataDirectory;
  private final int localEpoch;
  private final Executor writeExecutor;
  private volatile Optional<RestoredReplica> restoredReplica;

  EpochFence(Path dataDirectory, int localEpoch, Executor writeExecutor) throws IOException {
    this.dataDirectory = dataDirectory;
    this.localEpoch = localEpoch;
    this.writeExecutor = writeExecutor;
    restoredReplica = readFile().filter(replica -> replica.epoch() > localEpoch);
  }

  Optional<RestoredReplica> findRestoredReplica() {
    return restoredReplica;
  }

  Path getFile() {
    return dataDirectory.resolve(FILE_NAME);
  }

  synchronized void recordEpoch(NodeId replica, int epoch) {
    if (epoch > restoredReplica.map(RestoredReplica::epoch).orElse(localEpoch)) {
      restoredReplica = Optional.of(new RestoredReplica(replica, epoch));
      writeExecutor.execute(() -> writeFile(replica + " " + epoch + "\n"));
    }
  }

  private Optional<RestoredReplica> readFile() throws IOException {
    if (Files.notExists(getFile())) {
      return Optional.empty();
    }
    String content = Files.readString(getFile()).strip();
    String[] fields = content.split(" ", 2);
    try {
      return Optional.of(
          new RestoredReplica(
              NodeId.parse(fields[0]), Integer.parseInt(fields[fields.length - 1])));
    } catch (IllegalArgumentException e) {
      throw new IOException(
          getFile() + " must hold a node and an epoch, but holds '" + content + "'", e);
    }
  }

  private void writeFile(String content) {
    try {
      PrivateFiles.write(getFile(), content);
      try (FileChannel directory = FileChannel.open(dataDirectory)) {
        directory.force(true);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", getFile(), e.toString());
    }
  }
}
