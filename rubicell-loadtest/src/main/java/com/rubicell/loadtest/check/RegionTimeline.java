package com.rubicell.loadtest.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The journaled setpoint columns of one region, joined with what clients observed of them. */
final class RegionTimeline {
  /** An instruction that is current for this long must have reached a reachable battery. */
  private static final long SEND_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** One column, with the operator's record of its instruction. */
  static final class ColumnState {
    final SetpointColumn column;
    final @Nullable InstructionRecord record;
    final boolean[] applied;
    final boolean[] continued;
    final LongAccumulator firstReceiptNanos = new LongAccumulator(Math::min, Long.MAX_VALUE / 2);

    /** The span that the operator was told the instruction has in this region. */
    Span span = new Span(0, 0);

    /** The entry that started the column's instruction in the region, or that stopped it. */
    long startIndex;

    /**
     * When the operator received the acknowledgement of the entry {@link #startIndex}, if it has
     * one.
     */
    long acknowledgedNanos = Long.MAX_VALUE;

    /** When the operator received the acknowledgement of the instruction's cancellation, if any. */
    long cancelledNanos = Long.MAX_VALUE;

    /** The time after which no battery may start this column. */
    long supersededNanos = Long.MAX_VALUE;

    private ColumnState(SetpointColumn column, @Nullable InstructionRecord record) {
      this.column = column;
      this.record = record;
      applied = new boolean[column.initialWatts().length];
      continued = new boolean[applied.length];
    }

    boolean isResplit() {
      return column.entryIndex() != column.instructionIndex();
    }

    /** Returns whether this column is in a booking's own entry, and so is never sent. */
    boolean isProvisional() {
      return !isResplit()
          && record != null
          && record.answer().ownSpan().startMillis() > column.timeMillis();
    }

    /** Returns a time that is not before the end of {@link #span}, if the span is known. */
    long computeSpanEndNanos() {
      return record == null
          ? Long.MAX_VALUE
          : Math.max(record.computeStartNanos(), record.answeredNanos())
              + MILLISECONDS.toNanos(span.endMillis() - record.answer().ownSpan().startMillis());
    }

    boolean hasFutureStart() {
      return record != null && record.instruction().startDelayMillis() > 0;
    }
  }

  private final Long2ObjectMap<ColumnState> columns = new Long2ObjectOpenHashMap<>();
  private final Map<Long, Long> startIndexByInstruction = new HashMap<>();
  private final BitSet connectedOffsets = new BitSet();

  static Map<String, RegionTimeline> createTimelines(
      PublishedJournal journal, List<InstructionRecord> records, AcknowledgedSpans spans) {
    Map<Long, InstructionRecord> recordsByIndex = indexAcceptedRecords(records);
    Map<String, Long> cancelledNanosById = new HashMap<>();
    recordsByIndex.values().stream()
        .filter(record -> record.instruction().isCancellation())
        .forEach(
            record ->
                cancelledNanosById.merge(
                    record.instruction().cancelledId(), record.answeredNanos(), Math::min));
    Map<String, RegionTimeline> timelines = new HashMap<>();
    for (SetpointColumn column : journal.columns()) {
      RegionTimeline timeline =
          timelines.computeIfAbsent(column.regionId(), _ -> new RegionTimeline());
      InstructionRecord record = recordsByIndex.get(column.instructionIndex());
      var state = new ColumnState(column, record);
      timeline.columns.put(column.entryIndex(), state);
      state.span = spans.getSpan(column);
      boolean isStop =
          state.isResplit() && !column.hasPower() && column.timeMillis() >= state.span.endMillis();
      state.startIndex =
          isStop || state.isProvisional()
              ? column.entryIndex()
              : timeline.startIndexByInstruction.computeIfAbsent(
                  column.instructionIndex(), _ -> column.entryIndex());
      InstructionRecord entryRecord = recordsByIndex.get(state.startIndex);
      if (entryRecord != null) {
        state.acknowledgedNanos = entryRecord.answeredNanos();
      }
      if (record != null && column.hasPower()) {
        state.cancelledNanos =
            cancelledNanosById.getOrDefault(record.instruction().instructionId(), Long.MAX_VALUE);
      }
    }
    return timelines;
  }

  static Map<Long, InstructionRecord> indexAcceptedRecords(List<InstructionRecord> records) {
    Map<Long, InstructionRecord> recordsByIndex = new HashMap<>();
    records.stream()
        .filter(InstructionRecord::isAccepted)
        .forEach(record -> recordsByIndex.putIfAbsent(record.answer().index(), record));
    return recordsByIndex;
  }

  @Nullable ColumnState findColumn(long entryIndex) {
    return columns.get(entryIndex);
  }

  boolean hasFutureStart() {
    return columns.values().stream().anyMatch(ColumnState::hasFutureStart);
  }

