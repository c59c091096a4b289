package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.metering.EarlyReading;
import com.rubicell.metering.EarlyReadingChange;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the unsealed readings of a shard refer to in the dispatch journal, which may have lost more
 * than the shard.
 */
final class ShardTail {
  private final int periodSeconds;
  private final long lastDispatchIndex;
  private final long lastDispatchSecond;
  private final ReadingBatch batch = new ReadingBatch();

  /** Each entry that names a higher battery index than all before it. */
  private final NavigableMap<Integer, Long> entryIndexByMaxBattery = new TreeMap<>();

  private final BitSet batteryIndexes = new BitSet();

  /** The batteries that name an instruction after the dispatch journal's end. */
  private final BitSet laterInstructionBatteries = new BitSet();

  /** Those of them that name one for a second in which it cannot have existed. */
  private final BitSet unreliableBatteries = new BitSet();

  private long discardedReadingCount;

  ShardTail(int periodSeconds, long lastDispatchIndex, long lastDispatchMillis) {
    this.periodSeconds = periodSeconds;
    this.lastDispatchIndex = lastDispatchIndex;
    this.lastDispatchSecond = lastDispatchMillis / 1000;
  }

  void addEntry(Entry entry) {
    if (entry.header().type() == EarlyReadingChange.ENTRY_TYPE) {
      for (EarlyReading reading : EarlyReadingChange.decode(entry.payload()).added()) {
        recordBatteryIndex(entry, reading.batteryIndex());
        batteryIndexes.set(reading.batteryIndex());
        recordInstruction(reading.batteryIndex(), reading.second(), reading.instructionIndex());
      }
    }
    if (entry.header().type() != ReadingBatch.ENTRY_TYPE) {
      return;
    }
    batch.decode(entry.payload(), periodSeconds);
    int maxBatteryIndex =
        Arrays.stream(batch.getBatteryIndexes(), 0, batch.getReadingCount()).max().orElse(-1);
    recordBatteryIndex(entry, maxBatteryIndex);
    for (int row = 0; row < batch.getReadingCount(); row++) {
      batteryIndexes.set(batch.getBatteryIndexes()[row]);
    }
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int row = batch.getGroupStart(group); row < batch.getGroupEnd(group); row++) {
        recordInstruction(
            batch.getBatteryIndexes()[row],
            entry.header().period() * periodSeconds + batch.getSecondOffsets()[row],
            batch.getInstructionIndex(group));
      }
    }
  }

  private void recordInstruction(int batteryIndex, long second, long instructionIndex) {
    if (instructionIndex > lastDispatchIndex) {
      laterInstructionBatteries.set(batteryIndex);
      // A meter's second may be a fraction behind journal time.
      if (second + 1 < lastDispatchSecond) {
        unreliableBatteries.set(batteryIndex);
      }
    }
  }

  /** Returns those of the first {@code batteryCount} batteries that have a reading. */
  IntStream streamBatteryIndexes(int batteryCount) {
    return batteryIndexes.get(0, batteryCount).stream();
  }

  /** A battery supplies its instruction index, so one that is shown to be wrong is no evidence. */
  boolean showsLostInstruction() {
    return laterInstructionBatteries.cardinality() > unreliableBatteries.cardinality();
  }

  /** Returns the index up to which every reading is of one of {@code batteryCount} batteries. */
  long findLastEnrolledIndex(int batteryCount) {
    Map.Entry<Integer, Long> entry = entryIndexByMaxBattery.ceilingEntry(batteryCount);
    return entry == null ? Long.MAX_VALUE : entry.getValue() - 1;
  }

  /**
   * Removes the readings of batteries whose enrolment is lost. Nothing tells whose they are: they
   * would fail the replay, or be paid to the next battery that gets the index.
   */
  Entry removeUnenrolledReadings(Entry entry, int batteryCount) {
    if (entry.header().type() == EarlyReadingChange.ENTRY_TYPE) {
      return removeUnenrolledEarlyReadings(entry, batteryCount);
    }
    if (entry.header().type() != ReadingBatch.ENTRY_TYPE) {
      return entry;
    }
    batch.decode(entry.payload(), periodSeconds);
    var builder = new ReadingBatchBuilder();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int row = batch.getGroupStart(group); row < batch.getGroupEnd(group); row++) {
        if (batch.getBatteryIndexes()[row] < batteryCount) {
          builder.addReading(
              batch.getBatteryIndexes()[row],
              batch.getSecondOffsets()[row],
              batch.getEnergyJoules()[row],
              batch.getInstructionIndex(group));
        }
      }
    }
    discardedReadingCount += batch.getReadingCount() - builder.getReadingCount();
    return builder.getReadingCount() == 0
        ? JournalRebuilder.annulEntry(entry)
        : JournalRebuilder.replacePayload(
            entry,
            ReadingBatch.ENTRY_TYPE,
            entry.header().period(),
            batch.isEarly() ? builder.encodeEarly() : builder.encode());
  }

  long getDiscardedReadingCount() {
    return discardedReadingCount;
  }

  private void recordBatteryIndex(Entry entry, int batteryIndex) {
    if (entryIndexByMaxBattery.ceilingKey(batteryIndex) == null) {
      entryIndexByMaxBattery.put(batteryIndex, entry.header().index());
    }
  }

  private Entry removeUnenrolledEarlyReadings(Entry entry, int batteryCount) {
    var change = EarlyReadingChange.decode(entry.payload());
    List<EarlyReading> added =
        change.added().stream().filter(reading -> reading.batteryIndex() < batteryCount).toList();
    // A removed reading has been counted again in its batch.
    discardedReadingCount +=
        change.added().size()
            - added.size()
            - change.removed().stream()
                .filter(reading -> reading.batteryIndex() >= batteryCount)
                .count();
    return JournalRebuilder.replacePayload(
        entry,
        EarlyReadingChange.ENTRY_TYPE,
        entry.header().period(),
        new EarlyReadingChange(added, change.removed()).encode());
  }
}
