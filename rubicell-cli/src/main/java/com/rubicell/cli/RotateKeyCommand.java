package com.rubicell.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterLock;
import com.rubicell.node.cluster.NodeSigningKeys;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AccessRole;
import com.rubicell.security.PrivateFiles;
import com.rubicell.settler.signing.KeyDirectory;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code statement rotate-key} command. */
@Command(
    name = "rotate-key",
    description = "Give a settler or an api node a new signing key. Earlier signatures stay valid.")
final class RotateKeyCommand implements Callable<Integer> {
  /** One seal may be in progress, and the files need time to reach the hosts. */
  private static final int MIN_SEAL_DISTANCE = 3;

  /** The time in which settlers reload the files, which matters with very short periods. */
  private static final int RELOAD_SECONDS = 2;

  /** The old key stays trusted until the first seal, so a larger number is taken for a mistake. */
  private static final Duration MAX_DELAY = Duration.ofDays(31);

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "NODE", description = "For example settler-0 or api-0.")
  private String nodeName = "";

  @Option(
      names = "--first-seal",
      paramLabel = "NUMBER",
      description =
          "The first seal that the new key signs (default: the third after the last journaled).")
  private @Nullable Long requestedFirstSeal;

  @Option(
      names = "--activate",
      description = "Let an api node sign with its new key, once the auditors trust that.")
  private boolean activatesKey;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = connection.openClusterDirectory();
    NodeId node = NodeId.parse(nodeName);
    boolean isSettler = node.role() == NodeRole.SETTLER;
    if (!(isSettler || node.role() == NodeRole.API) || !cluster.getTopology().contains(node)) {
      throw new IllegalArgumentException(node + " is not a settler or an api node of this cluster");
    }
    if (isSettler ? activatesKey : requestedFirstSeal != null) {
      throw new IllegalArgumentException(
          (isSettler ? "--activate" : "--first-seal") + " does not apply to " + node);
    }
    try (var _ = ClusterLock.acquireLock(cluster.root())) {
      if (isSettler) {
        rotateSettlerKey(cluster, node);
      } else {
        rotateReceiptKey(cluster, node);
      }
    }
    return 0;
  }

  private void rotateReceiptKey(ClusterDirectory cluster, NodeId node) throws IOException {
    var keys = new NodeSigningKeys(cluster);
    if (activatesKey) {
      keys.requireNextReceiptKey(node);
      retireReceiptKey(cluster, node);
      keys.activateReceiptKey(node);
    } else {
      keys.addReceiptKey(node);
    }
    spec.commandLine()
        .getOut()
        .println(
            activatesKey
                ? "Copy the " + SigningKey.FILE_NAME + " of " + node + " to its host."
                : "Give auditors "
                    + cluster.getTrustFile()
                    + ", and then repeat this with --activate.");
  }

  /** Journals the end of the present key, so that a restore detects an older cluster directory. */
  private void retireReceiptKey(ClusterDirectory cluster, NodeId node) throws IOException {
    Optional<String> key = NodeSigningKeys.findReceiptKey(cluster, node);
    if (key.isPresent()) {
      try (ApiClient apiClient = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        retireKey(apiClient, key.get(), /* firstSeal= */ 1);
      }
    }
  }

  private static void retireKey(ApiClient apiClient, String publicKey, long firstSeal)
      throws IOException {
    apiClient.postJson(
        "/v1/revocations",
        JsonNodeFactory.instance
            .objectNode()
            .put("signing_key", publicKey)
            .put("first_seal", firstSeal));
  }

  private void rotateSettlerKey(ClusterDirectory cluster, NodeId settler) throws IOException {
    long firstSeal;
    TrustFile trustFile;
    try {
      TrustFile previous = TrustInputs.readTrustFile(cluster.getTrustFile());
      List<TrustedKey> oldKeys =
          previous.keys().stream().filter(key -> key.signer().equals(settler)).toList();
      Optional<Long> journaledSeal = findJournaledFirstSeal(previous, settler);
      firstSeal =
          journaledSeal.isPresent()
              ? journaledSeal.get()
              : chooseFirstSeal(cluster.configuration().getSettings());
      trustFile =
          new KeyDirectory(settler, cluster.getNodeDirectory(settler)).addKey(previous, firstSeal);
      // A trust file must not end a key with which its settler may still sign.
      retireKeys(oldKeys, firstSeal);
    } catch (AttestationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    cluster.writeTrustFile(trustFile);
    for (NodeId node : cluster.getTopology().getNodes(NodeRole.SETTLER)) {
      PrivateFiles.write(
          cluster.getNodeDirectory(node).resolve(TrustFile.FILE_NAME), trustFile.format());
    }
    spec.commandLine()
        .getOut()
        .printf(
            "%s signs with its new key from seal %s. Before then, copy that key and the trust file to"
                + " separate settler hosts, and give auditors %s.%n",
            settler, firstSeal, cluster.getTrustFile());
  }

  /**
   * Returns an upper bound of the further seals that the leader journals at once after an outage.
   * Lists the whole history only if no recent period has a statement.
   */
  private static long countOverdueSeals(StatementClient client, ClusterSettings settings)
      throws IOException {
    long currentPeriod = Instant.now().getEpochSecond() / settings.periodSeconds();
    List<StatementSummary> recent =
        client.listStatements(currentPeriod - MIN_SEAL_DISTANCE, Long.MAX_VALUE);
    long lastPeriod =
        (recent.isEmpty() ? client.listStatements() : recent)
            .stream()
                .mapToLong(StatementSummary::period)
                .max()
                .orElse(settings.settlementStartSecond() / settings.periodSeconds());
    return Math.max(0, currentPeriod - lastPeriod) / SealCoordinator.MAX_PERIODS_PER_SEAL;
  }

  /**
   * Returns the seal at which the journal ends one of the settler's keys early, as it does after a
   * rotation that failed before it wrote the trust file. Throws if {@code trustFile} may lack a key
   * that has signed, since the auditors' statements would not verify with it.
   */
  private Optional<Long> findJournaledFirstSeal(TrustFile trustFile, NodeId settler)
      throws IOException {
    try (ApiClient apiClient = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      RevocationList revocations = CertificateInventory.fetchRevocations(apiClient);
      Optional<Long> firstSeal = Optional.empty();
      for (TrustedKey key : trustFile.keys()) {
        long endSeal = revocations.getRetirementSeal(formatPublicKey(key));
        if (key.signer().role() != NodeRole.SETTLER
            || key.lastSeal() < endSeal
            || endSeal == Long.MAX_VALUE) {
          continue;
        }
        if (hasSignedSince(new StatementClient(apiClient), key.signer(), endSeal)) {
          throw new IllegalArgumentException(
              "the trust file lacks the key with which "
                  + key.signer()
                  + " has signed since seal "
                  + endSeal
                  + "; use a cluster directory from after that rotate-key");
        }
        if (key.signer().equals(settler)) {
          firstSeal = Optional.of(Math.min(endSeal, firstSeal.orElse(endSeal)));
        }
      }
      return firstSeal;
    }
  }

  private static boolean hasSignedSince(StatementClient client, NodeId settler, long firstSeal)
      throws IOException {
    return client.listStatements().stream()
        .anyMatch(
            statement ->
                statement.seal() >= firstSeal && statement.signers().contains(settler.toString()));
  }

  /** Journals the end of each key, the oldest first, since that one may be signing. */
  private void retireKeys(List<TrustedKey> keys, long firstSeal) throws IOException {
    try (ApiClient apiClient = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      for (TrustedKey key : keys) {
        retireKey(apiClient, formatPublicKey(key), Math.min(key.lastSeal(), firstSeal - 1) + 1);
      }
    } catch (IOException e) {
      throw new IOException(
          "the trust file is unchanged, but the old key may end before seal "
              + firstSeal
              + "; repeat the command: "
              + e.getMessage(),
          e);
    }
  }

  private static String formatPublicKey(TrustedKey key) {
    return HexFormat.of().formatHex(key.key().toBytes());
  }

  private long chooseFirstSeal(ClusterSettings settings) throws IOException {
    int periodSeconds = settings.periodSeconds();
    try (ApiClient apiClient = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      long overdueCount = countOverdueSeals(new StatementClient(apiClient), settings);
      long lastSeal = apiClient.getJson("/v1/regions").required("last_seal").asLong();
      long minimum = lastSeal + overdueCount + MIN_SEAL_DISTANCE + RELOAD_SECONDS / periodSeconds;
      long maximum = lastSeal + MAX_DELAY.toSeconds() / periodSeconds;
      if (requestedFirstSeal != null && requestedFirstSeal > maximum) {
        throw new IllegalArgumentException(
            "--first-seal is a seal number, not a period index. The last seal is "
                + lastSeal
                + ", so it must be at most "
                + maximum
                + " ("
                + MAX_DELAY.toDays()
                + " days ahead), but was "
                + requestedFirstSeal);
      }
      if (requestedFirstSeal != null && requestedFirstSeal < minimum) {
        throw new IllegalArgumentException(
            "--first-seal must be at least "
                + minimum
                + " so that no existing signature becomes invalid, but was "
                + requestedFirstSeal);
      }
      return requestedFirstSeal == null ? minimum : requestedFirstSeal;
    }
  }
}
