package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotals;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.MarketInputs;
import com.rubicell.settlement.period.MeterCorrections;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.period.StatementBuilder;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement.SealReference;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Computes the revisions of one period. Settlers continue from a saved state, and the verifier
 * starts from revision 0, so both run the same steps.
 */
record PeriodReplay(JournalSource source, long period, CarriedInputs closingInputs) {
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
   * @param totalsFactory returns the totals of its original readings, for the correction's inputs.
   *     It is called once.
   * @param correctedTotals those of its corrected readings, if it has any and they are in memory
   */
  record Previous(
      Revision.Summary summary,
      List<Entry> marketEntries,
      int batteryCount,
      Function<PeriodInputs, ReadingTotals> totalsFactory,
      Optional<ReadingTotals> correctedTotals) {}

  /**
   * What a revision adds to the previous one.
   *
   * @param inputPaths the header and payload files
   * @param previousTotals those of the previous revision
   * @param isSummedAgain whether the totals are not those of the previous revision plus {@code
   *     readings}
   */
  record Additions(
      List<JournalRange> ranges,
      List<String> inputPaths,
      List<Entry> marketEntries,
      List<PayloadChunk> readings,
      BatteryTotals previousTotals,
      boolean isSummedAgain) {}

  record Result(
      Revision revision,
      PeriodInputs inputs,
      List<Entry> marketEntries,
      ReadingTotals totals,
      Optional<ReadingTotals> correctedTotals,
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
          totals::transferTo,
          correctedTotals);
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
      PeriodInputs inputs = createInputs(registry, marketEntries);
      Optional<PartialTotals> validPartial =
          partial.filter(totals -> totals.summed().holdsUnder(inputs));
      var summer = new ReadingSummer(source, inputs);
      List<JournalRange> previousRanges =
          previous.map(state -> state.summary().ranges()).orElse(List.of());
      // A revised baseline can change a second's direction, and so the sums that its readings are
      // in.
      boolean isSummedAgain =
          previous.isPresent()
              && countEntries(newMarketEntries, DispatchEntryType.MEASUREMENT_REVISION) > 0
              && !createInputs(registry, previous.get().marketEntries())
                  .agreesWith(inputs, inputs.interval().seconds());
      Optional<Previous> reusable = isSummedAgain ? Optional.empty() : previous;
      ReadingTotals totals =
          reusable
              .map(state -> state.totalsFactory().apply(inputs))
              .or(() -> validPartial.map(valid -> valid.summed().totals().transferTo(inputs)))
              .orElseGet(() -> summer.sumReadings(previousRanges, MeterCorrections.NONE));
      Supplier<StatementBuilder.Preparation> preparation =
          source
              .getWorkers()
              .selectPool(inputs.countLines())
              .startTask(() -> StatementBuilder.Preparation.create(inputs));
      Optional<ReadingTotals> previousCorrected =
          reusable
              .flatMap(Previous::correctedTotals)
              .map(sums -> sums.transferTo(inputs))
              .or(() -> previous.flatMap(state -> sumCorrectedReadings(state, summer)));
      BatteryTotals previousTotals =
          previous.isPresent()
              ? previousCorrected.orElse(totals).finishRevision(previous.get().batteryCount())
              : BatteryTotals.EMPTY;
      long previousDuplicateCount = previous.isPresent() ? totals.countRegularDuplicates() : 0;
      Map<Integer, Long> summedIndexByJournal =
          validPartial.map(PartialTotals::lastIndexByJournal).orElse(Map.of());
      MeterCorrections corrections = inputs.meterCorrections();
      Optional<ReadingTotals> corrected =
          corrections.isEmpty()
              ? Optional.empty()
              : previousCorrected
                  .filter(sums -> sums.getCorrections().hasSameEffect(corrections))
                  .or(() -> Optional.of(summer.sumReadings(previousRanges, corrections)));
      for (List<PayloadChunk> chunks : readingsBySeal) {
        summer.addReadings(skipEntries(chunks, summedIndexByJournal), totals);
        corrected.ifPresent(sums -> summer.addReadings(chunks, sums));
      }
      if (inputs.ranksReadingsByTime()
          && ReadingSummer.hasNewDuplicates(totals, previousDuplicateCount)) {
        List<JournalRange> allRanges =
            Stream.concat(previousRanges.stream(), ranges.stream()).toList();
        totals = summer.sumInTimeOrder(allRanges, MeterCorrections.NONE);
        corrected = corrected.map(_ -> summer.sumInTimeOrder(allRanges, corrections));
        isSummedAgain = true;
      } else if (validPartial.isPresent()
          && inputs.fleet().isRebalanced()
          && totals.getDuplicateCount() > 0) {
        // Partial totals take the shards in turns, so they may have counted another shard's copy.
        return replayRevision(yieldingSeal, inputSeals, registry, previous, Optional.empty());
      }
      var additions =
          new Additions(
              ranges,
              List.copyOf(inputPaths),
              newMarketEntries,
              readingsBySeal.stream().flatMap(List::stream).toList(),
              previousTotals,
              isSummedAgain);
      int batteryCount = inputs.fleet().getBatteryCount();
      BatteryTotals batteryTotals = corrected.orElse(totals).finishRevision(batteryCount);
      Supplier<BatteryTotalsCsv> csv =
          source
              .getWorkers()
              .selectPool(batteryCount)
              .startTask(() -> BatteryTotalsCsv.encodeTotals(inputs.fleet(), batteryTotals));
      Revision revision =
          StatementBuilder.buildRevision(
              preparation.get(),
              corrected.orElse(totals),
              totals,
              batteryTotals,
              csv,
              new SealReference(yieldingSeal.seal().number(), yieldingSeal.header().computeHash()),
              ranges,
              previous.map(Previous::summary),
              source.getWorkers().selectPool(Math.max(inputs.countLines(), batteryCount)));
      return new Result(
          revision, inputs, marketEntries, totals, corrected, batteryTotals, additions);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw yieldingSeal.createError("period " + period + " cannot be settled: " + e.getMessage());
    }
  }

  PeriodInputs createInputs(Registry registry, List<Entry> marketEntries) {
    return PeriodInputs.create(
        period,
        registry,
        closingInputs,
        marketEntries,
        source.getWorkers().selectPool(closingInputs.inputs().size()));
  }

  private static long countEntries(List<Entry> entries, DispatchEntryType type) {
    return entries.stream().filter(entry -> entry.header().type() == type.getNumber()).count();
  }

  /** Only the totals of the original readings are saved, so a settler sums these again. */
  private static Optional<ReadingTotals> sumCorrectedReadings(
      Previous previous, ReadingSummer summer) {
    PeriodInputs inputs = summer.inputs();
    long entryCount = countEntries(previous.marketEntries(), DispatchEntryType.METER_CORRECTION);
    MeterCorrections corrections =
        MeterCorrections.create(
            inputs.meterCorrections().getEntries().stream().limit(entryCount).toList(),
            inputs.interval(),
            inputs.fleet());
    return corrections.isEmpty()
        ? Optional.empty()
        : Optional.of(summer.sumReadings(previous.summary().ranges(), corrections));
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
}
