package com.rubicell.simulator.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.rubicell.simulator.check.PublishedJournal.SetpointColumn;
import com.rubicell.simulator.check.Violations.Kind;
import com.rubicell.simulator.history.InstructionRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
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
    final LongAccumulator firstReceiptNanos = new LongAccumulator(Math::min, Long.MAX_VALUE / 2);

    /** The time after which no battery may start this column. */
    long supersededNanos = Long.MAX_VALUE;

    private ColumnState(SetpointColumn column, @Nullable InstructionRecord record) {
      this.column = column;
      this.record = record;
      applied = new boolean[column.initialWatts().length];
    }

    boolean isResplit() {
      return column.entryIndex() != column.instructionIndex();
    }

    boolean hasFutureStart() {
      return record != null && record.instruction().startDelayMillis() > 0;
    }
  }

  private final Long2ObjectMap<ColumnState> columns = new Long2ObjectOpenHashMap<>();
  private boolean isReachable;

  static Map<String, RegionTimeline> createTimelines(
      PublishedJournal journal, List<InstructionRecord> records) {
    Map<Long, InstructionRecord> recordsByIndex = indexAcceptedRecords(records);
    Map<String, RegionTimeline> timelines = new HashMap<>();
    for (SetpointColumn column : journal.columns()) {
      RegionTimeline timeline =
          timelines.computeIfAbsent(column.regionId(), _ -> new RegionTimeline());
      timeline.columns.put(
          column.entryIndex(),
          new ColumnState(column, recordsByIndex.get(column.instructionIndex())));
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

  /** Notes that a dispatchable battery of this region was connected throughout the run. */
  void markReachable() {
    isReachable = true;
  }

  /**
   * An instruction supersedes older ones when it is acknowledged. One with a future start does so
   * when its starting re-split passes the barrier. No client observes that, but it is at most one
   * delivery window after the re-split's commit, which precedes its first receipt by a battery.
   */
  void computeSupersessionTimes(CheckOptions options) {
    long windowNanos = MILLISECONDS.toNanos(options.settings().deliveryWindowMillis());
    NavigableMap<Long, Long> nanosByInstruction = new TreeMap<>();
    for (ColumnState state : columns.values()) {
      if (state.record != null) {
        long nanos =
            state.hasFutureStart()
                ? state.firstReceiptNanos.get() + windowNanos
                : state.record.answeredNanos();
        nanosByInstruction.merge(state.column.instructionIndex(), nanos, Math::min);
      }
    }
    long earliestNanos = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : nanosByInstruction.descendingMap().entrySet()) {
      earliestNanos = Math.min(earliestNanos, entry.getValue());
      entry.setValue(earliestNanos + MILLISECONDS.toNanos(options.clockErrorMillis()));
    }
    for (ColumnState state : columns.values()) {
      Map.Entry<Long, Long> newer = nanosByInstruction.higherEntry(state.column.instructionIndex());
      state.supersededNanos = newer == null ? Long.MAX_VALUE : newer.getValue();
    }
  }

  /** Compares the journal's delivery records with the setpoints that batteries applied. */
  void checkDelivery(long endNanos, Violations violations) {
    Set<Long> appliedInstructions = new HashSet<>();
    for (ColumnState state : columns.values()) {
      SetpointColumn column = state.column;
      boolean isAnyApplied = false;
      for (int offset = 0; offset < state.applied.length; offset++) {
        boolean isApplied = state.applied[offset];
        isAnyApplied |= isApplied;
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
      if (isAnyApplied) {
        appliedInstructions.add(column.instructionIndex());
      }
    }
    for (ColumnState state : columns.values()) {
      if (isReachable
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
    long expiryNanos = record.computeEndNanos();
    long currentUntilNanos = Math.min(Math.min(endNanos, expiryNanos), state.supersededNanos);
    return currentUntilNanos - Math.max(startNanos, record.answeredNanos()) > SEND_TIMEOUT_NANOS;
  }
}
