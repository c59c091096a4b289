package com.rubicell.node.cluster;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.ConfigurationException;
import com.rubicell.configuration.Topology;
import com.rubicell.gateway.GatewayOptions;
import com.rubicell.node.storage.JournalConfiguration;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.SettlerConfiguration;
import com.rubicell.settler.archive.ArchiveConfiguration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds mistakes in a configuration before it is copied to the hosts. */
public final class ConfigurationChecks {
  private ConfigurationChecks() {}

  /** Validates the topology of a new cluster. An update only warns, since a site may be lost. */
  static void checkNewCluster(ClusterConfiguration configuration) {
    checkRoleTables(configuration);
    ClusterSettings settings = configuration.getSettings();
    if (settings.dispatchReplicaCount() != 3 && settings.dispatchReplicaCount() != 5) {
      throw new ConfigurationException(
          "[hosts] must list 3 or 5 dispatch nodes, but lists " + settings.dispatchReplicaCount());
    }
    configuration.getTopology().requireNodes(settings.getDispatchReplicas());
    requireWholeShards(configuration, 0);
    List<String> risks = SiteChecks.listRisks(configuration);
    if (!risks.isEmpty()) {
      throw new ConfigurationException(
          "the cluster must survive the loss of any one of its [sites]:\n  "
              + String.join("\n  ", risks));
    }
  }

  /** A new shard starts with all its replicas as voters. */
  private static void requireWholeShards(ClusterConfiguration configuration, int firstNewShard) {
    Topology topology = configuration.getTopology();
    for (int shard = firstNewShard; shard <= getLastShard(topology); shard++) {
      topology.requireNodes(configuration.getSettings().getMeteringReplicas(shard));
    }
  }

  private static int getLastShard(Topology topology) {
    return topology.getNodes(NodeRole.METERING).getLast().shard();
  }

  /** Validates the tables that only some roles read. */
  private static void checkRoleTables(ClusterConfiguration configuration) {
    configuration.getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    configuration.getSection("gateway", GatewayOptions.class);
    configuration.getSection(JournalConfiguration.TABLE_NAME, JournalConfiguration.class);
    configuration.getSection(SettlerConfiguration.TABLE_NAME, SettlerConfiguration.class);
  }

  /** Validates an edited configuration against the host files that were last written. */
  public static void checkUpdate(ClusterDirectory directory) throws IOException {
    checkRoleTables(directory.configuration());
    ClusterConfiguration previous =
        directory.findAppliedConfiguration().orElse(directory.configuration());
    requireWholeShards(directory.configuration(), getLastShard(previous.getTopology()) + 1);
    int previousCount = previous.getSettings().settlerCount();
    int settlerCount = directory.configuration().getSettings().settlerCount();
    if (settlerCount != previousCount && settlerCount != previousCount + 1) {
      throw new ConfigurationException(
          "the number of settlers can only grow, by one at a time, so it must be "
              + previousCount
              + " or "
              + (previousCount + 1)
              + ", but was "
              + settlerCount);
    }
    Map<String, Object> previousValues = listFixedSettings(previous);
    listFixedSettings(directory.configuration())
        .forEach(
            (name, value) -> {
              if (!value.equals(previousValues.get(name))) {
                throw new ConfigurationException(
                    name
                        + " cannot be edited and must stay "
                        + previousValues.get(name)
                        + ", but was "
                        + value);
              }
            });
  }

  /** Describes each way in which the loss of one host or site would stop a journal or lose data. */
  public static List<String> listWarnings(ClusterConfiguration configuration) {
    Topology topology = configuration.getTopology();
    List<String> warnings = new ArrayList<>(SiteChecks.listRisks(configuration));
    if (topology.isLoopbackOnly()) {
      return List.copyOf(warnings);
    }
    List<NodeId> quorumMembers =
        topology.getNodes().stream()
            .filter(node -> node.role() != NodeRole.API && node.role() != NodeRole.GATEWAY)
            .toList();
    for (List<NodeId> group : ClusterStatus.groupPeers(quorumMembers)) {
      group.stream()
          .collect(Collectors.groupingBy(topology::getHost))
          .forEach(
              (host, nodes) -> {
                if (2 * nodes.size() >= group.size()) {
                  warnings.add(
                      "hosts." + host + " has " + nodes + ", so its failure leaves no majority");
                }
              });
    }
    ArchiveConfiguration archive =
        configuration.getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    if (archive.directory() == null && archive.bucket() == null) {
      warnings.add("[archive] is missing, so the archive is on the settlers' own disks");
    }
    return List.copyOf(warnings);
  }

  private static Map<String, Object> listFixedSettings(ClusterConfiguration configuration) {
    ClusterSettings settings = configuration.getSettings();
    var values =
        new TreeMap<String, Object>(
            Map.of(
                "cluster.id", settings.clusterId(),
                "cluster.epoch", settings.epoch(),
                "cluster.feed_epoch", configuration.getFeedEpoch(),
                "cluster.initial_shard_count", settings.meteringShardCount(),
                "cluster.period_s", settings.periodSeconds(),
                "cluster.close_grace_s", settings.closeGraceSeconds(),
                "cluster.assessment_window_s", settings.assessmentWindowSeconds(),
                "cluster.settlement_start", settings.settlementStartSecond()));
    values.put("cluster.epoch_first_seals", configuration.getEpochFirstSeals());
    return values;
  }
}
