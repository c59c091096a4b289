package com.rubicell.verifier.replay;

import com.rubicell.journal.JournalIds;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.period.MeterCorrections;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds a period's readings to totals, on several threads.
 *
 * @param reader reads the chunks that {@link #addReadings} gets
 * @param endSecond a reading from this second offset on is an error
 */
record ReadingSummer(
    JournalSource source, PeriodInputs inputs, SealedFileReader reader, int endSecond) {
  /** With fewer, a worker's own totals cost more to allocate and merge than it saves. */
  private static final int MIN_CHUNKS_PER_WORKER = 2;

  ReadingSummer(JournalSource source, PeriodInputs inputs) {
    this(source, inputs, source.getReader(), inputs.interval().seconds());
  }

  /** Sums the readings in {@code ranges} from the start, with {@code corrections}. */
  ReadingTotals sumReadings(List<JournalRange> ranges, MeterCorrections corrections) {
    var totals = new ReadingTotals(inputs, corrections);
    addReadings(source.splitReadingPayloads(ranges, inputs.interval().period()), totals);
    return inputs.ranksReadingsByTime() && hasNewDuplicates(totals, 0)
        ? sumInTimeOrder(ranges, corrections)
        : totals;
  }

  /** Returns whether the order of the readings since {@code earlierCount} duplicates can matter. */
  static boolean hasNewDuplicates(ReadingTotals totals, long earlierCount) {
    return totals.countRegularDuplicates() > earlierCount || totals.hasEarlyDuplicates();
  }

  /** As {@link #sumReadings}, on one thread, for inputs that rank readings by time. */
  ReadingTotals sumInTimeOrder(List<JournalRange> ranges, MeterCorrections corrections) {
    var totals = new ReadingTotals(inputs, corrections);
    var batch = new ReadingBatch();
    for (PayloadChunk chunk :
        PayloadChunk.sortByTime(source.splitReadingPayloads(ranges, inputs.interval().period()))) {
      reader.readPayloads(
          chunk,
          (header, buffer) -> {
            batch.decode(buffer, 0, header.payloadLength(), endSecond);
            // Early batches with the same shard and index keep their order.
            totals.addBatch(/* shard= */ 0, /* entryIndex= */ 0, batch);
          });
    }
    return totals;
  }

  void addReadings(List<PayloadChunk> chunks, ReadingTotals totals) {
    int workerCount =
        Math.min(source.getWorkers().threadCount(), chunks.size() / MIN_CHUNKS_PER_WORKER);
    if (workerCount < 2 || !addInAnyOrder(interleaveFiles(chunks), totals, workerCount)) {
      addInOrder(chunks, totals);
    }
  }

  void addInOrder(List<PayloadChunk> chunks, ReadingTotals totals) {
    var batch = new ReadingBatch();
    chunks.forEach(chunk -> addChunk(chunk, batch, totals));
  }

  /**
   * Orders the chunks by their relative position in their file. Consecutive ones then cover a few
   * seconds of the whole fleet, so each block of a worker's counted readings is filled and few are
   * merged.
   */
  private static List<PayloadChunk> interleaveFiles(List<PayloadChunk> chunks) {
    var lastOffsetByPath = new HashMap<String, Long>();
    for (PayloadChunk chunk : chunks) {
      lastOffsetByPath.put(chunk.path(), chunk.fileOffset());
    }
    var interleaved = new ArrayList<>(chunks);
    interleaved.sort(
        Comparator.comparingDouble(
            chunk -> chunk.fileOffset() / (lastOffsetByPath.getOrDefault(chunk.path(), 0L) + 1.0)));
    return interleaved;
  }

  /**
   * Sums the chunks in parallel. Only a duplicate or an invalid entry makes their order matter, and
   * both are rare. If there is one, this returns false and leaves {@code totals} unchanged.
   */
  private boolean addInAnyOrder(List<PayloadChunk> chunks, ReadingTotals totals, int workerCount) {
    var ranges = new WorkStealingRanges(chunks.size(), workerCount);
    List<ReadingTotals> parts;
    try {
      parts =
          source
              .getWorkers()
              .mapInParallel(
                  IntStream.range(0, workerCount).boxed().toList(),
                  worker -> {
                    var part = new ReadingTotals(inputs, totals.getCorrections());
                    var batch = new ReadingBatch();
                    for (int index = ranges.claimIndex(worker);
                        index != WorkStealingRanges.NO_INDEX;
                        index = ranges.claimIndex(worker)) {
                      addChunk(chunks.get(index), batch, part);
                    }
                    return part;
                  });
    } catch (VerificationException _) {
      return false;
    }
    ReadingTotals merged = parts.getFirst();
    for (ReadingTotals part : parts.subList(1, parts.size())) {
      if (!merged.merge(part)) {
        return false;
      }
    }
    return merged.getDuplicateCount() == 0 && totals.merge(merged);
  }

  private void addChunk(PayloadChunk chunk, ReadingBatch batch, ReadingTotals totals) {
    reader.readPayloads(
        chunk,
        (header, buffer) -> {
          batch.decode(buffer, 0, header.payloadLength(), endSecond);
          totals.addBatch(header.journalId() - JournalIds.forShard(0), header.index(), batch);
        });
  }
}
