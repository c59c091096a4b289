package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The status that each node of a cluster reported. A node that did not answer has a missing JSON
 * node.
 */
public record ClusterStatus(Map<NodeId, JsonNode> reports) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

  /** An operator that has not connected to an api node by this uptime is not waited for. */
  private static final long RECONNECTION_TIMEOUT_SECONDS = 30;

  /** Batteries that have not returned to a gateway by this uptime are not waited for. */
  private static final long RETURN_TIMEOUT_SECONDS = 150;

  /** Asks {@code nodes} in parallel. */
  public static ClusterStatus fetch(
      ClusterDirectory directory, ApiClient client, List<NodeId> nodes) {
    return new ClusterStatus(fetchReports(directory, client, nodes, TIMEOUT));
  }

  /**
   * Asks every node, and those that do not answer twice more with a longer timeout. The first TLS
   * handshakes of a new process can take seconds on a busy machine.
   */
  public static ClusterStatus fetchWithRetries(ClusterDirectory directory, ApiClient client) {
    return fetchWithRetries(directory, client, directory.getTopology().getNodes());
  }

  static ClusterStatus fetchWithRetries(
      ClusterDirectory directory, ApiClient client, List<NodeId> nodes) {
    Map<NodeId, JsonNode> reports = fetchReports(directory, client, nodes, TIMEOUT);
    for (int i = 0; i < 2; i++) {
      List<NodeId> silentNodes =
          reports.entrySet().stream()
              .filter(entry -> entry.getValue().isMissingNode())
              .map(Map.Entry::getKey)
              .toList();
      reports.putAll(fetchReports(directory, client, silentNodes, RETRY_TIMEOUT));
    }
    return new ClusterStatus(reports);
  }

  private static Map<NodeId, JsonNode> fetchReports(
      ClusterDirectory directory, ApiClient client, List<NodeId> nodes, Duration timeout) {
    Map<NodeId, CompletableFuture<JsonNode>> requests = new TreeMap<>();
    nodes.forEach(node -> requests.put(node, fetchReport(directory, client, node, timeout)));
    Map<NodeId, JsonNode> reports = new TreeMap<>();
    requests.forEach((node, request) -> reports.put(node, request.join()));
    return reports;
  }

  public JsonNode getReport(NodeId node) {
    return reports.getOrDefault(node, MissingNode.getInstance());
  }

  public boolean isReady(NodeId node) {
    return getReport(node).path("ready").asBoolean();
  }

  /** Returns whether the node's round trip to the dispatch replicas has been long for a second. */
  public boolean isSlow(NodeId node) {
    return getReport(node).path("slow").asBoolean();
  }

  /**
   * Returns whether {@code node} reaches no majority of the dispatch replicas, although one leads.
   */
  public boolean isIsolated(NodeId node) {
    return getReport(node).has("slow")
        && !getReport(node).has("round_trip_ms")
        && findLeader(
                reports.keySet().stream()
                    .filter(other -> other.role() == NodeRole.DISPATCH)
                    .toList())
            .isPresent();
  }

  /** Returns the nodes that cannot reach {@code replica}, although it is running. */
  public List<NodeId> listCutOffNodes(NodeId replica) {
    return reports.keySet().stream()
        .filter(
            node ->
                !getReport(replica).isMissingNode()
                    && getReport(node)
                        .path("unreachable_replicas")
                        .valueStream()
                        .anyMatch(name -> name.asText().equals(replica.toString())))
        .toList();
  }

  /** Returns the replica that leads in the highest term that any of {@code replicas} reports. */
  public Optional<NodeId> findLeader(List<NodeId> replicas) {
    long highestTerm = replicas.stream().mapToLong(this::getTerm).max().orElse(0);
    return replicas.stream()
        .filter(
            node ->
                getTerm(node) == highestTerm
                    && getReport(node).path("role").asText().equals("leader"))
        .findFirst();
  }

  /**
   * Returns the voters of the journal of {@code replica}, as its leader or else its most advanced
   * replica reports them. Without such a report, they are the listed replicas.
   */
  public List<NodeId> listVoters(NodeId replica) {
    List<NodeId> group = listGroup(replica);
    return findLeader(group)
        .or(
            () ->
                group.stream()
                    .filter(node -> getReport(node).has("voters"))
                    .max(
                        Comparator.comparingLong(
                            node -> getReport(node).path("commit_index").asLong())))
        .map(node -> getReport(node).path("voters"))
        .filter(JsonNode::isArray)
        .map(names -> names.valueStream().map(name -> NodeId.parse(name.asText())).toList())
        .orElse(group);
  }

  /**
   * Returns the running nodes whose {@code cluster.toml} has other replicas than {@code topology}.
   */
  public List<NodeId> listNodesWithOtherHosts(Topology topology) {
    String digest = topology.computeReplicaDigest();
    return reports.keySet().stream()
        .filter(node -> !getReport(node).path("replica_hosts_digest").asText(digest).equals(digest))
        .toList();
  }

  public long getTerm(NodeId node) {
    return getReport(node).path("term").asLong();
  }

  /**
   * Explains why stopping {@code node} now would interrupt service, or returns empty if it is safe.
   */
  public Optional<String> findStopRisk(NodeId node) {
    return findGroupRisk(listGroup(node), List.of(node));
  }

  /**
   * Returns whether {@code node} is recovering, and too few of its peers are running for that to
   * end. A peer on an empty disk does not count.
   */
  public boolean lacksRecoveryQuorum(NodeId node) {
    List<NodeId> group = listVoters(node);
    return getReport(node).path("role").asText().equals("recovering")
        && group.stream()
                .filter(peer -> !peer.equals(node) && !getReport(peer).isMissingNode())
                .filter(peer -> !getReport(peer).path("empty_disk").asBoolean())
                .count()
            < Math.ceilDiv(group.size(), 2);
  }

  private List<NodeId> listGroup(NodeId node) {
    return reports.keySet().stream()
        .filter(other -> other.role() == node.role() && other.shard() == node.shard())
        .toList();
  }

  /**
   * Explains why the cluster would not work without {@code lostNodes}, or returns empty if it
   * would.
   */
  public Optional<String> findLossRisk(List<NodeId> lostNodes) {
    for (List<NodeId> group : groupPeers(reports.keySet())) {
      Optional<String> risk = findGroupRisk(group, lostNodes);
      if (risk.isPresent()) {
        NodeId node = group.getFirst();
        return Optional.of(
            node.role().getLabel()
                + (node.role() == NodeRole.METERING ? " shard " + node.shard() : "")
                + ": "
                + risk.get());
      }
    }
    return Optional.empty();
  }

  /** Groups {@code nodes} by role and shard. */
  static Collection<List<NodeId>> groupPeers(Collection<NodeId> nodes) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> new NodeId(node.role(), node.shard(), 0),
                TreeMap::new,
                Collectors.toList()))
        .values();
  }

  private Optional<String> findGroupRisk(List<NodeId> listedNodes, List<NodeId> lostNodes) {
    NodeRole role = listedNodes.getFirst().role();
    List<NodeId> group = role.isReplica() ? listVoters(listedNodes.getFirst()) : listedNodes;
    List<NodeId> lostMembers = group.stream().filter(lostNodes::contains).toList();
    List<JsonNode> lostReports = lostMembers.stream().map(this::getReport).toList();
    // A slow peer cannot take over the work of a node that is not slow.
    boolean acceptsSlowPeers = lostMembers.stream().allMatch(this::isSlow);
    List<NodeId> peers =
        group.stream()
            .filter(
                other ->
                    !lostNodes.contains(other)
                        && isReady(other)
                        && (acceptsSlowPeers || !isSlow(other)))
            .toList();
    List<JsonNode> readyPeers = peers.stream().map(this::getReport).toList();
    int requiredCount =
        switch (role) {
          case API, GATEWAY -> 1;
          case DISPATCH, METERING, SETTLER -> group.size() / 2 + 1;
        };
    if (readyPeers.size() < requiredCount) {
      return Optional.of(
          readyPeers.size()
              + " of the "
              + requiredCount
              + " required peers are ready"
              + (group.stream().anyMatch(this::isSlow) ? " and not slow" : ""));
    }
    long spaceCount = readyPeers.stream().filter(ClusterStatus::takesNewWork).count();
    if (spaceCount < requiredCount
        && spaceCount + lostReports.stream().filter(ClusterStatus::takesNewWork).count()
            >= requiredCount) {
      return Optional.of("too few of its peers have disk space for new work");
    }
    return switch (role) {
      case API -> findOperatorRisk(lostReports, readyPeers);
      case GATEWAY -> findCapacityRisk(lostReports, readyPeers);
      case DISPATCH, METERING -> findLeadershipRisk(lostMembers, lostNodes, peers, requiredCount);
      case SETTLER -> findPublicationRisk(group, peers, requiredCount);
    };
  }

  private static boolean takesNewWork(JsonNode report) {
    return report.path("ready").asBoolean() && !report.path("disk_low").asBoolean();
  }

  /** Requires a peer that reaches a majority, of which none is more than one seal behind. */
  private Optional<String> findPublicationRisk(
      List<NodeId> group, List<NodeId> peers, int majorityCount) {
    long lastSeal = group.stream().mapToLong(this::getCompleteSeal).max().orElse(0);
    List<NodeId> currentPeers =
        peers.stream().filter(peer -> getCompleteSeal(peer) >= lastSeal - 1).toList();
    for (NodeId peer : currentPeers) {
      long unreachableCount =
          getReport(peer)
              .path("unreachable_settlers")
              .valueStream()
              .filter(name -> currentPeers.contains(NodeId.parse(name.asText())))
              .count();
      if (currentPeers.size() - unreachableCount >= majorityCount) {
        return Optional.empty();
      }
    }
    return Optional.of("its peers are behind seal " + lastSeal + ", or cut off from each other");
  }

  private long getCompleteSeal(NodeId settler) {
    return getReport(settler).path("complete_seal").asLong();
  }

  /**
   * Requires a peer that a majority reaches, and every remaining client that reaches a lost one.
   */
  private Optional<String> findLeadershipRisk(
      List<NodeId> lostReplicas, List<NodeId> lostNodes, List<NodeId> peers, int majorityCount) {
    List<NodeId> ignoredClients = new ArrayList<>(reports.keySet());
    lostReplicas.forEach(replica -> ignoredClients.retainAll(listCutOffNodes(replica)));
    ignoredClients.addAll(lostNodes);
    for (NodeId peer : peers) {
      List<NodeId> cutOffNodes = listCutOffNodes(peer);
      if (peers.size() - peers.stream().filter(cutOffNodes::contains).count() >= majorityCount
          && cutOffNodes.stream()
              .filter(other -> other.role() == NodeRole.API || other.role() == NodeRole.GATEWAY)
              .allMatch(ignoredClients::contains)) {
        return Optional.empty();
      }
    }
    return Optional.of("each of its peers is cut off from a majority, an api node or a gateway");
  }

  private static Optional<String> findOperatorRisk(
      List<JsonNode> lostReports, List<JsonNode> readyPeers) {
    if (readyPeers.stream()
        .allMatch(peer -> peer.path("uptime_s").asLong() >= RECONNECTION_TIMEOUT_SECONDS)) {
      return Optional.empty();
    }
    List<JsonNode> peerOperators =
        readyPeers.stream().flatMap(peer -> peer.path("operators").valueStream()).toList();
    return lostReports.stream()
        .flatMap(report -> report.path("operators").valueStream())
        .filter(operator -> !peerOperators.contains(operator))
        .findFirst()
        .map(operator -> operator.asText() + " has not yet connected to another api node");
  }

  private static Optional<String> findCapacityRisk(
      List<JsonNode> lostReports, List<JsonNode> readyPeers) {
    for (JsonNode report : lostReports) {
      for (JsonNode peer : readyPeers) {
        if (peer.path("uptime_s").asLong()
                < Math.min(RETURN_TIMEOUT_SECONDS, report.path("uptime_s").asLong())
            && peer.path("connections").asLong() < report.path("connections").asLong() / 2) {
          return Optional.of("batteries are still returning to a restarted gateway");
        }
      }
    }
    long connectionCount =
        lostReports.stream().mapToLong(report -> report.path("connections").asLong()).sum();
    long spareCount =
        readyPeers.stream()
            .mapToLong(
                peer -> peer.path("max_connections").asLong() - peer.path("connections").asLong())
            .sum();
    return spareCount >= connectionCount
        ? Optional.empty()
        : Optional.of(
            "its peers can accept only "
                + spareCount
                + " of its "
                + connectionCount
                + " connections");
  }

  private static CompletableFuture<JsonNode> fetchReport(
      ClusterDirectory directory, ApiClient client, NodeId node, Duration timeout) {
    return client
        .sendAsync(
            directory.getAdminEndpoint(node).resolve("/status"), "GET", "", new byte[0], timeout)
        .thenApply(
            response -> {
              try {
                return response.requireSuccess().parseJson();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .exceptionally(_ -> MissingNode.getInstance());
  }
}
