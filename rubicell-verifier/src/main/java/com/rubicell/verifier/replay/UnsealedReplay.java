package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.ReadingTotals;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SpoolCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replays the next seal's entries as they arrive, so that the seal leaves only the last minute.
 *
 * <p>No instruction starts before its entry's time. Once the dispatch replay has passed a reading's
 * second and its attribution grace, no later entry can change that reading's class, so it is
 * summed. The results count only if the replayed entries turn out to be a prefix of the sealed
 * ranges.
 */
final class UnsealedReplay {
  /** Each step rebuilds the period's schedules, which costs about as much as summing 15 s. */
  private static final long STEP_MILLIS = 15_000;

  /** How far a reading's second may end after the time of its entry. */
  static final long READING_LEAD_MILLIS = 10_000;

  /** A longer step, as after a restart, repays the totals that each further thread needs. */
  private static final long BACKLOG_MILLIS = 120_000;

  private static final int CHUNK_ENTRY_COUNT = 16;

  private final JournalSource source;
  private final RangeSpool spool;
  private final long sealNumber;
  private final DispatchReplay dispatch;
  private final Registry registry;

  /** By journal id. */
  private final List<SpoolCursor> cursors = new ArrayList<>();

  private final List<Entry> marketEntries = new ArrayList<>();
  private @Nullable SpoolCursor marketCursor;
  private Optional<PeriodReplay.SummedSeconds> summed = Optional.empty();
  private int appliedRegistryEntryCount;
  private long lastStepMillis;

  /** Continues from {@code previousSeal}, and applies further entries to its {@code registry}. */
  UnsealedReplay(
      JournalSource source, RangeSpool spool, Optional<Seal> previousSeal, Registry registry) {
    this.source = source;
    this.spool = spool;
    this.registry = registry;
    sealNumber = spool.getLastSealNumber() + 1;
    dispatch = DispatchReplay.startAfter(source, previousSeal);
    cursors.add(spool.openCursor(JournalIds.DISPATCH, EntryHeader.NO_PERIOD));
  }

  /** Replays what has arrived. After any exception the instance must be discarded. */
  void replayNewEntries() throws IOException {
    SpoolCursor cursor = cursors.getFirst();
    while (dispatch.findOpenPeriod().isEmpty()) {
      long nextIndex = cursor.getLastIndex() + 1;
      Optional<PayloadChunk> chunk = cursor.advanceWhile(header -> header.index() == nextIndex);
      if (chunk.isEmpty()) {
        return;
      }
      dispatch.applyChunk(SpoolCursor.CHUNK_READER, chunk.get());
    }
    PeriodInterval interval = dispatch.findOpenPeriod().orElseThrow();
    // Entries after the period's end may lie beyond the cut.
    long endMillis = interval.toMillis(interval.seconds());
    cursor
        .advanceWhile(header -> header.timeMillis() < endMillis)
        .ifPresent(chunk -> dispatch.applyChunk(SpoolCursor.CHUNK_READER, chunk));
    updateRegistry();
    if (cursor.getPassedHeaders().isEmpty()) {
      return;
    }

    long timeMillis = cursor.getPassedHeaders().getLast().timeMillis();
    long startMillis =
        Math.max(interval.toMillis(0), cursor.getPassedHeaders().getFirst().timeMillis());
    if (timeMillis < Math.max(startMillis, lastStepMillis) + STEP_MILLIS) {
      return;
    }
    long finalUntilMillis =
        timeMillis
            - (long) registry.findRuleset(interval.period()).attributionGraceS()
                * PeriodInterval.MILLIS_PER_SECOND;
    // The readings in earlier seals' ranges come first, and they reach up to this range's start.
    if (finalUntilMillis - READING_LEAD_MILLIS > startMillis) {
      boolean isBacklog = timeMillis - Math.max(startMillis, lastStepMillis) > BACKLOG_MILLIS;
      lastStepMillis = timeMillis;
      sumReadings(interval.period(), finalUntilMillis, isBacklog);
    }
  }

  /** Returns whether everything that was replayed is in {@code sealedRanges}. */
  boolean isPrefixOf(SealedRanges sealedRanges) {
    List<List<EntryHeader>> headers = source.readHeaders(sealedRanges);
    for (int journal = 0; journal < cursors.size(); journal++) {
      if (!cursors
          .get(journal)
          .isPrefixOf(journal < headers.size() ? headers.get(journal) : List.of())) {
        return false;
      }
    }
    return sealedRanges.seal().number() == sealNumber;
  }

