package com.rubicell.node.cluster;

import com.rubicell.gateway.GatewayOptions;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.replica.JournalConfiguration;
import com.rubicell.settler.SettlerConfiguration;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.transport.ClusterConfiguration;
import com.rubicell.transport.ConfigurationException;
import com.rubicell.transport.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds mistakes in a configuration before it is copied to the hosts. */
public final class ConfigurationChecks {
  private ConfigurationChecks() {}

  /** Validates the tables that only some roles read. */
  static void checkRoleTables(ClusterConfiguration configuration) {
    configuration.getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    configuration.getSection("gateway", GatewayOptions.class);
    configuration.getSection(JournalConfiguration.TABLE_NAME, JournalConfiguration.class);
    configuration.getSection(SettlerConfiguration.TABLE_NAME, SettlerConfiguration.class);
  }

  /** Validates an edited configuration against the host files that were last written. */
  public static void checkUpdate(ClusterDirectory directory) throws IOException {
    checkRoleTables(directory.configuration());
    Optional<Path> newestFile =
        directory.findNewestHostFile(Path.of(ClusterConfiguration.FILE_NAME));
    if (newestFile.isEmpty()) {
      return;
    }
    Map<String, Object> previousValues =
        listFixedSettings(ClusterConfiguration.read(newestFile.get()));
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

  /** Describes each way in which the loss of one host would stop a journal or lose data. */
  public static List<String> listWarnings(ClusterConfiguration configuration) {
    Topology topology = configuration.getTopology();
    if (topology.isLoopbackOnly()) {
      return List.of();
    }
    ClusterSettings settings = configuration.getSettings();
    List<List<NodeId>> quorumGroups =
        new ArrayList<>(List.of(settings.getDispatchReplicas(), settings.getSettlers()));
    topology.getNodes(NodeRole.METERING).stream()
        .map(NodeId::shard)
        .distinct()
        .map(settings::getMeteringReplicas)
        .forEach(quorumGroups::add);
    List<String> warnings = new ArrayList<>();
    for (List<NodeId> group : quorumGroups) {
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
    return new TreeMap<>(
        Map.of(
            "cluster.id", settings.clusterId(),
            "cluster.epoch", settings.epoch(),
            "cluster.initial_shard_count", settings.meteringShardCount(),
            "cluster.period_s", settings.periodSeconds(),
            "cluster.close_grace_s", settings.closeGraceSeconds(),
            "cluster.assessment_window_s", settings.assessmentWindowSeconds(),
            "cluster.settlement_start", settings.settlementStartSecond(),
            "the number of dispatch nodes", settings.dispatchReplicaCount(),
            "the number of settlers", settings.settlerCount()));
  }
}
