package com.rubicell.node.cluster;

import com.rubicell.attestation.TrustFile;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.ConfigurationException;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;

/**
 * Adds one settler at a time, so that the majorities of nodes that have and have not restarted yet
 * intersect. See journal/membership.md.
 */
public final class SettlerAddition {
  /** The roles that count a majority of the settlers. */
  private static final Set<NodeRole> COUNTING_ROLES =
      Set.of(NodeRole.API, NodeRole.DISPATCH, NodeRole.SETTLER);

  private SettlerAddition() {}

  /**
   * Checks an edit of {@code [hosts]} against the running cluster. Returns the first seal for the
   * key of the settler that it adds, or 0 if it adds none.
   */
  public static long prepareUpdate(ClusterDirectory directory) throws IOException {
    ClusterConfiguration previous =
        directory.findAppliedConfiguration().orElse(directory.configuration());
    if (directory.configuration().getSettings().settlerCount()
        == previous.getSettings().settlerCount()) {
      return 0;
    }
    // With the auditors' trust file, a restore lists a settler that its cluster directory predates.
    NodeId addedSettler = directory.configuration().getSettings().getSettlers().getLast();
    if (readTrustFile(directory).keys().stream()
        .anyMatch(key -> key.signer().equals(addedSettler))) {
      return 0;
    }
    var applied = new ClusterDirectory(directory.root(), previous);
    if (readTrustFile(directory).getThreshold(Long.MAX_VALUE) < computeMajority(applied)) {
      throw new ConfigurationException(
          "the last settler is not yet in service; run 'rubicell cluster add-settler' before you add another");
    }
    return fetchNextSeal(applied);
  }

  /** Raises the trust file's threshold to a majority of the settlers, and returns that file. */
  public static TrustFile completeAddition(ClusterDirectory directory) throws IOException {
    long firstSeal = fetchNextSeal(directory);
    TrustFile trustFile = readTrustFile(directory);
    if (trustFile.getThreshold(Long.MAX_VALUE) < computeMajority(directory)) {
      trustFile = trustFile.raiseThreshold(firstSeal, computeMajority(directory));
      directory.writeTrustFile(trustFile);
    }
    for (NodeId settler : directory.configuration().getSettings().getSettlers()) {
      PrivateFiles.write(
          directory.getNodeDirectory(settler).resolve(TrustFile.FILE_NAME), trustFile.format());
    }
    return trustFile;
  }

  /**
   * Returns a seal from which every result is signed by a majority of the listed settlers. Throws
   * unless all nodes count those settlers, and each of them has all that is published.
   */
  private static long fetchNextSeal(ClusterDirectory directory) throws IOException {
    int settlerCount = directory.configuration().getSettings().settlerCount();
    List<NodeId> nodes =
        directory.getTopology().getNodes().stream()
            .filter(node -> COUNTING_ROLES.contains(node.role()))
            .toList();
    try (ApiClient client = directory.createApiClient(AccessRole.VIEWER)) {
      ClusterStatus status = ClusterStatus.fetchWithRetries(directory, client, nodes);
      List<NodeId> unreadyNodes = nodes.stream().filter(node -> !status.isReady(node)).toList();
      if (!unreadyNodes.isEmpty()) {
        throw new IOException("a settler cannot be added until " + unreadyNodes + " are ready");
      }
      List<NodeId> outdatedNodes =
          nodes.stream()
              .filter(node -> status.getReport(node).path("settler_count").asInt() != settlerCount)
              .toList();
      if (!outdatedNodes.isEmpty()) {
        throw new IOException(
            outdatedNodes
                + " must first restart, one at a time, with the cluster.toml that lists "
                + settlerCount
                + " settlers");
      }
      return client.getJson("/v1/regions").required("last_seal").asLong() + 1;
    }
  }

  private static int computeMajority(ClusterDirectory directory) {
    return directory.configuration().getSettings().settlerCount() / 2 + 1;
  }

  private static TrustFile readTrustFile(ClusterDirectory directory) throws IOException {
    return TrustFile.parse(Files.readString(directory.getTrustFile()));
  }
}
