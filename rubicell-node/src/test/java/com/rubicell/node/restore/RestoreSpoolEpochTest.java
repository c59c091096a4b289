package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.Directories;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second restore finds disks of epoch 1 with entries that the restore to epoch 2 lacked. */
class RestoreSpoolEpochTest extends RestoreFixture {
  private static final int SHARED_ENTRY_COUNT = 2;

  private List<Entry> oldDispatchLog;
  private List<Entry> oldShardLog;

  @BeforeEach
  void restoreWithoutTheLastEntries() throws IOException {
    appendReadings(0);
    appendReadings(0);
    writeReplica("dispatch-0", dispatchLog, SHARED_ENTRY_COUNT);
    writeReplica("metering-0-0", shardLog, SHARED_ENTRY_COUNT);
    for (int batteryIndex = 1; batteryIndex <= 8; batteryIndex++) {
      enrolBattery(batteryIndex, List.of());
      appendReadings(0);
    }
    appendSeal(1);
    oldDispatchLog = List.copyOf(dispatchLog);
    oldShardLog = List.copyOf(shardLog);
    openRestorer().restoreCluster();
    dispatchLog.clear();
    dispatchLog.addAll(readLog("dispatch-0"));
    shardLog.clear();
    shardLog.addAll(readLog("metering-0-0"));
    enrolBattery(1, List.of());
    IntStream.range(0, 3).forEach(_ -> appendReadings(1));
    for (NodeId node : cluster.getTopology().getNodes()) {
      Directories.deleteRecursively(cluster.getDataDirectory(node));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void prefersTheSpoolOfTheLaterEpoch(boolean hasEpochFiles) throws IOException {
    writeSpool("settler-0", 1, oldDispatchLog, oldShardLog);
    if (!hasEpochFiles) {
      Files.delete(getStore("settler-0").resolve(SpoolPaths.getEpochPath(0)));
      Files.delete(getStore("settler-0").resolve(SpoolPaths.getEpochPath(SHARD)));
    }
    writeSpool("settler-1", 2, dispatchLog, shardLog);

    assertSecondEpochIsRestored();
  }

  @Test
  void refusesIfASpoolWithoutAnEpochMayBeTheLatest() throws IOException {
    writeSpool("settler-0", 1, oldDispatchLog, oldShardLog);
    writeSpool("settler-1", 2, dispatchLog, shardLog);
    Files.delete(getStore("settler-1").resolve(SpoolPaths.getEpochPath(0)));

    assertFailure("names no epoch", () -> openRestorer().checkRestore());
  }

  @Test
  void keepsTheEpochOfARetainedSpool() throws IOException {
    writeSpool("settler-0", 1, oldDispatchLog, oldShardLog);
    writeSpool("settler-0", 2, oldDispatchLog.subList(0, 1), List.of());
    writeSpool("settler-1", 2, dispatchLog, shardLog);
    writeSpool("settler-1", 2, List.of(), List.of());

    assertSecondEpochIsRestored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoresAnUnsignedSealOfTheEarlierEpoch(boolean hasLaterSeal) throws IOException {
    assertTrue(
        writeSpool("settler-0", 1, oldDispatchLog, oldShardLog).completeNextSeal().isPresent());
    if (hasLaterSeal) {
      appendSeal(1);
    }
    writeSpool("settler-1", 2, dispatchLog, shardLog).completeNextSeal();

    assertSecondEpochIsRestored();
  }

  @Test
  void ignoresReplicasOfTheEarlierEpochThatConflictWithASpool() throws IOException {
    writeOldReplicas();
    writeSpool("settler-1", 2, dispatchLog, shardLog);

    RestoreReport report = assertSecondEpochIsRestored();

    assertFalse(report.journals().getFirst().complete());
    assertEquals(
        3, report.ignoredDisks().stream().filter(disk -> disk.contains("earlier epoch 1")).count());
  }

  @Test
  void usesReplicasOfTheEarlierEpochThatContinueASpool() throws IOException {
    writeOldReplicas();
    writeSpool("settler-1", 2, dispatchLog.subList(0, SHARED_ENTRY_COUNT), List.of());

    RestoreReport.Journal dispatch = openRestorer().checkRestore().journals().getFirst();

    assertEquals(oldDispatchLog.size(), dispatch.lastIndex());
    assertFalse(dispatch.complete());
  }

  @Test
  void doesNotFillAGapFromASpoolOfTheEarlierEpoch() throws IOException {
    writeSpool("settler-0", 1, oldDispatchLog, oldShardLog);
    writeSpool("settler-1", 2, dispatchLog, List.of());
    settings = ClusterDirectory.open(cluster.root()).configuration().getSettings();
    Directories.deleteRecursively(directory.resolve("metering-0-0"));
    writeReplica("metering-0-0", shardLog, shardLog.size());
    damagePayload("metering-0-0", shardLog, 4);
    damagePayload("metering-0-0", shardLog, 5);

    RestoreReport.Journal shard =
        openRestorer(getArchive(), true).checkRestore().journals().get(SHARD);

    assertEquals(List.of(new RestoreReport.Gap(4, 5)), shard.gaps());
    assertEquals(shardLog.size(), shard.lastIndex());
  }

  private void writeOldReplicas() throws IOException {
    writeReplica("dispatch-1", oldDispatchLog, oldDispatchLog.size());
    writeReplica("dispatch-2", oldDispatchLog, oldDispatchLog.size());
    writeReplica("metering-0-1", oldShardLog, oldShardLog.size());
  }

  private RestoreReport assertSecondEpochIsRestored() throws IOException {
    RestoreReport report = openRestorer().restoreCluster();
    assertLogStartsWith(dispatchLog, "dispatch-4");
    assertLogStartsWith(shardLog, "metering-0-2");
    return report;
  }

  private RangeSpool writeSpool(
      String settler, int epoch, List<Entry> dispatchEntries, List<Entry> shardEntries)
      throws IOException {
    var spool = new RangeSpool(getStore(settler), 0, List.of(), epoch);
    for (Entry entry : Stream.concat(dispatchEntries.stream(), shardEntries.stream()).toList()) {
      spool.appendEntry(entry);
    }
    return spool;
  }

  private Path getStore(String settler) {
    return cluster.getDataDirectory(NodeId.parse(settler));
  }
}
