package com.rubicell.settlement.period;

import com.rubicell.model.reading.ReadingBatch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * A period's batches of early readings under the baseline rule. They are counted after all others,
 * and are kept so that they can be taken back before further readings are added. Not thread-safe.
 */
final class EarlyReadings {
  private final int periodSeconds;
  private final List<Batch> batches = new ArrayList<>();
  private boolean areCounted;

  /**
   * @param entryIndex orders a shard's batches. Those with equal values keep their order.
   * @param countedOffsets the {@link BitSet} of the readings that count
   */
  record Batch(int shard, long entryIndex, byte[] payload, byte[] countedOffsets) {}

  /** Receives one reading. */
  @FunctionalInterface
  interface Visitor {
    /** Returns whether the reading counts from now on. */
    boolean visitReading(
        int battery, int secondOffset, int joules, long instructionIndex, boolean isCounted);
  }

  EarlyReadings(int periodSeconds) {
    this.periodSeconds = periodSeconds;
  }

  void addBatch(int shard, long entryIndex, byte[] payload) {
    batches.add(new Batch(shard, entryIndex, payload, new byte[0]));
  }

  /** Neither instance's readings may be counted. */
  void addAll(EarlyReadings other) {
    batches.addAll(other.batches);
  }

  /** Returns whether two of the readings have the same battery and second. */
  boolean hasRepetition() {
    var keys = new LongOpenHashSet();
    var readings = new ReadingBatch();
    for (Batch batch : batches) {
      readings.decode(batch.payload(), periodSeconds);
      for (int i = 0; i < readings.getReadingCount(); i++) {
        if (!keys.add(
            (long) readings.getBatteryIndexes()[i] * periodSeconds
                + readings.getSecondOffsets()[i])) {
          return true;
        }
      }
    }
    return false;
  }

  boolean areCounted() {
    return areCounted;
  }

  /**
   * Returns the batches without their indexes, so that they precede every batch that their shard
   * adds.
   */
  List<Batch> captureSnapshot() {
    return batches.stream()
        .map(batch -> new Batch(batch.shard(), 0, batch.payload(), batch.countedOffsets()))
        .toList();
  }

  /** Fills an empty instance with batches that were counted. */
  void restoreSnapshot(List<Batch> snapshot) {
    batches.addAll(snapshot);
    areCounted = true;
  }

  /** Visits every reading by shard and entry, and then sets the result of {@link #areCounted}. */
  void visitReadings(Visitor visitor, boolean leavesCounted) {
    batches.sort(Comparator.comparingInt(Batch::shard).thenComparingLong(Batch::entryIndex));
    var readings = new ReadingBatch();
    batches.replaceAll(batch -> visitBatch(batch, readings, visitor));
    areCounted = leavesCounted;
  }

  private Batch visitBatch(Batch batch, ReadingBatch readings, Visitor visitor) {
    readings.decode(batch.payload(), periodSeconds);
    BitSet counted = BitSet.valueOf(batch.countedOffsets());
    for (int group = 0; group < readings.getGroupCount(); group++) {
      for (int i = readings.getGroupStart(group); i < readings.getGroupEnd(group); i++) {
        counted.set(
            i,
            visitor.visitReading(
                readings.getBatteryIndexes()[i],
                readings.getSecondOffsets()[i],
                readings.getEnergyJoules()[i],
                readings.getInstructionIndex(group),
                counted.get(i)));
      }
    }
    return new Batch(batch.shard(), batch.entryIndex(), batch.payload(), counted.toByteArray());
  }
}
