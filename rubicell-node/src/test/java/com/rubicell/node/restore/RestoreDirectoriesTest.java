package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.storage.TestMetadata;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Directories;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which data directories a restore counts as surviving replicas, and when it may replace them. */
class RestoreDirectoriesTest extends RestoreFixture {
  @Test
  void doesNotCountFormattedDirectoriesTowardCompleteness() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    for (int journalId : List.of(JournalIds.DISPATCH, SHARD)) {
      for (NodeId node : JournalIds.getReplicas(settings, journalId)) {
        if (Files.notExists(cluster.getDataDirectory(node))) {
          Replicas.format(cluster.getDataDirectory(node), settings, node);
        }
      }
    }

    RestoreReport report = openRestorer().checkRestore();

    assertEquals(List.of(false, false), listCompleteFlags(report));
    assertEquals(7, report.ignoredDisks().size());
  }

  @Test
  void doesNotCountTheOutputOfAnEarlierRestoreTowardCompleteness() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    openRestorer().restoreCluster();

    assertEquals(List.of(false, false), listCompleteFlags(openRestorer().restoreCluster()));
    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @Test
  void readsTheDiskOfAReplicaThatTheConfigurationLacks() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    enrolBattery(1, List.of());
    seedDirectory(cluster.root().resolve("hosts/added/dispatch-5/data"), "dispatch-5", dispatchLog);

    openRestorer().restoreCluster();

    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hosts/former", "former-nodes/former-1"})
  void readsTheDisksOfAFormerHostButTakesThemForOldCopies(String hostPath) throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    enrolBattery(1, List.of());
    for (String node : List.of("dispatch-1", "dispatch-2")) {
      Path data = cluster.root().resolve(hostPath).resolve(node + "/data");
      seedDirectory(data, node, dispatchLog);
      TestMetadata.rewriteMetadata(Replicas.openDisk(data));
    }
    appendReadings(0, 1);
    new RangeSpool(cluster.root().resolve(hostPath).resolve("settler-0/data"), 0, List.of(), 1)
        .appendEntry(shardLog.getFirst());

    assertEquals(List.of(false, false), listCompleteFlags(openRestorer().restoreCluster()));

    assertLogStartsWith(dispatchLog, "dispatch-4");
    assertLogStartsWith(shardLog, "metering-0-0");
    assertEquals(3, openRestorer().checkRestore().epoch());
  }

  @ParameterizedTest
  @ValueSource(strings = {"settler-0/data", "archive"})
  void refusesASealThatOnlyAFormerHostHas(String path) throws IOException {
    Files.writeString(
        cluster.root().resolve(ClusterConfiguration.FILE_NAME),
        cluster.configuration().edit(document -> document.remove("archive")).format());
    writeReplica("dispatch-0", dispatchLog, 2);
    appendReadings(0);
    appendSeal(1);
    Path store = cluster.root().resolve("hosts/former").resolve(path);
    publishSeals(store);

    assertFailure(store + " has seal 1", () -> openRestorer().checkRestore());

    Path listed = cluster.getHostDirectory(NodeId.parse("settler-0")).resolve(path);
    Directories.deleteRecursively(listed);
    Files.move(store, listed);
    assertEquals(1, openRestorer().checkRestore().lastSeal());
  }

  @Test
  void reportsBeforeItReplacesAnyReplica() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    var epochs = new ArrayList<Integer>();

    openRestorer()
        .restoreCluster(
            report -> {
              assertTrue(Files.notExists(cluster.getDataDirectory(NodeId.parse("dispatch-4"))));
              epochs.add(report.epoch());
            });

    assertEquals(List.of(2), epochs);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "10, false"})
  void takesNoReadingFromBeforeTheLastEntryForEvidenceOfALaterOne(int second, boolean isComplete)
      throws IOException {
    for (int i = 0; i < 3; i++) {
      writeReplica("dispatch-" + i, dispatchLog, 2);
    }
    var builder = new ReadingBatchBuilder();
    builder.addReading(0, second, 100, /* instructionIndex= */ 1_000_000);
    builder.addReading(0, 20, 100, /* instructionIndex= */ 1_000_001);
    long period = settings.settlementStartSecond() / settings.periodSeconds();
    appendEntry(shardLog, SHARD, 1, ReadingBatch.ENTRY_TYPE, period, builder.encode());
    writeReplica("metering-0-0", shardLog, 1);

    assertEquals(List.of(isComplete, false), listCompleteFlags(openRestorer().checkRestore()));
  }

  @Test
  void refusesToIgnoreADiskThatWasFoundAfterARestore() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    openRestorer().restoreCluster();
    enrolBattery(1, List.of());
    Directories.deleteRecursively(cluster.getDataDirectory(NodeId.parse("dispatch-1")));
    writeReplica("dispatch-1", dispatchLog, 3);

    assertFailure("dispatch-1/data holds entry 3", () -> openRestorer().checkRestore());
  }

  @Test
  void readsADiskThatAnInterruptedRestoreRenamed() throws IOException {
    writeReplica("dispatch-1", dispatchLog, 2);
    enrolBattery(1, List.of());
    writeReplica("dispatch-0", dispatchLog, 3);
    Path dataDirectory = cluster.getDataDirectory(NodeId.parse("dispatch-0"));
    Files.move(dataDirectory, dataDirectory.resolveSibling("data.before-restore-1"));

    assertEquals(3, openRestorer().checkRestore().journals().getFirst().lastIndex());
    openRestorer().restoreCluster();

    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @Test
  void repeatsARestoreThatFailedAfterItsRenames() throws IOException {
    for (int i = 0; i < 3; i++) {
      writeReplica("dispatch-" + i, dispatchLog, 2);
    }
    Path hostFile =
        cluster
            .getHostDirectory(NodeId.parse("dispatch-0"))
            .resolve(ClusterConfiguration.FILE_NAME);
    Files.delete(hostFile);
    Files.createDirectory(hostFile);
    assertThrows(IOException.class, () -> openRestorer().restoreCluster());
    Files.delete(hostFile);

    RestoreReport report = openRestorer().restoreCluster();

    assertEquals(2, report.epoch());
    assertEquals(2, report.journals().getFirst().lastIndex());
    assertEquals(List.of(true, false), listCompleteFlags(report));
  }

  @Test
  void countsTwoCopiesOfAReplicaOnce() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    writeReplica("dispatch-1", dispatchLog, 2);
    Path copy =
        cluster.getNodeDirectory(NodeId.parse("dispatch-0")).resolve("data.before-restore-1");
    seedDirectory(copy, "dispatch-0", dispatchLog);
    TestMetadata.rewriteMetadata(Replicas.openDisk(copy));

    assertEquals(List.of(false, false), listCompleteFlags(openRestorer().checkRestore()));
  }

  @Test
  void refusesWhileANodeHoldsItsLock() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    Path lockFile = cluster.getNodeDirectory(NodeId.parse("gateway-0")).resolve("node.lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      assertRefused("gateway-0 is running");
      assertFailure("gateway-0 is running", () -> openRestorer().checkRestore());
    }
    assertEquals(2, openRestorer().restoreCluster().epoch());
  }

  @Test
  void marksItsLockFilesSoThatTheyDateNoInstallationAfterAnInterruption() throws IOException {
    Path lockFile = cluster.getNodeDirectory(NodeId.parse("gateway-0")).resolve("node.lock");
    try (var locks = new NodeLocks()) {
      locks.acquireLocks(cluster, /* createsFiles= */ true);
      assertTrue(Files.size(lockFile) > 0);
    }
    assertTrue(Files.notExists(lockFile));
  }

  @Test
  void findsALocalNodeThatRunsFromAnotherDirectory() throws IOException {
    NodeId node = cluster.getTopology().getNodes().getFirst();
    try (var local =
        LocalCluster.create(directory.resolve("local"), LocalTopology.createDocument(1, 1, 1))) {
      ClusterDirectory installed = local.getDirectory();
      var processes = new NodeProcesses(installed);
      assertEquals(Optional.empty(), processes.findListeningNode());
      try (var _ =
          new ServerSocket(
              installed.getTopology().getAdminAddress(node).getPort(),
              1,
              InetAddress.getLoopbackAddress())) {
        assertEquals(Optional.of(node), processes.findListeningNode());
      }
    }
  }

  private static List<Boolean> listCompleteFlags(RestoreReport report) {
    return report.journals().stream().map(RestoreReport.Journal::complete).toList();
  }
}
