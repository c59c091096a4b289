package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories and bundles that each released format version wrote. Every later
 * release must pass this test with the same fixtures, unchanged or through a migration.
 */
class StoredFormatTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void verifiesTheStoredBundles(int version) throws Exception {
    extractFixture(version, "/", directory);
    String output =
        CommandResult.runRubicell(
                "verify",
                directory.resolve("bundles"),
                "--trust",
                directory.resolve("trusted-keys.pem"))
            .requireSuccess();
    List<String> expectedDigests = Files.readAllLines(directory.resolve("statement-digests.txt"));
    assertFalse(expectedDigests.isEmpty());
    expectedDigests.forEach(digest -> assertTrue(output.contains(digest), digest));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void startsReplicasOnTheStoredDataDirectories(int version) throws Exception {
    Path fixture = directory.resolve("fixture");
    extractFixture(version, "/", fixture);
    ClusterSettings settings =
        ClusterConfiguration.read(fixture.resolve("cluster.toml")).getSettings();
    try (LocalCluster cluster =
            LocalCluster.create(directory.resolve("cluster"), settings, 1, 1, false);
        ApiClient client = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      List<NodeId> replicas =
          Stream.concat(
                  settings.getDispatchReplicas().stream(), settings.getMeteringReplicas(0).stream())
              .toList();
      for (NodeId replica : replicas) {
        cluster.wipeDisk(replica);
        extractFixture(
            version, "/data/" + replica, cluster.getDirectory().getDataDirectory(replica));
        cluster.startNode(replica);
      }
      cluster.startNode(NodeId.parse("api-0"));
      cluster.waitUntilReady(Duration.ofMinutes(2));

      List<String> receipts = Files.readAllLines(fixture.resolve("receipts.jsonl"));
      assertFalse(receipts.isEmpty());
      for (String line : receipts) {
        JsonNode receipt = new ObjectMapper().readTree(line);
        assertEquals(
            receipt.required("entry_hash"),
            client
                .getJson("/v1/instructions/" + receipt.get("instruction_id").asText())
                .get("entry_hash"));
      }
    }
  }

  private static void extractFixture(int version, String sourceDirectory, Path outputDirectory)
      throws Exception {
    try (var archive =
            FileSystems.newFileSystem(
                Path.of(
                    StoredFormatTest.class.getResource("/format-" + version + ".zip").toURI()));
        Stream<Path> paths = Files.walk(archive.getPath(sourceDirectory))) {
      // A fixture has no private key, so its data opens under the authority of a new cluster.
      for (Path file :
          paths
              .filter(Files::isRegularFile)
              .filter(path -> !path.toString().contains("/cluster-authority-"))
              .toList()) {
        Path outputFile =
            outputDirectory.resolve(archive.getPath(sourceDirectory).relativize(file).toString());
        Files.createDirectories(outputFile.getParent());
        Files.copy(file, outputFile);
      }
    }
  }
}
