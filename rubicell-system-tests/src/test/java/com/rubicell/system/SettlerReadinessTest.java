package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.attestation.SigningKey;
import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.DirectoryArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SettlerReadinessTest {
  private static final NodeId PEER = NodeId.parse("settler-0");
  private static final NodeId SETTLER = NodeId.parse("settler-2");

  @TempDir private static Path directory;
  private static SettlingCluster fixture;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    mountArchive(Files.createDirectory(directory.resolve("archive")));
    fixture =
        new SettlingCluster(
            directory,
            document ->
                document
                    .withObjectProperty("archive")
                    .put("directory", directory.resolve("mount").toString()));
    cluster = fixture.cluster;
    fixture.waitForStatus(PEER, "archived_seal", seal -> seal.asLong() >= 2);
  }

  @AfterEach
  void endFaults() throws Exception {
    mountArchive(directory.resolve("archive"));
    cluster.healNode(SETTLER);
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISPATCH", "SETTLER"})
  void isNotReadyWhileCutOff(NodeRole peerRole) throws Exception {
    cluster.partitionNode(SETTLER, Set.of(peerRole));

    waitUntilPeerIsRequired();
  }

  @Test
  void isNotReadyWithoutItsSigningKey() throws Exception {
    Path keyFile = cluster.getDirectory().getNodeDirectory(SETTLER).resolve(SigningKey.FILE_NAME);
    Path backupFile = Files.move(keyFile, directory.resolve("backup.pem"));
    try {
      waitUntilPeerIsRequired();
    } finally {
      Files.move(backupFile, keyFile);
    }
  }

  @Test
  void doesNotListStatementsFromTwoEmptyDisks() throws Exception {
    cluster.getSettings().getSettlers().forEach(cluster::killNode);
    mountArchive(cluster.getDirectory().getTrustFile());
    List<NodeId> emptySettlers = List.of(NodeId.parse("settler-1"), SETTLER);
    for (NodeId settler : emptySettlers) {
      cluster.wipeDisk(settler);
      cluster.startNode(settler);
    }
    for (NodeId settler : emptySettlers) {
      fixture.waitForStatus(settler, "complete_seal", JsonNode::isNumber);
    }
    // Longer than two attempts to fetch manifests, after which a wrong answer would be given.
    Thread.sleep(Duration.ofSeconds(16));

    assertEquals(503, fixture.singleAttemptClient.get("/v1/statements").status());
    assertFalse(cluster.fetchStatus(emptySettlers).isReady(SETTLER));
  }

  @Test
  void doesNotOmitStatementsOnTwoNewHostsWithEmptyArchives(@TempDir Path newArchive)
      throws Exception {
    long period = fixture.statements.listStatements().getFirst().period();
    for (NodeId replica : cluster.getSettings().getDispatchReplicas()) {
      fixture.waitForStatus(replica, "first_index", index -> index.asLong() > 1);
    }
    cluster.getSettings().getSettlers().forEach(cluster::killNode);
    ArchiveSetup.markArchive(cluster.getDirectory(), new DirectoryArchive(newArchive));
    mountArchive(newArchive);
    List<NodeId> emptySettlers = List.of(NodeId.parse("settler-1"), SETTLER);
    for (NodeId settler : emptySettlers) {
      cluster.wipeDisk(settler);
      cluster.startNode(settler);
    }
    for (NodeId settler : emptySettlers) {
      fixture.waitForStatus(settler, "replay_failure", JsonNode::isTextual);
      // This detail is removed once the empty archive has confirmed that no seal exists.
      fixture.waitForStatus(settler, "catch_up_failure", JsonNode::isMissingNode);
    }

    assertEquals(503, fixture.singleAttemptClient.get("/v1/statements").status());
    assertEquals(503, fixture.singleAttemptClient.get("/v1/statements/" + period + "/0").status());
  }

  @Test
  void doesNotArchiveToTheEmptyMountPointOfAReplacedHost(@TempDir Path mountPoint)
      throws Exception {
    cluster.getSettings().getSettlers().forEach(cluster::killNode);
    mountArchive(mountPoint);
    cluster.wipeDisk(SETTLER);
    cluster.start();

    for (NodeId settler : cluster.getSettings().getSettlers()) {
      fixture.waitForStatus(settler, "archive_failure", JsonNode::isTextual);
    }
    assertEquals(List.of(), List.of(mountPoint.toFile().list()));
  }

  private static void mountArchive(Path target) throws IOException {
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), target),
        directory.resolve("mount"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static void waitUntilPeerIsRequired() throws Exception {
    fixture.waitForStatus(SETTLER, "ready", ready -> ready.isBoolean() && !ready.asBoolean());
    assertTrue(cluster.fetchStatus(cluster.getNodes()).findStopRisk(PEER).isPresent());
  }
}