  /** Completes the dispatch range. */
  DispatchReplay.Result finishDispatch(SealedRanges sealedRanges) {
    return DispatchReplay.finishRange(
        source, sealedRanges, () -> dispatch, cursors.getFirst().getLastIndex());
  }

  /** Returns the registry, if it has every registry entry of the dispatch replay. */
  Optional<Registry> findCompleteRegistry() {
    return appliedRegistryEntryCount == dispatch.getRegistryEntries().size()
        ? Optional.of(registry)
        : Optional.empty();
  }

  /** Returns what was summed of the first period that the seal closes. */
  Optional<PeriodReplay.PartialTotals> findTotals() {
    var lastIndexByJournal = new HashMap<Integer, Long>();
    for (int journal = JournalIds.forShard(0); journal < cursors.size(); journal++) {
      lastIndexByJournal.put(journal, cursors.get(journal).getLastIndex());
    }
    return summed.map(seconds -> new PeriodReplay.PartialTotals(seconds, lastIndexByJournal));
  }

  private void updateRegistry() {
    List<Entry> entries = dispatch.getRegistryEntries();
    for (; appliedRegistryEntryCount < entries.size(); appliedRegistryEntryCount++) {
      Entry entry = entries.get(appliedRegistryEntryCount);
      registry.applyPayload(entry.header(), DispatchEntry.decode(entry).orElseThrow());
    }
  }

  private void sumReadings(long period, long finalUntilMillis, boolean isBacklog)
      throws IOException {
    var carried = dispatch.getResult().closingInputs();
    var earlierReadings = new ArrayList<PayloadChunk>();
    if (marketCursor == null) {
      marketCursor = spool.openCursor(JournalIds.DISPATCH, period);
      for (long earlySeal : carried.listEarlySeals(period)) {
        SealedRanges ranges = source.readSeal(earlySeal);
        for (PayloadChunk chunk : source.splitPayloads(ranges, JournalIds.DISPATCH, period, 0)) {
          PeriodReplay.addMarketEntries(source.getReader(), chunk, marketEntries);
        }
        earlierReadings.addAll(source.splitReadingPayloads(ranges, period));
      }
    }
    marketCursor
        .advanceWhile(header -> header.index() <= cursors.getFirst().getLastIndex())
        .ifPresent(
            chunk -> PeriodReplay.addMarketEntries(SpoolCursor.CHUNK_READER, chunk, marketEntries));
    PeriodInputs inputs =
        PeriodInputs.create(period, registry, carried, marketEntries, new WorkerPool(1));
    if (summed.isPresent() && !summed.get().holdsUnder(inputs)) {
      summed = Optional.empty();
      marketCursor = null;
      marketEntries.clear();
      cursors.subList(JournalIds.forShard(0), cursors.size()).clear();
      return;
    }
    int endSecond = inputs.interval().floorToOffset(finalUntilMillis);
    summed =
        Optional.of(
            new PeriodReplay.SummedSeconds(
                inputs,
                summed
                    .map(seconds -> seconds.totals().transferTo(inputs))
                    .orElseGet(() -> new ReadingTotals(inputs)),
                endSecond));
    // A reading from endSecond on fails the replay, because its class may still change.
    ReadingTotals totals = summed.orElseThrow().totals();
    new ReadingSummer(source, inputs, source.getReader(), endSecond)
        .addInOrder(earlierReadings, totals);
    while (cursors.size() < spool.getJournalCount()) {
      cursors.add(spool.openCursor(cursors.size(), period));
    }
    var chunks = new ArrayList<PayloadChunk>();
    for (SpoolCursor cursor : cursors.subList(JournalIds.forShard(0), cursors.size())) {
      cursor
          .advanceWhile(header -> header.timeMillis() <= finalUntilMillis - READING_LEAD_MILLIS)
          .ifPresent(chunk -> chunks.addAll(chunk.split(CHUNK_ENTRY_COUNT)));
    }
    var summer = new ReadingSummer(source, inputs, SpoolCursor.CHUNK_READER, endSecond);
    if (isBacklog) {
      summer.addReadings(chunks, totals);
    } else {
      summer.addInOrder(chunks, totals);
    }
  }
}
