package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotals;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.MarketInputs;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.period.StatementBuilder;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement.SealReference;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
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

  /**
   * The totals of a period's readings of the seconds before {@code endSecond}, under {@code
   * inputs}.
   */
  record SummedSeconds(PeriodInputs inputs, ReadingTotals totals, int endSecond) {
    boolean holdsUnder(PeriodInputs laterInputs) {
      return inputs.agreesWith(laterInputs, endSecond);
    }
  }

  /** The totals of a period's readings up to an index in each metering journal. */
  record PartialTotals(SummedSeconds summed, Map<Integer, Long> lastIndexByJournal) {}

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
   * @param previousTotals those of the previous revision
   */
  record Additions(
      List<JournalRange> ranges,
      List<String> inputPaths,
      List<Entry> marketEntries,
      List<PayloadChunk> readings,
      BatteryTotals previousTotals) {}

  record Result(
      Revision revision,
      PeriodInputs inputs,
      List<Entry> marketEntries,
      ReadingTotals totals,
      BatteryTotals batteryTotals,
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
      var ranges = new ArrayList<JournalRange>();
      var inputPaths = new LinkedHashSet<String>();
      var newMarketEntries = new ArrayList<Entry>();
      var readingsBySeal = new ArrayList<List<PayloadChunk>>();
      for (SealedRanges sealedRanges : inputSeals) {
        List<PayloadChunk> marketChunks =
            source.splitPayloads(sealedRanges, JournalIds.DISPATCH, period, 0);
        marketChunks.forEach(
            chunk -> addMarketEntries(source.getReader(), chunk, newMarketEntries));
        readingsBySeal.add(source.splitReadingPayloads(sealedRanges, period));
        ranges.addAll(sealedRanges.ranges());
        inputPaths.addAll(sealedRanges.listHeaderPaths());
        marketChunks.forEach(chunk -> inputPaths.add(chunk.path()));
        readingsBySeal.getLast().forEach(chunk -> inputPaths.add(chunk.path()));
      }
      if (previous.isPresent()) {
        newMarketEntries.removeIf(entry -> MarketInputs.isFinalAtClose(entry.header().type()));
      }
      var marketEntries = new ArrayList<>(previous.map(Previous::marketEntries).orElse(List.of()));
      marketEntries.addAll(newMarketEntries);
      PeriodInputs inputs =
          PeriodInputs.create(
              period,
              registry,
              closingInputs,
              marketEntries,
              source.getWorkers().selectPool(closingInputs.inputs().size()));
      Optional<PartialTotals> validPartial =
          partial.filter(totals -> totals.summed().holdsUnder(inputs));
      ReadingTotals totals =
          previous
              .map(state -> state.totalsFactory().apply(inputs))
              .or(() -> validPartial.map(valid -> valid.summed().totals().transferTo(inputs)))
              .orElseGet(() -> new ReadingTotals(inputs));
      Supplier<StatementBuilder.Preparation> preparation =
          source
              .getWorkers()
              .selectPool(inputs.countLines())
              .startTask(() -> StatementBuilder.Preparation.create(inputs));
      var additions =
          new Additions(
              ranges,
              List.copyOf(inputPaths),
              newMarketEntries,
              readingsBySeal.stream().flatMap(List::stream).toList(),
              previous
                  .map(state -> totals.finishRevision(state.batteryCount()))
                  .orElse(BatteryTotals.EMPTY));
      Map<Integer, Long> summedIndexByJournal =
          validPartial.map(PartialTotals::lastIndexByJournal).orElse(Map.of());
      for (List<PayloadChunk> chunks : readingsBySeal) {
        addReadings(skipEntries(chunks, summedIndexByJournal), inputs, totals);
      }
      int batteryCount = inputs.fleet().getBatteryCount();
      BatteryTotals batteryTotals = totals.finishRevision(batteryCount);
      Supplier<BatteryTotalsCsv> csv =
          source
              .getWorkers()
              .selectPool(batteryCount)
              .startTask(() -> BatteryTotalsCsv.encodeTotals(inputs.fleet(), batteryTotals));
      Revision revision =
          StatementBuilder.buildRevision(
              preparation.get(),
              totals,
              batteryTotals,
              csv,
              new SealReference(yieldingSeal.seal().number(), yieldingSeal.header().computeHash()),
              ranges,
              previous.map(Previous::summary),
              source.getWorkers().selectPool(Math.max(inputs.countLines(), batteryCount)));
      return new Result(revision, inputs, marketEntries, totals, batteryTotals, additions);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw yieldingSeal.createError("period " + period + " cannot be settled: " + e.getMessage());
    }
  }

  static void addMarketEntries(
      SealedFileReader reader, PayloadChunk chunk, List<Entry> marketEntries) {
    reader.readPayloads(
        chunk,
        (header, buffer) -> {
          var entry = new Entry(header, Arrays.copyOf(buffer, header.payloadLength()));
          DispatchEntry.decode(entry).ifPresent(_ -> marketEntries.add(entry));
        });
  }

  /** Removes the entries up to each journal's index. */
  private static List<PayloadChunk> skipEntries(
      List<PayloadChunk> chunks, Map<Integer, Long> lastIndexByJournal) {
    var remaining = new ArrayList<PayloadChunk>();
    for (PayloadChunk chunk : chunks) {
      List<EntryHeader> headers = chunk.headers();
      long lastIndex = lastIndexByJournal.getOrDefault(headers.getFirst().journalId(), 0L);
      long fileOffset = chunk.fileOffset();
      int start = 0;
      for (; start < headers.size() && headers.get(start).index() <= lastIndex; start++) {
        fileOffset += headers.get(start).payloadLength();
      }
      if (start < headers.size()) {
        remaining.add(
            new PayloadChunk(chunk.path(), fileOffset, headers.subList(start, headers.size())));
      }
    }
    return remaining;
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
              totals.addBatch(header.journalId() - JournalIds.forShard(0), header.index(), batch);
            });
  }
}
