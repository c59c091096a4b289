package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.node.restore.RestoreReport.Gap;
import com.rubicell.protocol.NodeId;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One flipped bit in the only copy of the dispatch journal costs at most its own entry. */
class RestoreDamageTest extends RestoreFixture {
  private static final int DAMAGED_INDEX = 4;
  private static final List<Gap> GAPS = List.of(new Gap(DAMAGED_INDEX, DAMAGED_INDEX));

  @BeforeEach
  void appendEntries() {
    appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of()));
    IntStream.range(0, 5)
        .forEach(index -> appendEntry(dispatchLog, 1, new RevisionRequest("caller-" + index)));
  }

  @Test
  void keepsTheEntriesAfterADamagedPayloadInASpool() throws IOException {
    flipBit(
        writeSpool("settler-0", dispatchLog)
            .resolve(SpoolPaths.getPayloadsPath(0, EntryHeader.NO_PERIOD)),
        dispatchLog.stream()
            .limit(DAMAGED_INDEX - 1)
            .mapToInt(entry -> entry.payload().length)
            .sum());

    assertRefused("from entry 4 of journal 0 to entry 4");
    assertEquals(GAPS, checkDispatchJournal().gaps());
    assertLaterEntriesAreRestored();
  }

  @Test
  void keepsTheEntriesAfterAnyDamagedByteOfAHeaderInASpool() throws IOException {
    Path headersFile = writeSpool("settler-0", dispatchLog).resolve(SpoolPaths.getHeadersPath(0));
    int previousHashOffset = EntryHeader.BYTES - 32;
    for (int offset = 0; offset < EntryHeader.BYTES; offset += 4) {
      flipBit(headersFile, (DAMAGED_INDEX - 1) * EntryHeader.BYTES + offset);

      RestoreReport.Journal journal = checkDispatchJournal();

      // The version and previousHash follow from the other headers.
      assertEquals(
          offset > 0 && offset < previousHashOffset ? GAPS : List.of(),
          journal.gaps(),
          "at " + offset);
      assertEquals(dispatchLog.size(), journal.lastIndex(), "at " + offset);
      flipBit(headersFile, (DAMAGED_INDEX - 1) * EntryHeader.BYTES + offset);
    }
  }

  @Test
  void keepsTheEntriesAfterADamagedOneThatAReplicaHadNotRecordedAsCommitted() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    damagePayload("dispatch-0", dispatchLog, DAMAGED_INDEX);

    assertRefused("from entry 4 of journal 0 to entry 4");
    assertEquals(GAPS, checkDispatchJournal().gaps());
    assertLaterEntriesAreRestored();
  }

  /** The offsets are those of the term, the time and the type. */
  @ParameterizedTest
  @CsvSource({"16, true", "16, false", "27, true", "27, false", "40, true", "40, false"})
  void prefersAnyConfirmedCopyToTheLastHeaderOfASpool(int offset, boolean isOtherCopyASpool)
      throws IOException {
    writeSpoolWithDamagedLastHeader(dispatchLog.subList(0, DAMAGED_INDEX), offset);
    if (isOtherCopyASpool) {
      writeSpool("settler-1", dispatchLog);
    } else {
      writeReplica("dispatch-0", dispatchLog, 2);
    }

    createRestorer(false).restoreCluster();

    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @Test
  void needsAMajorityOfTheSpoolsThatEndWithDifferentHeaders() throws IOException {
    writeSpoolWithDamagedLastHeader(dispatchLog, /* offset= */ 16);
    removeTrailer(writeSpool("settler-1", dispatchLog));
    assertRefused("from entry " + dispatchLog.size());

    removeTrailer(writeSpool("settler-2", dispatchLog));
    createRestorer(false).restoreCluster();

    assertLogStartsWith(dispatchLog, "dispatch-4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheLastEntryOfTheOnlySpoolAfterAnyDamageToItsHeader(boolean followsASeal)
      throws IOException {
    Path store = cluster.getDataDirectory(NodeId.parse("settler-0"));
    if (followsASeal) {
      appendReadings(0);
      appendSeal(1);
      appendEntry(dispatchLog, 1, new RevisionRequest("last"));
      publishSeals(store);
    } else {
      writeSpool("settler-0", dispatchLog);
    }
    Path headersFile = store.resolve(SpoolPaths.getHeadersPath(0));
    int startOffset = ((int) Files.size(headersFile) / EntryHeader.BYTES - 1) * EntryHeader.BYTES;
    var lastEntry = new Gap(dispatchLog.size(), dispatchLog.size());
    for (int offset = 4; startOffset + offset < Files.size(headersFile); offset += 4) {
      flipBit(headersFile, startOffset + offset);

      RestoreReport.Journal journal = checkDispatchJournal();

      // The previousHash is repaired, and a damaged trailer is ignored.
      boolean isLost = offset < EntryHeader.BYTES - 32;
      assertEquals(isLost ? List.of(lastEntry) : List.of(), journal.gaps(), "at " + offset);
      assertEquals(dispatchLog.size() - (isLost ? 1 : 0), journal.lastIndex(), "at " + offset);
      flipBit(headersFile, startOffset + offset);
    }
  }

  /** Writes it as format version 6 did. */
  private void writeSpoolWithDamagedLastHeader(List<Entry> log, int offset) throws IOException {
    flipBit(
        removeTrailer(writeSpool("settler-0", log)), (log.size() - 1) * EntryHeader.BYTES + offset);
  }

  private static Path removeTrailer(Path store) throws IOException {
    Path file = store.resolve(SpoolPaths.getHeadersPath(0));
    byte[] bytes = Files.readAllBytes(file);
    return Files.write(file, Arrays.copyOf(bytes, bytes.length - bytes.length % EntryHeader.BYTES));
  }

  private RestoreReport.Journal checkDispatchJournal() throws IOException {
    return createRestorer(true).checkRestore().journals().get(JournalIds.DISPATCH);
  }

  private void assertLaterEntriesAreRestored() throws IOException {
    createRestorer(true).restoreCluster();
    assertEquals(
        dispatchLog.stream()
            .skip(DAMAGED_INDEX)
            .map(entry -> entry.header().payloadHash())
            .toList(),
        readLog("dispatch-4").subList(DAMAGED_INDEX, dispatchLog.size()).stream()
            .map(entry -> entry.header().payloadHash())
            .toList());
  }

  private Path writeSpool(String settler, List<Entry> log) throws IOException {
    Path store = cluster.getDataDirectory(NodeId.parse(settler));
    var spool = new RangeSpool(store, 0, List.of(), settings.epoch());
    for (Entry entry : log) {
      spool.appendEntry(entry);
    }
    return store;
  }
}
