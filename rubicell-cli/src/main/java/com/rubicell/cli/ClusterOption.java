package com.rubicell.cli;

import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterLock;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster directory. */
public final class ClusterOption {
  @Option(
      names = {"--cluster", "--data-dir"},
      paramLabel = "DIR",
      defaultValue = "${env:RUBICELL_CLUSTER:-rubicell-data}",
      description = "Cluster directory (default: the variable RUBICELL_CLUSTER, or rubicell-data).")
  private Path directory = Path.of("");

  public Path getPath() {
    return directory;
  }

  public ClusterLock acquireLock() throws IOException {
    return ClusterLock.acquireLock(directory);
  }

  public ClusterDirectory open() throws IOException {
    return ClusterDirectory.open(directory);
  }
}
