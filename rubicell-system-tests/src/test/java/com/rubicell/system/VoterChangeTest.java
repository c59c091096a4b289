package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.journal.JournalIds;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/replicas.md on a running cluster. */
class VoterChangeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private LocalCluster cluster;

  @Test
  void growsToFiveVotersAndShrinksAfterTheLossOfASite() throws Exception {
    try (LocalCluster started =
        TestCluster.startCluster(
            directory,
            document -> {
              document.withArray("/hosts/127.0.0.1").add("api-1").add("gateway-1");
              LocalTopology.distributeOverSites(document);
              deleteNodes(document, "dispatch-3", "dispatch-4");
            })) {
      cluster = started;
      addReplicas();
      removeSite();

      // Without the removal, these would wait for the lost site.
      for (NodeId node : parseNodes("dispatch-2", "metering-0-1")) {
        cluster.killNode(node);
        cluster.startNode(node);
        cluster.waitUntilReady(TIMEOUT);
      }
      cluster.killNode(NodeId.parse("dispatch-1"));
      runCommand(cluster, "certificate", "revoke", "node:dispatch-0").requireSuccess();
      cluster.findLeader(JournalIds.forShard(0));
    }
  }

  private void addReplicas() throws Exception {
    updateHosts(
            document -> {
              document.withArray("/hosts/127.0.0.1").add("dispatch-3");
              document.withArray("/hosts/127.0.0.2").add("dispatch-4");
            })
        .requireSuccess();
    assertFailsWith(
        "did not complete in 0 s",
        runCommand(
            cluster, "cluster", "add-voter", "dispatch-3", "--reason=growth", "--timeout-s=0"));
    cluster.start();
    runCommand(cluster, "cluster", "add-voter", "dispatch-3", "dispatch-4", "--reason=growth")
        .requireSuccess();
    assertVoters("dispatch-0", "dispatch-1", "dispatch-2", "dispatch-3", "dispatch-4");
  }

  private void removeSite() throws Exception {
    cluster.getDirectory().getTopology().getSiteNodes("a").forEach(cluster::killNode);
    Consumer<ObjectNode> deletion =
        document -> deleteNodes(document, "dispatch-0", "dispatch-3", "metering-0-0");
    assertFailsWith(
        "must keep the voters [dispatch-0, dispatch-3, metering-0-0]", updateHosts(deletion));
    runCommand(
            cluster,
            "cluster",
            "remove-voter",
            "dispatch-0",
            "dispatch-3",
            "metering-0-0",
            "--reason=site a is lost")
        .requireSuccess();
    updateHosts(deletion).requireSuccess();
    assertVoters("dispatch-1", "dispatch-2", "dispatch-4");
    assertFailsWith(
        "a journal needs 2 voters",
        runCommand(
            cluster, "cluster", "remove-voter", "dispatch-1", "dispatch-2", "--reason=test"));
    assertVoters("dispatch-1", "dispatch-2", "dispatch-4");
  }

  private CommandResult updateHosts(Consumer<ObjectNode> editor)
      throws IOException, InterruptedException {
    PrivateFiles.write(
        cluster.getDirectory().root().resolve(ClusterConfiguration.FILE_NAME),
        cluster.getDirectory().configuration().edit(editor).format());
    cluster.reloadConfiguration();
    return runCommand(cluster, "cluster", "update");
  }

  private void assertVoters(String... names) throws Exception {
    List<NodeId> voters = parseNodes(names);
    assertEquals(
        voters,
        TestCluster.waitForReport(cluster, cluster.findLeader(JournalIds.DISPATCH))
            .required("voters")
            .valueStream()
            .map(name -> NodeId.parse(name.asText()))
            .toList());
  }

  private static void deleteNodes(ObjectNode document, String... names) {
    document
        .path("hosts")
        .forEach(
            nodes -> ((ArrayNode) nodes).removeIf(node -> List.of(names).contains(node.asText())));
  }

  private static List<NodeId> parseNodes(String... names) {
    return Stream.of(names).map(NodeId::parse).toList();
  }

  private static void assertFailsWith(String expectedText, CommandResult result) {
    assertNotEquals(0, result.exitStatus(), result::toString);
    assertTrue(result.standardError().contains(expectedText), result::toString);
  }
}
