package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster directory. */
@Command(
    name = "init",
    description =
        "Create a cluster: configuration, certificates, keys, empty journals and systemd units.")
final class ClusterInitCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "TOML file that assigns nodes to hosts. Without it, every node is on loopback.")
  private @Nullable Path topologyFile;

  @ArgGroup(exclusive = false, heading = "Without --topology:%n")
  private @Nullable LocalOptions localOptions;

  static final class LocalOptions {
    @Option(names = "--shards", paramLabel = "COUNT", description = "Metering shards (default: 2).")
    private int shardCount = 2;

    @Option(names = "--gateways", paramLabel = "COUNT", description = "Gateways (default: 2).")
    private int gatewayCount = 2;

    @Option(
        names = "--period-s",
        paramLabel = "SECONDS",
        description = "Settlement period (default: 1800).")
    private @Nullable Integer periodSeconds;

    @Option(names = "--base-port", paramLabel = "PORT", description = "First port (default: 7000).")
    private @Nullable Integer basePort;

    @Option(names = "--plaintext", description = "Use no TLS and no access control.")
    private boolean isPlaintext;

    ClusterConfiguration createConfiguration() {
      ObjectNode document = LocalTopology.createDocument(shardCount, gatewayCount, 2);
      document
          .withObjectProperty("cluster")
          .put("plaintext", isPlaintext)
          .put("period_s", periodSeconds)
          .put("base_port", basePort)
          .removeNulls();
      return new ClusterConfiguration(document);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (topologyFile != null && localOptions != null) {
      throw new IllegalArgumentException("with --topology, put every setting in " + topologyFile);
    }
    ClusterConfiguration configuration =
        topologyFile != null
            ? ClusterConfiguration.read(topologyFile)
            : Objects.requireNonNullElseGet(localOptions, LocalOptions::new).createConfiguration();
    ClusterDirectory directory = ClusterInitializer.createCluster(cluster.getPath(), configuration);
    ClusterCommand.printWarnings(directory);
    ArchiveSetup.findRequiredStep(directory).ifPresent(System.out::println);
    System.out.println(
        "Created cluster "
            + configuration.getSettings().clusterId()
            + " with "
            + directory.getTopology().getNodes().size()
            + " nodes in "
            + cluster.getPath());
    System.out.println(
        directory.getTopology().isLoopbackOnly()
            ? "Start it with: rubicell cluster up --cluster " + cluster.getPath()
            : "Copy each directory under "
                + cluster.getPath().resolve("hosts")
                + " to /var/lib/rubicell on its host.");
    return 0;
  }
}
