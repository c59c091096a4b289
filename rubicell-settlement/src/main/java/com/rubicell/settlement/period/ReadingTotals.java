package com.rubicell.settlement.period;

import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.statement.Statement.Energy;
import java.util.Arrays;
import java.util.List;

/**
 * Everything that a statement needs from a period's readings. The first reading added for a
 * (battery, second) counts, and any other is a duplicate.
 *
 * <p>The sums need no overflow checks: each has fewer than 2^31 terms of 32 bits, except that of a
 * line, which is checked. Not thread-safe; threads fill one instance each and {@link #merge} them.
 */
public final class ReadingTotals {
  /** A battery's reading count shares a word with its energy, so a reading touches one word. */
  private static final int COUNT_BITS = 16;

  private final PeriodFleet fleet;
  private final Attribution attribution;
  private final int periodSeconds;
  private final ReadingSet countedReadings;
  private final long[] joulesAndCountByBattery;
  private final long[] uninstructedJoulesByBattery;
  private final long[] invalidJoulesByBattery;
  private final long[] attributedJoulesByRegionAndSecond;
  private final long[] deliveredJoulesByLine;
  private long duplicateCount;

  private record Snapshot(
      List<ReadingSet.ChangedWords> countedReadings, List<long[]> sums, long duplicateCount) {}

  public ReadingTotals(PeriodInputs inputs) {
    fleet = inputs.fleet();
    attribution = inputs.attribution();
    periodSeconds = inputs.interval().seconds();
    countedReadings = new ReadingSet(periodSeconds, fleet.getBatteryCount());
    joulesAndCountByBattery = new long[fleet.getBatteryCount()];
    uninstructedJoulesByBattery = new long[fleet.getBatteryCount()];
    invalidJoulesByBattery = new long[fleet.getBatteryCount()];
    attributedJoulesByRegionAndSecond =
        new long[Math.multiplyExact(fleet.regionIds().size(), periodSeconds)];
    deliveredJoulesByLine = new long[attribution.getLineCount()];
  }

  /**
   * Restores the totals of an earlier revision, whose fleet is a prefix of that of {@code inputs}.
   */
  public static ReadingTotals decode(byte[] bytes, PeriodInputs inputs) {
    Snapshot snapshot = RecordCodec.of(Snapshot.class).decode(bytes);
    var totals = new ReadingTotals(inputs);
    totals.countedReadings.restoreChanges(snapshot.countedReadings());
    totals.addSums(snapshot.sums(), snapshot.duplicateCount());
    return totals;
  }

  public byte[] encode() {
    return RecordCodec.of(Snapshot.class)
        .encode(new Snapshot(countedReadings.listChanges(), listSums(), duplicateCount));
  }

  /**
   * Adds the readings of one entry of {@code shard}'s journal.
   *
   * @throws FormatException if a battery is not enrolled in that shard
   */
  public void addBatch(int shard, ReadingBatch batch) {
    for (int group = 0; group < batch.getGroupCount(); group++) {
      int end = batch.getGroupEnd(group);
      int offset = batch.getGroupStart(group);
      while (offset < end) {
        offset = addRegionRun(shard, batch, batch.getInstructionIndex(group), offset, end);
      }
    }
  }

  /**
   * Adds the totals of later entries, unless both instances counted the same reading. Then nothing
   * changes, and the caller adds those entries with {@link #addBatch} so that the first one counts.
   *
   * @param later has the same inputs, and must not be used afterwards
   */
  public boolean merge(ReadingTotals later) {
    if (countedReadings.intersects(later.countedReadings)) {
      return false;
    }
    countedReadings.addAll(later.countedReadings);
    addSums(later.listSums(), later.duplicateCount);
    return true;
  }

  long getDuplicateCount() {
    return duplicateCount;
  }

  int getReadingCount(int batteryIndex) {
    return (int) (joulesAndCountByBattery[batteryIndex] & ((1 << COUNT_BITS) - 1));
  }

  Energy getEnergy(int batteryIndex) {
    long metered = joulesAndCountByBattery[batteryIndex] >> COUNT_BITS;
    long uninstructed = uninstructedJoulesByBattery[batteryIndex];
    long invalid = invalidJoulesByBattery[batteryIndex];
    return new Energy(metered, metered - uninstructed - invalid, uninstructed, invalid);
  }

  long[] getAttributedJoulesBySecond(int regionIndex) {
    int start = regionIndex * periodSeconds;
    return Arrays.copyOfRange(attributedJoulesByRegionAndSecond, start, start + periodSeconds);
  }

  long[] getDeliveredJoules(int regionIndex, int instructionCount) {
    int start = attribution.getFirstLine(regionIndex);
    return Arrays.copyOfRange(deliveredJoulesByLine, start, start + instructionCount);
  }

  /**
   * Adds readings from {@code start} while the region stays the same, and returns the next offset.
   */
  private int addRegionRun(
      int shard, ReadingBatch batch, long instructionIndex, int start, int end) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    int region = findRegion(shard, batteries[start], start);
    int line = attribution.findLine(region, instructionIndex);
    int startSecond = attribution.getStartSecond(line);
    int endSecond = attribution.getEndSecond(line);
    int regionStart = region * periodSeconds;
    long[] unattributedJoulesByBattery =
        instructionIndex == ReadingBatch.NO_INSTRUCTION
            ? uninstructedJoulesByBattery
            : invalidJoulesByBattery;
    long deliveredJoules = 0;
    int offset = start;
    for (; offset < end; offset++) {
      int battery = batteries[offset];
      if (findRegion(shard, battery, offset) != region) {
        break;
      }
      int second = seconds[offset];
      if (!countedReadings.add(battery, second)) {
        duplicateCount++;
        continue;
      }
      long joules = energies[offset];
      joulesAndCountByBattery[battery] += (joules << COUNT_BITS) + 1;
      if (second >= startSecond && second < endSecond) {
        attributedJoulesByRegionAndSecond[regionStart + second] += joules;
        deliveredJoules += joules;
      } else {
        unattributedJoulesByBattery[battery] += joules;
      }
    }
    deliveredJoulesByLine[line] = Math.addExact(deliveredJoulesByLine[line], deliveredJoules);
    return offset;
  }

  private int findRegion(int shard, int batteryIndex, int offset) {
    if (batteryIndex >= fleet.shards().length || fleet.shards()[batteryIndex] != shard) {
      throw createEnrolmentError(shard, batteryIndex, offset);
    }
    return fleet.regionIndexes()[batteryIndex];
  }

  private static FormatException createEnrolmentError(int shard, int batteryIndex, int offset) {
    return new FormatException(
        "reading "
            + offset
            + " names battery index "
            + batteryIndex
            + ", which is not enrolled in shard "
            + shard);
  }

  private List<long[]> listSums() {
    return List.of(
        joulesAndCountByBattery,
        uninstructedJoulesByBattery,
        invalidJoulesByBattery,
        attributedJoulesByRegionAndSecond,
        deliveredJoulesByLine);
  }

  private void addSums(List<long[]> otherSums, long otherDuplicateCount) {
    List<long[]> sums = listSums();
    for (int i = 0; i < sums.size(); i++) {
      long[] target = sums.get(i);
      long[] source = otherSums.get(i);
      for (int j = 0; j < source.length; j++) {
        target[j] = Math.addExact(target[j], source[j]);
      }
    }
    duplicateCount += otherDuplicateCount;
  }
}
