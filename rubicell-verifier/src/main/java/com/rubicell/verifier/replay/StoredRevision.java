package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.settlement.VersionedRecords;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.Revision;
import com.rubicell.verifier.bundle.PayloadChunk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * How a settler stores one revision: the content of its {@code bundle.state}. The order of the
 * subtypes is part of the format.
 */
sealed interface StoredRevision permits StoredRevision.Whole, StoredRevision.Incremental {
  /** The files of the bundle that later revisions do not need. */
  List<String> finalPaths();

  /** As in {@link RevisionSchedule}. */
  long firstChainedSeal();

  /**
   * A revision that is stored with its statement, its CSV and its reading totals.
   *
   * @param firstSeal the first seal of the bundle
   * @param inputPaths the files of the bundle that later revisions need too
   */
  record Whole(
      long firstSeal,
      long closingSeal,
      List<String> inputPaths,
      List<String> finalPaths,
      long firstChainedSeal)
      implements StoredRevision {}

  /**
   * A correction of which only the additions to the previous revision are stored.
   *
   * @param summary with only the new ranges
   * @param reproducedFiles the statement and the CSV, which are computed again on request
   */
  record Incremental(
      long previousSeal,
      List<String> newInputPaths,
      List<String> finalPaths,
      long firstChainedSeal,
      Revision.Summary summary,
      int batteryCount,
      List<Entry> newMarketEntries,
      List<ReadingsFile> newReadings,
      List<FileReference> reproducedFiles)
      implements StoredRevision {}

  /**
   * A payloads file that was checked against its headers, and can be read again without them.
   *
   * @param lengthColumn an {@link IntColumn} with the length of each payload
   */
  record ReadingsFile(String path, int shard, byte[] lengthColumn) {
    static List<ReadingsFile> describeChunks(List<PayloadChunk> chunks) {
      var headersByPath = new LinkedHashMap<String, List<EntryHeader>>();
      for (PayloadChunk chunk : chunks) {
        headersByPath.computeIfAbsent(chunk.path(), _ -> new ArrayList<>()).addAll(chunk.headers());
      }
      var files = new ArrayList<ReadingsFile>();
      headersByPath.forEach(
          (path, headers) ->
              files.add(
                  new ReadingsFile(
                      path,
                      headers.getFirst().journalId() - JournalIds.forShard(0),
                      IntColumn.encode(
                          headers.stream().mapToInt(EntryHeader::payloadLength).toArray()))));
      return files;
    }

    static long sumBytes(List<ReadingsFile> files) {
      return files.stream().mapToLong(file -> IntColumn.sumValues(file.lengthColumn())).sum();
    }

    /** Adds the batches in the file's {@code bytes} to {@code totals}, which it returns. */
    ReadingTotals addBatches(byte[] bytes, int periodSeconds, ReadingTotals totals) {
      var batch = new ReadingBatch();
      int offset = 0;
      for (int length : IntColumn.decode(lengthColumn)) {
        batch.decode(bytes, offset, length, periodSeconds);
        totals.addBatch(shard, 0, batch);
        offset += length;
      }
      return totals;
    }
  }

  /** The record of format version 1, in which every revision is whole and no chain file exists. */
  record Version1(
      long firstSeal, long closingSeal, List<String> inputPaths, List<String> finalPaths) {}

  static StoredRevision decode(byte[] bytes) {
    if (VersionedRecords.readVersion(bytes) > 1) {
      return VersionedRecords.decodeRecord(StoredRevision.class, bytes);
    }
    Version1 index = VersionedRecords.decodeRecord(Version1.class, bytes);
    return new Whole(
        index.firstSeal(),
        index.closingSeal(),
        index.inputPaths(),
        index.finalPaths(),
        Long.MAX_VALUE);
  }

  default byte[] encode() {
    return VersionedRecords.encodeRecord(StoredRevision.class, this);
  }
}
