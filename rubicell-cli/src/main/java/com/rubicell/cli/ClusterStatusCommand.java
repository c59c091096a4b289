package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.Topology;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterStatus;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.Release;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints each node's state and whether it is safe to stop. */
@Command(
    name = "status",
    description =
        "Show each node's state and whether it is safe to stop. Exits 1 unless all are ready.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-14s %-16s %-10s %-11s %5s %10s  %s%n";

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean printsJson;

  @Option(
      names = "--safe-to-stop",
      paramLabel = "NODE",
      description =
          "Exit 0 if this one node can stop without interrupting service, and 1 otherwise.")
  private @Nullable String stoppingNode;

  @Option(
      names = "--safe-to-lose",
      paramLabel = "SITE",
      description = "Exit 0 if the cluster would work without this site, and 1 otherwise.")
  private @Nullable String lostSite;

  @Override
  public Integer call() throws IOException {
    if (stoppingNode != null && lostSite != null) {
      throw new IllegalArgumentException("give only one of --safe-to-stop and --safe-to-lose");
    }
    ClusterDirectory directory = cluster.open();
    Topology topology = directory.getTopology();
    ClusterStatus status;
    try (ApiClient client = directory.createApiClient(AccessRole.VIEWER)) {
      status = ClusterStatus.fetchWithRetries(directory, client);
    }
    if (stoppingNode != null) {
      NodeId node = NodeId.parse(stoppingNode);
      String host = topology.getHost(node);
      Optional<String> risk = status.findStopRisk(node);
      System.out.println(
          node
              + " on "
              + host
              + risk.map(text -> " is not safe to stop: " + text).orElse(" is safe to stop"));
      return risk.isEmpty() ? 0 : 1;
    }
    if (lostSite != null) {
      return printSiteSafety(topology, status, lostSite) ? 0 : 1;
    }
    if (printsJson) {
      printJson(topology, status);
    } else {
      printTable(topology, status);
      topology.getSites().forEach(site -> printSiteSafety(topology, status, site));
    }
    return topology.getNodes().stream().allMatch(status::isReady) ? 0 : 1;
  }

  /** Returns whether {@code site} is safe to lose. */
  private static boolean printSiteSafety(Topology topology, ClusterStatus status, String site) {
    Optional<String> risk = status.findLossRisk(topology.getSiteNodes(site));
    System.out.println(
        "site "
            + site
            + risk.map(text -> " is not safe to lose: " + text).orElse(" is safe to lose"));
    return risk.isEmpty();
  }

  private static void printJson(Topology topology, ClusterStatus status) {
    List<String> safeSites =
        topology.getSites().stream()
            .filter(site -> status.findLossRisk(topology.getSiteNodes(site)).isEmpty())
            .toList();
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (NodeId node : topology.getNodes()) {
      ObjectNode row =
          rows.addObject()
              .put("node", node.toString())
              .put("host", topology.getHost(node))
              .put("ready", status.isReady(node))
              .put("safe_to_stop", status.findStopRisk(node).isEmpty())
              .put("admin_port", topology.getAdminAddress(node).getPort());
      topology
          .findSite(node)
          .ifPresent(
              site -> row.put("site", site).put("site_safe_to_lose", safeSites.contains(site)));
      if (status.getReport(node) instanceof ObjectNode report) {
        row.setAll(report);
      }
    }
    System.out.println(rows.toPrettyString());
  }

  private static void printTable(Topology topology, ClusterStatus status) {
    System.out.printf(
        ROW_FORMAT, "NODE", "HOST", "STATE", "ROLE", "TERM", "COMMIT", "SAFE TO STOP");
    for (NodeId node : topology.getNodes()) {
      JsonNode report = status.getReport(node);
      System.out.printf(
          ROW_FORMAT,
          node,
          topology.getHost(node),
          describeState(status, node),
          report.path("role").asText(),
          report.path("term").asText(),
          report.path("commit_index").asText(),
          status.findStopRisk(node).map(risk -> "no: " + risk).orElse("yes"));
    }
    printVersions(topology, status);
    printMembership(topology, status);
    for (NodeId node : topology.getNodes()) {
      String name = node + " on " + topology.getHost(node);
      if (status.isSlow(node)) {
        System.out.println(
            name
                + " is slow: its round trip to a majority of the dispatch replicas takes "
                + status.getReport(node).path("round_trip_ms")
                + " ms");
      }
      if (status.lacksRecoveryQuorum(node)) {
        System.out.println(
            name
                + " cannot recover, because too few of its peers are running with their data; start them, or see 'rubicell cluster resume --help' and 'rubicell restore --help'");
      }
      if (status.isIsolated(node)) {
        System.out.println(name + " is cut off from a majority of the dispatch replicas");
      }
      List<String> cutOffNodes =
          status.listCutOffNodes(node).stream()
              .filter(other -> !status.isIsolated(node) && !status.isIsolated(other))
              .map(NodeId::toString)
              .toList();
      if (!cutOffNodes.isEmpty()) {
        System.out.println(name + " is cut off from " + String.join(", ", cutOffNodes));
      }
      status
          .getReport(node)
          .propertyStream()
          .filter(field -> field.getKey().endsWith("_failure"))
          .forEach(
              field ->
                  System.out.println(
                      node + " " + field.getKey() + ": " + field.getValue().asText()));
    }
  }

  private static void printMembership(Topology topology, ClusterStatus status) {
    List<NodeId> replicas =
        topology.getNodes().stream().filter(node -> node.role().isReplica()).toList();
    replicas.stream()
        .filter(node -> !status.listVoters(node).contains(node))
        .forEach(
            node ->
                System.out.println(
                    node
                        + " does not vote; run 'rubicell cluster add-voter', or delete it from [hosts]"));
    replicas.stream()
        .flatMap(node -> status.listVoters(node).stream())
        .filter(voter -> !topology.contains(voter))
        .distinct()
        .forEach(
            voter ->
                System.out.println(
                    voter
                        + " votes, but [hosts] does not list it; run 'rubicell cluster remove-voter'"));
    List<NodeId> outdatedNodes = status.listNodesWithOtherHosts(topology);
    if (!outdatedNodes.isEmpty()) {
      System.out.println(outdatedNodes + " have other replicas in [hosts] than this cluster.toml");
    }
  }

  /** Names each version's nodes only if they differ, as during an upgrade. */
  private static void printVersions(Topology topology, ClusterStatus status) {
    Map<String, List<String>> nodesByVersion = new TreeMap<>();
    for (NodeId node : topology.getNodes()) {
      JsonNode report = status.getReport(node);
      if (report.has("version")) {
        nodesByVersion
            .computeIfAbsent(
                Release.describeBuild(
                    report.path("version").asText(),
                    report.path("commit").asText(),
                    report.path("format").asInt()),
                _ -> new ArrayList<>())
            .add(node.toString());
      }
    }
    nodesByVersion.forEach(
        (version, nodes) ->
            System.out.println(
                "version "
                    + version
                    + " on "
                    + (nodesByVersion.size() == 1
                        ? nodes.size() + " nodes"
                        : String.join(", ", nodes))));
  }

  private static String describeState(ClusterStatus status, NodeId node) {
    if (!status.isReady(node)) {
      return status.getReport(node).isMissingNode() ? "no answer" : "not ready";
    }
    return status.isSlow(node) ? "slow" : "ready";
  }
}
