package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.Topology;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Asks the leaders of a running cluster to add or remove voters, and follows their failovers. */
public final class VoterChanger {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** The requests that follow one look at the cluster's status. */
  private static final int POLL_COUNT = 10;

  private final ClusterDirectory directory;
  private final Topology topology;
  private final ApiClient client;
  private final Duration timeout;
  private final Consumer<String> output;

  /** {@code timeout} applies to each node. */
  public VoterChanger(
      ClusterDirectory directory, ApiClient client, Duration timeout, Consumer<String> output) {
    this.directory = directory;
    this.topology = directory.getTopology();
    this.client = client;
    this.timeout = timeout;
    this.output = output;
  }

  /** Changes one node after the other. A repeated call skips those that are done. */
  public void changeVoters(List<NodeId> nodes, boolean isVoter, String reason)
      throws IOException, InterruptedException {
    for (NodeId node : nodes) {
      if (isVoter ? !topology.contains(node) : listPeers(node).isEmpty()) {
        throw new IllegalArgumentException(
            "[hosts] does not list " + (isVoter ? node : "the journal of " + node));
      }
    }
    if (!isVoter) {
      requireRemainingVoters(nodes);
    }
    for (NodeId node : nodes) {
      String query =
          "/voter?replica="
              + node
              + "&votes="
              + isVoter
              + "&reason="
              + URLEncoder.encode(reason, StandardCharsets.UTF_8);
      changeVoter(node, isVoter, query);
    }
  }

  /** A removal that cannot complete must not begin, since each step lowers the fault tolerance. */
  private void requireRemainingVoters(List<NodeId> removedNodes) {
    ClusterStatus status =
        ClusterStatus.fetchWithRetries(
            directory,
            client,
            removedNodes.stream().flatMap(node -> listPeers(node).stream()).distinct().toList());
    for (NodeId node : removedNodes) {
      List<NodeId> remainingVoters =
          status.listVoters(node).stream().filter(voter -> !removedNodes.contains(voter)).toList();
      if (remainingVoters.size() < ClusterSettings.MIN_VOTER_COUNT) {
        throw new IllegalArgumentException(
            "nothing was changed: a journal needs "
                + ClusterSettings.MIN_VOTER_COUNT
                + " voters, but only "
                + remainingVoters
                + " would remain");
      }
    }
  }

  private void changeVoter(NodeId node, boolean isVoter, String query)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String printedCause = "";
    while (true) {
      ClusterStatus status =
          ClusterStatus.fetch(directory, client, isVoter ? topology.getNodes() : listPeers(node));
      Optional<NodeId> leader = status.findLeader(listPeers(node));
      Optional<String> cause =
          isVoter && !status.listVoters(node).contains(node)
              ? findObstacle(status, node)
              : Optional.empty();
      if (leader.isEmpty()) {
        cause = Optional.of("its journal has no leader");
      } else if (cause.isEmpty()) {
        cause = pollLeader(leader.get(), node, query);
      }
      if (cause.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the change of "
                + node
                + " did not complete in "
                + timeout.toSeconds()
                + " s: "
                + cause.get()
                + "; the command can be repeated");
      }
      if (!cause.get().equals(printedCause)) {
        printedCause = cause.get();
        output.accept("Waiting to change " + node + ": " + printedCause);
      }
      Thread.sleep(STATUS_INTERVAL);
    }
  }

  /** A voter may lead at any time, so its clients must already know and reach it. */
  private Optional<String> findObstacle(ClusterStatus status, NodeId node) {
    List<NodeId> outdatedNodes = status.listNodesWithOtherHosts(topology);
    if (!outdatedNodes.isEmpty()) {
      return Optional.of(
          outdatedNodes
              + " have other replicas in [hosts]; run 'rubicell cluster update' and copy cluster.toml to their hosts");
    }
    if (!status.isReady(node)) {
      return Optional.of("it is not ready");
    }
    List<NodeId> cutOffNodes =
        status.listCutOffNodes(node).stream()
            .filter(other -> other.role() != NodeRole.SETTLER && !status.isIsolated(other))
            .toList();
    return cutOffNodes.isEmpty()
        ? Optional.empty()
        : Optional.of("it is cut off from " + cutOffNodes);
  }

  /** Returns why the change is still pending, or empty once it is complete. */
  private Optional<String> pollLeader(NodeId leader, NodeId node, String query)
      throws IOException, InterruptedException {
    String cause = "";
    for (int i = 0; i < POLL_COUNT; i++) {
      JsonNode answer;
      try {
        answer =
            client
                .sendAsync(
                    directory.getAdminEndpoint(leader).resolve(query),
                    "PUT",
                    "",
                    new byte[0],
                    REQUEST_TIMEOUT)
                .join()
                .requireSuccess()
                .parseJson();
      } catch (CompletionException _) {
        return Optional.of("the leader " + leader + " does not answer");
      }
      if (answer.has("refusal")) {
        throw new IOException(node + " was not changed: " + answer.path("refusal").asText());
      }
      if (!answer.has("pending")) {
        output.accept(
            "The voters are "
                + String.join(
                    ", ", answer.path("voters").valueStream().map(JsonNode::asText).toList()));
        return Optional.empty();
      }
      cause = answer.path("pending").asText();
      Thread.sleep(POLL_INTERVAL);
    }
    return Optional.of(cause);
  }

  private List<NodeId> listPeers(NodeId node) {
    return topology.getReplicas(JournalIds.forReplica(node));
  }
}
