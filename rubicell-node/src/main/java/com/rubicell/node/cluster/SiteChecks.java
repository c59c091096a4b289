package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks that a topology keeps working without any one of its sites. */
final class SiteChecks {
  /** The sizing rule of docs/operations.md. */
  private static final int CONNECTIONS_PER_GATEWAY = 18_000;

  private SiteChecks() {}

  /**
   * Describes each quorum, and each kind of client, that the loss of one site would leave unserved.
   */
  static List<String> listRisks(ClusterConfiguration configuration) {
    Topology topology = configuration.getTopology();
    List<String> risks = new ArrayList<>();
    for (String site : topology.getSites()) {
      List<NodeId> siteNodes = topology.getSiteNodes(site);
      for (List<NodeId> group : ClusterStatus.groupPeers(topology.getNodes())) {
        List<NodeId> lostNodes = group.stream().filter(siteNodes::contains).toList();
        findRisk(configuration, group, group.size() - lostNodes.size())
            .ifPresent(
                risk ->
                    risks.add(
                        "sites." + site + " has " + lostNodes + ", so its loss leaves " + risk));
      }
    }
    return risks;
  }

  private static Optional<String> findRisk(
      ClusterConfiguration configuration, List<NodeId> group, int remainingCount) {
    return switch (group.getFirst().role()) {
      case DISPATCH, METERING, SETTLER ->
          Optional.of("no majority").filter(_ -> 2 * remainingCount <= group.size());
      case API -> Optional.of("no api node").filter(_ -> remainingCount == 0);
      case GATEWAY -> findGatewayRisk(configuration, group.size(), remainingCount);
    };
  }

  private static Optional<String> findGatewayRisk(
      ClusterConfiguration configuration, int gatewayCount, int remainingCount) {
    int plannedCount = configuration.getPlannedConnectionCount();
    if (plannedCount == 0) {
      return Optional.of("fewer than half of the gateways")
          .filter(_ -> 2 * remainingCount < gatewayCount);
    }
    // GatewayOptions would default to the open-file limit of this machine.
    int maxConnections =
        configuration.getSection("gateway", JsonNode.class).path("max_connections").asInt();
    long capacity =
        (long) remainingCount * (maxConnections > 0 ? maxConnections : CONNECTIONS_PER_GATEWAY);
    return Optional.of(
            "gateways for "
                + capacity
                + " connections, but cluster.planned_connections is "
                + plannedCount)
        .filter(_ -> capacity < plannedCount);
  }
}
