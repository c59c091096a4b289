package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.attestation.Receipt;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeRole;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.BundleReplay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  @Test
  void rebuildsALostClusterAndNamesTheLostInstruction(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var fixture = new SettlingCluster(directory)) {
      LocalCluster cluster = fixture.cluster;
      fixture.startFleet();
      StatementSummary oldStatement = fixture.dispatchAndWaitForDelivery();
      Path oldBundle =
          fixture.exportBundles(
              "--period", oldStatement.period(), "--revision", oldStatement.revision());
      fixture.waitForStatus(
          cluster.getSettings().getSettlers().getFirst(),
          "archived_seal",
          seal -> seal.asLong() >= oldStatement.seal());
      assertFailure("is running", TestCluster.runCommand(cluster, "restore"));

      cluster.getSettings().getSettlers().forEach(cluster::killNode);
      Receipt lostReceipt = fixture.dispatchInstruction();
      cluster.getNodes().stream()
          .filter(node -> node.role() != NodeRole.SETTLER)
          .forEach(cluster::killNode);
      assertDamagedArchiveIsRefused(cluster, oldStatement);
      JsonNode report =
          new ObjectMapper()
              .readTree(
                  TestCluster.runCommand(
                          cluster, "restore", "--json", "--receipts", fixture.receiptsFile)
                      .requireSuccess());

      assertEquals(2, report.path("epoch").asInt());
      assertEquals(
          List.of(lostReceipt.instructionId()),
          report.path("lost_instruction_ids").valueStream().map(JsonNode::asText).toList());

      cluster.reloadConfiguration();
      cluster.start();
      cluster.waitUntilReady(Duration.ofMinutes(2));
      fixture.dispatchAndWaitForDelivery();
      Path bundles = fixture.exportBundles("--all");
      fixture
          .verifyBundles(bundles, oldBundle, "--checkpoint", oldBundle.resolve("checkpoint.txt"))
          .requireSuccess();
      Path restoredStatement =
          bundles.resolve(oldStatement.formatBundleName()).resolve("statement.json");
      assertEquals(-1, Files.mismatch(oldBundle.resolve("statement.json"), restoredStatement));
      List<Long> restoredSeals =
          LongStream.rangeClosed(1, report.path("last_seal").asLong()).boxed().toList();
      assertTrue(listSealsWithJournaledDigests(bundles).containsAll(restoredSeals));
    }
  }

  private static void assertDamagedArchiveIsRefused(
      LocalCluster cluster, StatementSummary statement) throws Exception {
    Path root = cluster.getDirectory().root();
    Path file =
        root.resolve("archive")
            .resolve(SealFiles.getPayloadsPath(statement.seal(), 1, statement.period()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] ^= 1;
    Files.write(file, bytes);
    assertFailure(
        "journal 1 of seal " + statement.seal(), TestCluster.runCommand(cluster, "restore"));
    assertEquals(1, ClusterDirectory.open(root).configuration().getSettings().epoch());
    bytes[0] ^= 1;
    Files.write(file, bytes);
  }

  private static List<Long> listSealsWithJournaledDigests(Path bundles) throws IOException {
    try (Stream<Path> directories = Files.list(bundles)) {
      return directories
          .flatMap(
              bundle -> new BundleReplay(bundle, 1).replayStatement().journaledDigests().stream())
          .map(StatementDigest::sealNumber)
          .toList();
    }
  }

  private static void assertFailure(String expectedMessage, CommandResult result) {
    assertEquals(1, result.exitStatus(), result.toString());
    assertTrue(result.standardError().contains(expectedMessage), result.toString());
  }
}
