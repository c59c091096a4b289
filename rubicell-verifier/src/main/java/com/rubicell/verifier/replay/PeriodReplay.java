package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.period.StatementBuilder;
import com.rubicell.settlement.statement.Statement.SealReference;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.VerificationException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Computes the revisions of one period. Settlers continue from a saved state, and the verifier
 * starts from revision 0, so both run the same steps.
 */
record PeriodReplay(JournalSource source, long period, CarriedInputs closingInputs) {
  /** With fewer, a worker's own totals cost more to allocate and merge than it saves. */
  private static final int MIN_CHUNKS_PER_WORKER = 2;

  /** All that the next revision needs from the earlier ranges. */
  record SavedState(Revision.Summary summary, List<Entry> marketEntries, byte[] readingTotals) {}

  /** The totals of a period's readings up to an index in each metering journal. */
  record PartialTotals(ReadingTotals totals, Map<Integer, Long> lastIndexByJournal) {}

  record Result(
      Revision revision,
      PeriodInputs inputs,
      List<Entry> marketEntries,
      ReadingTotals totals,
      List<String> payloadPaths) {
    SavedState saveState() {
      return new SavedState(revision.createSummary(), marketEntries, totals.encode());
    }
  }

  /**
   * Computes the revision that {@code yieldingSeal} yields.
   *
   * @param inputSeals the seals whose ranges are new to this revision, ascending
   * @param partial for revision 0, the readings that were summed before the seal
   */
  Result replayRevision(
      SealedRanges yieldingSeal,
      List<SealedRanges> inputSeals,
      Registry registry,
      Optional<SavedState> previous,
      Optional<PartialTotals> partial) {
    try {
      var marketEntries =
          new ArrayList<>(previous.map(SavedState::marketEntries).orElse(List.of()));
      PeriodInputs inputs =
          PeriodInputs.create(
              period,
              registry,
              closingInputs,
              source.getWorkers().selectPool(closingInputs.inputs().size()));
      ReadingTotals totals =
          previous
              .map(state -> ReadingTotals.decode(state.readingTotals(), inputs))
              .or(() -> partial.map(summed -> summed.totals().transferTo(inputs)))
              .orElseGet(() -> new ReadingTotals(inputs));
      WorkerPool lineWorkers =
          source.getWorkers().selectPool(inputs.schedules().stream().mapToLong(List::size).sum());
      Supplier<StatementBuilder.Preparation> preparation =
          lineWorkers.startTask(() -> StatementBuilder.Preparation.create(inputs));
      var payloadPaths = new ArrayList<String>();
      for (SealedRanges sealedRanges : inputSeals) {
        List<PayloadChunk> marketChunks =
            source.splitPayloads(sealedRanges, JournalIds.DISPATCH, period, 0);
        addMarketEntries(marketChunks, marketEntries);
        addReadings(
            source.splitReadingPayloads(
                sealedRanges,
                period,
                partial.map(PartialTotals::lastIndexByJournal).orElse(Map.of())),
            inputs,
            totals);
        for (PayloadChunk chunk : marketChunks) {
          payloadPaths.add(chunk.path());
        }
        for (PayloadChunk chunk : source.splitReadingPayloads(sealedRanges, period, Map.of())) {
          payloadPaths.add(chunk.path());
        }
      }
      Revision revision =
          StatementBuilder.buildRevision(
              preparation.get(),
              marketEntries,
              totals,
              source
                  .getWorkers()
                  .selectPool(inputs.fleet().getBatteryCount())
                  .startTask(() -> BatteryTotalsCsv.encodeTotals(inputs.fleet(), totals)),
              new SealReference(yieldingSeal.seal().number(), yieldingSeal.header().computeHash()),
              inputSeals.stream().flatMap(sealedRanges -> sealedRanges.ranges().stream()).toList(),
              previous.map(SavedState::summary),
              lineWorkers);
      return new Result(revision, inputs, marketEntries, totals, payloadPaths);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw yieldingSeal.createError("period " + period + " cannot be settled: " + e.getMessage());
    }
  }

  private void addMarketEntries(List<PayloadChunk> chunks, List<Entry> marketEntries) {
    for (PayloadChunk chunk : chunks) {
      source
          .getReader()
          .readPayloads(
              chunk,
              (header, buffer) -> {
                var entry = new Entry(header, Arrays.copyOf(buffer, header.payloadLength()));
                DispatchEntry.decode(entry).ifPresent(_ -> marketEntries.add(entry));
              });
    }
  }

  private void addReadings(List<PayloadChunk> chunks, PeriodInputs inputs, ReadingTotals totals) {
    int workerCount =
        Math.min(source.getWorkers().threadCount(), chunks.size() / MIN_CHUNKS_PER_WORKER);
    if (workerCount < 2 || !addInAnyOrder(interleaveFiles(chunks), inputs, totals, workerCount)) {
      var batch = new ReadingBatch();
      chunks.forEach(chunk -> addChunk(chunk, batch, totals));
    }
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
   * a metering leader journals neither. If there is one, this returns false and leaves {@code
   * totals} unchanged.
   */
  private boolean addInAnyOrder(
      List<PayloadChunk> chunks, PeriodInputs inputs, ReadingTotals totals, int workerCount) {
    var ranges = new WorkStealingRanges(chunks.size(), workerCount);
    List<ReadingTotals> parts;
    try {
      parts =
          source
              .getWorkers()
              .mapInParallel(
                  IntStream.range(0, workerCount).boxed().toList(),
                  worker -> {
                    var part = new ReadingTotals(inputs);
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
    source
        .getReader()
        .readPayloads(
            chunk,
            (header, buffer) -> {
              batch.decode(buffer, 0, header.payloadLength(), closingInputs.periodSeconds());
              totals.addBatch(header.journalId() - JournalIds.forShard(0), batch);
            });
  }
}
