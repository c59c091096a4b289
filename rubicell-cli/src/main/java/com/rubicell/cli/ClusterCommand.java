package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.Topology;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.ClusterStatus;
import com.rubicell.node.cluster.ConfigurationChecks;
import com.rubicell.node.cluster.JournalChanges;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.node.cluster.SettlerAddition;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates, starts, inspects and stops a cluster. */
@Command(
    name = "cluster",
    description = "Create, start, inspect and stop a cluster.",
    subcommands = {
      ClusterInitCommand.class,
      ClusterCommand.Update.class,
      ClusterCommand.AddShard.class,
      ClusterCommand.AddSettler.class,
      ClusterRebalanceCommand.class,
      ClusterCommand.Up.class,
      ClusterStatusCommand.class,
      ClusterResumeCommand.class,
      ClusterVoterCommand.Add.class,
      ClusterVoterCommand.Remove.class,
      ClusterCommand.Down.class
    })
public final class ClusterCommand {
  private ClusterCommand() {}

  static void printWarnings(ClusterDirectory directory) {
    ConfigurationChecks.listWarnings(directory.configuration())
        .forEach(warning -> System.err.println("Warning: " + warning));
  }

  @Command(
      name = "update",
      description = "Write the host files again after cluster.toml was edited.")
  static final class Update implements Callable<Integer> {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var _ = cluster.acquireLock()) {
        ClusterDirectory directory = cluster.open();
        ConfigurationChecks.checkUpdate(directory);
        JournalChanges.requireVotersKept(directory);
        var changes = JournalChanges.computeChanges(directory, () -> fetchShardCount(directory));
        long firstSettlerSeal = SettlerAddition.prepareUpdate(directory);
        printWarnings(directory);
        changes.warnings().forEach(warning -> System.err.println("Warning: " + warning));
        for (NodeId node :
            ClusterInitializer.writeHostFiles(
                directory, changes.unusedReplicas(), firstSettlerSeal)) {
          System.out.println("Created " + directory.getNodeDirectory(node));
        }
        System.out.println(
            "Wrote each host's cluster.toml under " + directory.root().resolve("hosts"));
        return 0;
      }
    }

    private static OptionalInt fetchShardCount(ClusterDirectory directory)
        throws IOException, InterruptedException {
      long deadlineNanos = System.nanoTime() + QUERY_TIMEOUT.toNanos();
      try (ApiClient client = directory.createApiClient(AccessRole.VIEWER)) {
        while (System.nanoTime() - deadlineNanos < 0) {
          try {
            return OptionalInt.of(client.getJson("/v1/regions").required("shard_count").asInt());
          } catch (IOException _) {
            Thread.sleep(Duration.ofSeconds(1));
          }
        }
      }
      return OptionalInt.empty();
    }
  }

  @Command(
      name = "up",
      description = "Start nodes on this machine in the background, and wait until they are ready.")
  static final class Up implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();
    @Mixin private NodeSelection selection = new NodeSelection();

    @Option(
        names = "--timeout-s",
        paramLabel = "SECONDS",
        description = "How long to wait (default: ${DEFAULT-VALUE}; 0 does not wait).")
    private int timeoutSeconds = 120;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDirectory directory = cluster.open();
      var nodeProcesses = new NodeProcesses(directory);
      Map<NodeId, ProcessHandle> processes = new TreeMap<>();
      for (NodeId node : selection.selectNodes(directory.getTopology())) {
        Optional<ProcessHandle> running = nodeProcesses.findProcess(node);
        processes.put(node, running.isPresent() ? running.get() : nodeProcesses.startNode(node));
      }
      if (timeoutSeconds > 0) {
        try (ApiClient client = directory.createApiClient(AccessRole.VIEWER)) {
          nodeProcesses.waitUntilReady(processes, client, Duration.ofSeconds(timeoutSeconds));
        }
      }
      System.out.println(
          (timeoutSeconds > 0 ? "Nodes ready: " : "Nodes started: ") + processes.size());
      System.out.println(
          "API:  "
              + directory.getApiEndpoints().stream()
                  .map(URI::toString)
                  .collect(Collectors.joining(" ")));
      System.out.println(
          "MQTT: "
              + directory.getGatewayAddresses().stream()
                  .map(address -> address.getHostString() + ":" + address.getPort())
                  .collect(Collectors.joining(" ")));
      return 0;
    }
  }

  @Command(name = "down", description = "Stop nodes that 'cluster up' started. Their data stays.")
  static final class Down implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();
    @Mixin private NodeSelection selection = new NodeSelection();

    @Override
    public Integer call() throws IOException {
      ClusterDirectory directory = cluster.open();
      List<ProcessHandle> processes = new ArrayList<>();
      for (NodeId node : selection.selectNodes(directory.getTopology())) {
        new NodeProcesses(directory).findProcess(node).ifPresent(processes::add);
      }
      NodeProcesses.stopProcesses(processes, Duration.ofSeconds(15));
      System.out.println("Nodes stopped: " + processes.size());
      return 0;
    }
  }

  @Command(
      name = "add-shard",
      description =
          "Put a running metering shard into service. It gets batteries from imports and 'rebalance'.")
  static final class AddShard implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "SHARD", description = "The number of shards so far.")
    private int shard;

    @Override
    public Integer call() throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        if (connection.usesClusterDirectory()) {
          requireLeader(connection.openClusterDirectory(), client);
        }
        client.postJson("/v1/shards", JsonNodeFactory.instance.objectNode().put("shard", shard));
      }
      System.out.println("Added shard " + shard);
      return 0;
    }

    /** The api node refuses a shard that {@code [hosts]} does not list. */
    private void requireLeader(ClusterDirectory directory, ApiClient client) throws IOException {
      List<NodeId> replicas =
          directory.getTopology().getNodes(NodeRole.METERING).stream()
              .filter(node -> node.shard() == shard)
              .toList();
      if (!replicas.isEmpty()
          && ClusterStatus.fetchWithRetries(directory, client).findLeader(replicas).isEmpty()) {
        throw new IOException(
            "shard " + shard + " has no leader; wait until " + replicas + " are ready");
      }
    }
  }

  @Command(
      name = "add-settler",
      description =
          "Complete the addition of a settler: require a majority of all settlers in the trust file.")
  static final class AddSettler implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
      try (var _ = cluster.acquireLock()) {
        ClusterDirectory directory = cluster.open();
        System.out.println(
            "New statements need "
                + SettlerAddition.completeAddition(directory).getThreshold(Long.MAX_VALUE)
                + " of the "
                + directory.configuration().getSettings().settlerCount()
                + " settlers. Give "
                + directory.getTrustFile()
                + " to the auditors, and copy it to the settlers' hosts.");
        return 0;
      }
    }
  }

  /** Chooses the nodes that run on this machine. */
  static final class NodeSelection {
    @Parameters(paramLabel = "NODE", description = "Node ids (default: every node of the host).")
    private List<String> nodeNames = new ArrayList<>();

    @Option(
        names = "--host",
        description = "This machine's name in [hosts] (default: the loopback hosts).")
    private @Nullable String host;

    List<NodeId> selectNodes(Topology topology) {
      if (!nodeNames.isEmpty()) {
        return nodeNames.stream().map(NodeId::parse).toList();
      }
      List<NodeId> nodes =
          topology.getNodes().stream()
              .filter(
                  node ->
                      host == null
                          ? Topology.isLoopback(topology.getHost(node))
                          : topology.getHost(node).equals(host))
              .toList();
      if (nodes.isEmpty()) {
        throw new IllegalArgumentException(
            "[hosts] lists no node on "
                + Objects.requireNonNullElse(host, "loopback")
                + "; name this machine with --host");
      }
      return nodes;
    }
  }
}