  /** Notes that the battery at {@code offset} was connected throughout the run. */
  void markConnected(int offset) {
    connectedOffsets.set(offset);
  }

  /**
   * Instructions are ordered by the entries that start them. An instruction or cancellation
   * supersedes older ones when it is acknowledged. One with a future start does so when its
   * starting re-split passes the barrier. No client observes that, but it is at most one delivery
   * window after the re-split's commit, which precedes its first receipt by a battery.
   */
  void computeSupersessionTimes(CheckOptions options) {
    long windowNanos = MILLISECONDS.toNanos(options.settings().deliveryWindowMillis());
    long clockErrorNanos = MILLISECONDS.toNanos(options.clockErrorMillis());
    NavigableMap<Long, Long> nanosByStartIndex = new TreeMap<>();
    for (ColumnState state : columns.values()) {
      if (state.record != null && !state.isProvisional()) {
        long nanos =
            state.acknowledgedNanos == Long.MAX_VALUE
                ? state.firstReceiptNanos.get() + windowNanos
                : state.acknowledgedNanos;
        nanosByStartIndex.merge(state.startIndex, nanos, Math::min);
      }
    }
    long earliestNanos = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : nanosByStartIndex.descendingMap().entrySet()) {
      earliestNanos = Math.min(earliestNanos, entry.getValue());
      entry.setValue(earliestNanos);
    }
    for (ColumnState state : columns.values()) {
      Map.Entry<Long, Long> newer = nanosByStartIndex.higherEntry(state.startIndex);
      long nanos =
          Math.min(state.cancelledNanos, newer == null ? Long.MAX_VALUE : newer.getValue());
      state.supersededNanos = nanos == Long.MAX_VALUE ? nanos : nanos + clockErrorNanos;
    }
  }

  /** Compares the journal's delivery records with the setpoints that batteries applied. */
  void checkDelivery(long endNanos, Violations violations) {
    for (ColumnState state : columns.values()) {
      SetpointColumn column = state.column;
      for (int offset = 0; offset < state.applied.length; offset++) {
        boolean isApplied = state.applied[offset];
        if ((isApplied ? column.notApplied() : column.applied()).get(offset)) {
          violations.add(
              Kind.P1_WRONG_DELIVERY_RECORD,
              "entry "
                  + column.entryIndex()
                  + ", "
                  + column.regionId()
                  + ", offset "
                  + offset
                  + ": the battery "
                  + (isApplied ? "applied" : "did not apply")
                  + " it, and the journal records the opposite");
        }
      }
    }
    checkInstructionsAreSent(endNanos, violations);
  }

  /**
   * A stop of the whole region never counts as sending its instruction. One battery's 0 W counts
   * only if the instruction gave no power to a battery that stayed connected.
   */
  private void checkInstructionsAreSent(long endNanos, Violations violations) {
    Set<Long> reachableInstructions = new HashSet<>();
    for (ColumnState state : columns.values()) {
      if (!state.isProvisional() && state.column.nonZero().intersects(connectedOffsets)) {
        reachableInstructions.add(state.column.instructionIndex());
      }
    }
    Set<Long> appliedInstructions = new HashSet<>();
    for (ColumnState state : columns.values()) {
      SetpointColumn column = state.column;
      IntStream offsets =
          reachableInstructions.contains(column.instructionIndex())
              ? column.nonZero().stream()
              : IntStream.range(0, state.applied.length);
      if (column.hasPower()
          && offsets.anyMatch(offset -> state.applied[offset] || state.continued[offset])) {
        appliedInstructions.add(column.instructionIndex());
      }
    }
    for (ColumnState state : columns.values()) {
      if (!reachableInstructions.isEmpty()
          && !appliedInstructions.contains(state.column.instructionIndex())
          && isSendOverdue(state, endNanos)) {
        violations.add(
            Kind.P1_UNSENT,
            "no battery in " + state.column.regionId() + " applied " + state.record);
      }
    }
  }

  private static boolean isSendOverdue(ColumnState state, long endNanos) {
    InstructionRecord record = state.record;
    if (record == null || state.isResplit() || !state.column.hasPower()) {
      return false;
    }
    long startNanos = record.computeStartNanos();
    long replacedNanos = state.supersededNanos;
    Span ownSpan = record.answer().ownSpan();
    if (state.isProvisional()) {
      replacedNanos =
          startNanos + MILLISECONDS.toNanos(state.span.endMillis() - ownSpan.startMillis());
      startNanos += MILLISECONDS.toNanos(state.span.startMillis() - ownSpan.startMillis());
    }
    long currentUntilNanos = Math.min(Math.min(endNanos, record.computeEndNanos()), replacedNanos);
    return currentUntilNanos - Math.max(startNanos, record.answeredNanos()) > SEND_TIMEOUT_NANOS;
  }
}
