package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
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
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement.SealReference;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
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

  /**
   * The revision that a correction follows.
   *
   * @param totalsFactory returns its totals for the correction's inputs. It is called once.
   */
  record Previous(
      Revision.Summary summary,
      List<Entry> marketEntries,
      int batteryCount,
      Function<PeriodInputs, ReadingTotals> totalsFactory) {}

  /**
   * What a revision adds to the previous one.
   *
   * @param inputPaths the header and payload files
   * @param previousReadingCounts by battery, in the previous revision
   */
  record Additions(
      List<JournalRange> ranges,
      List<String> inputPaths,
      List<Entry> marketEntries,
      List<PayloadChunk> readings,
      int[] previousReadingCounts) {}

  record Result(
      Revision revision,
      PeriodInputs inputs,
      List<Entry> marketEntries,
      ReadingTotals totals,
      Additions additions) {
    SavedState saveState() {
      return new SavedState(revision.createSummary(), marketEntries, totals.encode());
    }

    /** The correction that uses the result consumes {@code totals}. */
    Previous toPrevious() {
      return new Previous(
          revision.createSummary(),
          marketEntries,
          inputs.fleet().getBatteryCount(),
          totals::transferTo);
    }
  }

  /** Lists the files, other than headers, from which a closing state is computed. */
  static List<String> listClosingPaths(long closingSeal) {
    String payloadsPath =
        SealFiles.getPayloadsPath(closingSeal, JournalIds.DISPATCH, EntryHeader.NO_PERIOD);
    return closingSeal > 1
        ? List.of(payloadsPath, SealFiles.getCarriedStatePath(closingSeal - 1))
        : List.of(payloadsPath);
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
      Optional<Previous> previous,
      Optional<PartialTotals> partial) {
    try {
      var marketEntries = new ArrayList<>(previous.map(Previous::marketEntries).orElse(List.of()));
      PeriodInputs inputs =
          PeriodInputs.create(
              period,
              registry,
              closingInputs,
              source.getWorkers().selectPool(closingInputs.inputs().size()));
      ReadingTotals totals =
          previous
              .map(state -> state.totalsFactory().apply(inputs))
              .or(() -> partial.map(summed -> summed.totals().transferTo(inputs)))
              .orElseGet(() -> new ReadingTotals(inputs));
      WorkerPool lineWorkers = source.getWorkers().selectPool(inputs.countLines());
      Supplier<StatementBuilder.Preparation> preparation =
          lineWorkers.startTask(() -> StatementBuilder.Preparation.create(inputs));
      var additions =
          new Additions(
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              new ArrayList<>(),
              totals.copyReadingCounts(previous.isPresent() ? previous.get().batteryCount() : 0));
      var inputPaths = new LinkedHashSet<String>();
      for (SealedRanges sealedRanges : inputSeals) {
        List<PayloadChunk> marketChunks =
            source.splitPayloads(sealedRanges, JournalIds.DISPATCH, period, 0);
        addMarketEntries(marketChunks, additions.marketEntries());
        addReadings(
            source.splitReadingPayloads(
                sealedRanges,
                period,
                partial.map(PartialTotals::lastIndexByJournal).orElse(Map.of())),
            inputs,
            totals);
        additions.ranges().addAll(sealedRanges.ranges());
        inputPaths.addAll(sealedRanges.listHeaderPaths());
        for (PayloadChunk chunk : marketChunks) {
          inputPaths.add(chunk.path());
        }
        for (PayloadChunk chunk : source.splitReadingPayloads(sealedRanges, period, Map.of())) {
          inputPaths.add(chunk.path());
          additions.readings().add(chunk);
        }
      }
      additions.inputPaths().addAll(inputPaths);
      marketEntries.addAll(additions.marketEntries());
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
              additions.ranges(),
              previous.map(Previous::summary),
              lineWorkers);
      return new Result(revision, inputs, marketEntries, totals, additions);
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
