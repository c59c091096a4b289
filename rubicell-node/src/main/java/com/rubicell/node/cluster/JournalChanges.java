package com.rubicell.node.cluster;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.ConfigurationException;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * What an edit of {@code [hosts]} does to the journals that it removes, or of which it moves a
 * majority.
 *
 * @param unusedReplicas those of moved shards that are not in service, which can be formatted again
 */
public record JournalChanges(List<NodeId> unusedReplicas, List<String> warnings) {
  /** Asks the running cluster. */
  @FunctionalInterface
  public interface ShardCounter {
    /** Returns the number of shards in service, or empty if the cluster does not answer. */
    OptionalInt fetchShardCount() throws IOException, InterruptedException;
  }

  /** Throws {@link ConfigurationException} if the edit removes a shard that may be in service. */
  public static JournalChanges computeChanges(ClusterDirectory directory, ShardCounter counter)
      throws IOException, InterruptedException {
    Topology current = directory.getTopology();
    Topology previous =
        directory.findAppliedConfiguration().map(ClusterConfiguration::getTopology).orElse(current);
    var unusedReplicas = new ArrayList<NodeId>();
    var warnings = new ArrayList<String>();
    for (List<NodeId> previousGroup : ClusterStatus.groupPeers(previous.getNodes())) {
      List<NodeId> keptNodes = previousGroup.stream().filter(current::contains).toList();
      List<NodeId> group = keptNodes.isEmpty() ? previousGroup : keptNodes;
      NodeId first = group.getFirst();
      List<NodeId> movedNodes =
          group.stream().filter(node -> !hasSameHost(previous, current, node)).toList();
      if (!first.role().isReplica() || movedNodes.size() <= group.size() / 2) {
        continue;
      }
      int initialCount = directory.configuration().getSettings().meteringShardCount();
      OptionalInt shardCount =
          first.role() == NodeRole.METERING && first.shard() >= initialCount
              ? counter.fetchShardCount()
              : OptionalInt.of(initialCount);
      if (first.shard() >= shardCount.orElse(Integer.MAX_VALUE)) {
        unusedReplicas.addAll(movedNodes);
      } else if (current.contains(first)
          && ClusterInitializer.returnsMajority(directory, movedNodes)) {
        warnings.add(
            movedNodes
                + " return to their former directories. If they have run on other hosts since, run 'rubicell restore'");
      } else if (current.contains(first)) {
        warnings.add(
            movedNodes
                + " get empty disks, so their journal has no majority and cannot start. Run"
                + " 'rubicell restore', or 'rubicell cluster init' in a new directory if the"
                + " cluster has never run");
      } else {
        throw new ConfigurationException(
            "[hosts] must keep the replicas of "
                + (first.role() == NodeRole.DISPATCH
                    ? "the dispatch journal"
                    : "shard " + first.shard())
                + (shardCount.isPresent()
                    ? ", which is in service"
                    : ", because no api node confirms that it is not in service"));
      }
    }
    return new JournalChanges(unusedReplicas, warnings);
  }

  /**
   * Throws {@link ConfigurationException} if the edit deletes a replica that its running peers
   * count as a voter. A stopped cluster cannot tell, and may be about to be restored with fewer
   * replicas.
   */
  public static void requireVotersKept(ClusterDirectory directory) throws IOException {
    Topology current = directory.getTopology();
    List<NodeId> deletedReplicas =
        directory.findAppliedConfiguration().stream()
            .flatMap(previous -> previous.getTopology().getNodes().stream())
            .filter(node -> node.role().isReplica() && !current.contains(node))
            .toList();
    List<NodeId> peers =
        deletedReplicas.stream()
            .flatMap(node -> current.getPeers(node).stream())
            .distinct()
            .toList();
    if (peers.isEmpty()) {
      return;
    }
    try (ApiClient client = directory.createApiClient(AccessRole.VIEWER)) {
      ClusterStatus status = ClusterStatus.fetchWithRetries(directory, client, peers);
      List<NodeId> voters =
          deletedReplicas.stream().filter(node -> status.listVoters(node).contains(node)).toList();
      if (!voters.isEmpty()) {
        throw new ConfigurationException(
            "[hosts] must keep the voters "
                + voters
                + "; run 'rubicell cluster remove-voter' for them first");
      }
    }
  }

  static boolean hasSameHost(Topology previous, Topology current, NodeId node) {
    return previous.contains(node)
        && current.contains(node)
        && previous.getHost(node).equals(current.getHost(node));
  }
}
