package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.protocol.NodeId;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores clusters in which a settler's spool is the only copy of the unsealed entries. */
class RestoreSpoolTest extends RestoreFixture {
  /** A replica that lags may deliver a prefix of the entries again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4})
  void keepsTheSpooledEntriesAcrossRestartsOfTheSettler(int redeliveredCount) throws IOException {
    enrolBattery(1, List.of());
    enrolBattery(2, List.of());
    IntStream.range(0, 4).forEach(_ -> appendReadings(0));
    startSpool(dispatchLog, shardLog);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      startSpool(dispatchLog.subList(0, redeliveredCount), shardLog.subList(0, redeliveredCount));
    }

    assertBothLogsAreRestored();
  }

  @Test
  void keepsOneJournalsEntriesWhileAnotherIsDeliveredAgain() throws IOException {
    appendReadings(0);
    startSpool(dispatchLog, shardLog);
    enrolBattery(1, List.of());

    startSpool(dispatchLog, List.of());
    startSpool(List.of(), List.of());

    assertBothLogsAreRestored();
  }

  @Test
  void deletesTheEarlierCopyOnceItsLastEntryArrivesAgain() throws IOException {
    appendReadings(0);
    startSpool(dispatchLog, shardLog);
    List<Path> expectedFiles = listSpoolFiles();

    startSpool(dispatchLog, shardLog);

    assertEquals(expectedFiles, listSpoolFiles());
  }

  @Test
  void deletesTheEarlierCopyOnceARestoredJournalConflictsWithIt() throws IOException {
    IntStream.range(0, 3).forEach(_ -> appendReadings(0));
    startSpool(dispatchLog, shardLog);
    List<Path> expectedFiles = listSpoolFiles();
    shardLog.subList(1, 3).clear();
    appendReadings(0);

    startSpool(dispatchLog, shardLog);

    assertEquals(expectedFiles, listSpoolFiles());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 4096})
  void startsOnHeadersThatAPowerCutLeftAsZeros(int byteCount) throws IOException {
    appendReadings(0);
    startSpool(dispatchLog, shardLog);
    List<Path> expectedFiles = listSpoolFiles();
    Files.write(getStore().resolve("spool/0.headers"), new byte[byteCount]);

    startSpool(dispatchLog, shardLog);

    assertEquals(expectedFiles, listSpoolFiles());
  }

  @Test
  void readsTheSpoolOfASettlerThatHasCaughtUp() throws IOException {
    appendSealAndSmallEntries();

    publishSeals(getStore());

    assertEquals(dispatchLog.size(), checkRestore().getFirst().lastIndex());
  }

  @Test
  void readsTheSpoolOfASettlerWithABacklogOfSeals() throws IOException {
    appendSealAndSmallEntries();
    appendSeal(2);

    publishSeals(getStore(), 1);

    assertEquals(dispatchLog.size(), checkRestore().getFirst().lastIndex());
  }

  /** Each seal takes a random part of each file, and may leave one empty. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void readsTheSpoolAfterEachSealOfABacklog(int completedSealCount) throws IOException {
    var random = new Random(completedSealCount);
    var spool = new RangeSpool(getStore(), 0, List.of(), settings.epoch());
    for (int sealNumber = 1; sealNumber <= 7; sealNumber++) {
      IntStream.rangeClosed(0, random.nextInt(8)).forEach(_ -> appendReadings(0));
      IntStream.range(0, random.nextInt(8))
          .forEach(_ -> appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of())));
      appendSeal(sealNumber);
      if (sealNumber == completedSealCount) {
        deliverEntries(spool, List.of(), shardLog);
      }
    }
    deliverEntries(spool, dispatchLog, List.of());
    for (int i = 0; i < completedSealCount; i++) {
      assertTrue(spool.completeNextSeal().isPresent());
    }
    deliverEntries(
        spool, List.of(), shardLog.subList((int) spool.getNextIndex(SHARD) - 1, shardLog.size()));

    assertBothLogsAreRestored();
  }

  @Test
  void keepsTheEarlierCopyOnALowDiskUntilAReplicaDelivers() throws IOException {
    startSpoolLargerThanDisk();

    startSpool(List.of(), List.of());

    assertBothLogsAreRestored();
  }

  @Test
  void deletesOnlyTheEarlierCopyForWhichTheDiskHasNoSpace() throws IOException {
    startSpoolLargerThanDisk();
    RangeSpool spool = startSpool(List.of(), List.of());
    assertEquals(shardLog.size(), spool.getSubscriptionIndex(SHARD));
    appendReadings(0);

    deliverEntries(spool, dispatchLog.subList(0, 1), shardLog.subList(2, 4));

    assertEquals(List.of("retained.0.headers"), listRetainedHeaders());
    assertEquals(1, spool.getSubscriptionIndex(SHARD));
    deliverEntries(spool, List.of(), shardLog);
    assertBothLogsAreRestored();
  }

  @Test
  void countsTheEarlierCopiesOfAllJournalsAgainstHalfTheFreeSpace() throws IOException {
    IntStream.range(0, 3).forEach(_ -> appendReadings(0));
    startSpool(dispatchLog, shardLog);
    long byteCount = getStore().toFile().getUsableSpace() / 3;
    addSparseFile(JournalIds.DISPATCH, byteCount);
    addSparseFile(SHARD, byteCount);

    RangeSpool spool = startSpool(dispatchLog.subList(0, 1), shardLog.subList(0, 1));

    assertEquals(2, spool.getNextIndex(JournalIds.DISPATCH));
    assertEquals(1, spool.getNextIndex(SHARD));
    assertEquals(List.of("retained.0.headers", "retained.1.headers"), listRetainedHeaders());
  }

  @Test
  void keepsTheSpooledEntriesOnALowDiskWhileAReplicaLags() throws IOException {
    startSpoolLargerThanDisk();

    startSpool(dispatchLog, shardLog.subList(0, 1));

    assertEquals(shardLog.size(), checkRestore().get(SHARD).lastIndex());
  }

  /** The journal may never reach the copy's last index, after a restore or damage to the index. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replaysOnALowDiskIfTheEarlierCopyHasAnUncertainEnd(boolean isRestored) throws IOException {
    startSpoolLargerThanDisk();
    if (!isRestored) {
      Path headersFile = getStore().resolve(SpoolPaths.getHeadersPath(SHARD));
      byte[] bytes = Files.readAllBytes(headersFile);
      bytes[12] ^= 1;
      Files.write(headersFile, bytes);
    }
    var spool = new RangeSpool(getStore(), 0, List.of(), settings.epoch() + (isRestored ? 1 : 0));

    deliverEntries(spool, dispatchLog.subList(0, 1), shardLog.subList(0, 1));

    assertEquals(2, spool.getSubscriptionIndex(SHARD));
    assertEquals(List.of("retained.0.headers"), listRetainedHeaders());
  }

  @Test
  void readsTheRangesOfASealWhoseOwnFileWasNotWritten() throws IOException {
    appendSealAndSmallEntries();
    assertTrue(startSpool(dispatchLog, shardLog).completeNextSeal().isPresent());
    Files.delete(getStore().resolve("seals/1/seal.entries"));

    assertBothLogsAreRestored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesToIgnoreASpoolThatWasFoundAfterARestore(boolean isDispatchLonger) throws IOException {
    appendReadings(0);
    startSpool(dispatchLog, shardLog);
    openRestorer().restoreCluster();
    assertEquals(3, openRestorer().checkRestore().epoch());
    if (isDispatchLonger) {
      enrolBattery(1, List.of());
    } else {
      appendReadings(0);
    }
    startSpool(dispatchLog, shardLog);

    assertFailure("which the restore to epoch 2 lacks", () -> openRestorer().checkRestore());
  }

  @Test
  void countsTheJournalOfAnAddedShardBeforeItsFirstSeal() throws IOException {
    appendEntry(dispatchLog, 1, new ShardAddition("test", 1));

    assertEquals(3, startSpool(dispatchLog, List.of()).getJournalCount());
  }

  /** The seal takes the smaller part of the headers, and the larger part of the payloads. */
  private void appendSealAndSmallEntries() {
    appendReadings(0);
    IntStream.rangeClosed(1, 5).forEach(batteryIndex -> enrolBattery(batteryIndex, List.of()));
    appendSeal(1);
    IntStream.range(0, 8)
        .forEach(_ -> appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of())));
  }

  private void startSpoolLargerThanDisk() throws IOException {
    IntStream.range(0, 3).forEach(_ -> appendReadings(0));
    startSpool(dispatchLog, shardLog);
    addSparseFile(SHARD, getStore().toFile().getTotalSpace());
  }

  /** Enlarges the journal's spool with the payloads of a period that no entry has. */
  private void addSparseFile(int journalId, long byteCount) throws IOException {
    Path sparseFile = getStore().resolve(SpoolPaths.getPayloadsPath(journalId, 1));
    try (var file = new RandomAccessFile(sparseFile.toFile(), "rw")) {
      file.setLength(byteCount);
    }
  }

  private List<String> listRetainedHeaders() throws IOException {
    return listSpoolFiles().stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith("retained.") && name.endsWith(".headers"))
        .toList();
  }

  private List<RestoreReport.Journal> checkRestore() throws IOException {
    return createRestorer(false).checkRestore().journals();
  }

  private void assertBothLogsAreRestored() throws IOException {
    createRestorer(false).restoreCluster();
    assertLogStartsWith(dispatchLog, "dispatch-4");
    assertLogStartsWith(shardLog, "metering-0-2");
  }

  private RangeSpool startSpool(List<Entry> dispatchEntries, List<Entry> shardEntries)
      throws IOException {
    var spool = new RangeSpool(getStore(), 0, List.of(), settings.epoch());
    deliverEntries(spool, dispatchEntries, shardEntries);
    return spool;
  }

  private static void deliverEntries(
      RangeSpool spool, List<Entry> dispatchEntries, List<Entry> shardEntries) throws IOException {
    for (Entry entry : Stream.concat(dispatchEntries.stream(), shardEntries.stream()).toList()) {
      if (!spool.skipEntry(entry)) {
        spool.appendEntry(entry);
      }
    }
  }

  private List<Path> listSpoolFiles() throws IOException {
    try (Stream<Path> files = Files.list(getStore().resolve("spool"))) {
      return files.sorted().toList();
    }
  }

  private Path getStore() {
    return cluster.getDataDirectory(NodeId.parse("settler-0"));
  }
}
