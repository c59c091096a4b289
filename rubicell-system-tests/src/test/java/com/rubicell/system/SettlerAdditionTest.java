package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Add a settler" of docs/replicas.md on a running cluster. */
class SettlerAdditionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private LocalCluster cluster;

  @Test
  void raisesTheThresholdWithoutInvalidatingEarlierStatements() throws Exception {
    try (LocalCluster started =
        TestCluster.startCluster(
            directory,
            document -> {
              document.withObjectProperty("cluster").put("period_s", 2).put("close_grace_s", 1);
              document
                  .withArray("/hosts/127.0.0.1")
                  .removeIf(node -> node.asText().matches("dispatch-[34]"));
            })) {
      cluster = started;
      waitForSeal("settler-0", 2);
      ClusterConfiguration first = cluster.getDirectory().configuration();
      assertFailsWith("must be 3 or 4, but was 5", addToHosts(first, "settler-3", "settler-4"));
      addToHosts(first, "settler-3").requireSuccess();
      cluster.start();
      cluster.waitUntilReady(TIMEOUT);
      assertFailsWith("must first restart", runCommand(cluster, "cluster", "add-settler"));
      assertFailsWith("is not yet in service", addToHosts(first, "settler-3", "settler-4"));
      addToHosts(first, "settler-3").requireSuccess();

      for (int index = 0; index < 3; index++) {
        List<String> names = List.of("settler-" + index, "dispatch-" + index, "api-0");
        names.stream().limit(index == 0 ? 3 : 2).map(NodeId::parse).forEach(cluster::stopNode);
        cluster.start();
        cluster.waitUntilReady(TIMEOUT);
      }
      runCommand(cluster, "cluster", "add-settler").requireSuccess();

      Path trustFile = cluster.getDirectory().getTrustFile();
      TrustFile trust = TrustFile.parse(Files.readString(trustFile));
      long firstSeal = trust.thresholdsByFirstSeal().firstKey();
      assertEquals(
          List.of(2, 3), List.of(trust.getThreshold(firstSeal - 1), trust.getThreshold(firstSeal)));
      // The new settler is now one of the three that must sign.
      cluster.killNode(NodeId.parse("settler-0"));
      waitForSeal("settler-3", firstSeal + 3);
      Path bundles = directory.resolve("bundles");
      runCommand(cluster, "export", "--all", "--output", bundles).requireSuccess();
      CommandResult.runRubicell("verify", bundles, "--trust", trustFile).requireSuccess();
      Files.writeString(trustFile, trust.raiseThreshold(firstSeal + 3, 4).format());
      CommandResult result = CommandResult.runRubicell("verify", bundles, "--trust", trustFile);
      assertTrue(result.toString().contains("signatures of 4 distinct settlers"), result::toString);
    }
  }

  private void waitForSeal(String settler, long sealNumber) throws Exception {
    TestCluster.waitUntil(
        settler + " has completed seal " + sealNumber,
        () ->
            TestCluster.waitForReport(cluster, NodeId.parse(settler)).path("complete_seal").asLong()
                >= sealNumber);
  }

  private CommandResult addToHosts(ClusterConfiguration base, String... names) throws Exception {
    PrivateFiles.write(
        cluster.getDirectory().root().resolve(ClusterConfiguration.FILE_NAME),
        base.edit(document -> List.of(names).forEach(document.withArray("/hosts/127.0.0.1")::add))
            .format());
    cluster.reloadConfiguration();
    return runCommand(cluster, "cluster", "update");
  }

  private static void assertFailsWith(String expectedText, CommandResult result) {
    assertNotEquals(0, result.exitStatus(), result::toString);
    assertTrue(result.standardError().contains(expectedText), result::toString);
  }
}
