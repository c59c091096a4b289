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
  private final CountedReadings countedReadings;
  private final long[] joulesAndCountByBattery;
  private final long[] uninstructedJoulesByBattery;
  private final long[] invalidJoulesByBattery;
  private final long[] attributedJoulesByRegionAndSecond;
  private final long[] deliveredJoulesByLine;
  private long duplicateCount;

  private record Snapshot(List<byte[]> countedReadings, List<long[]> sums, long duplicateCount) {}

  public ReadingTotals(PeriodInputs inputs) {
    fleet = inputs.fleet();
    attribution = inputs.attribution();
    periodSeconds = inputs.interval().seconds();
    countedReadings = new CountedReadings(periodSeconds, fleet.getBatteryCount());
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
    totals.countedReadings.decodeBlocks(snapshot.countedReadings());
    totals.addSums(snapshot.sums(), snapshot.duplicateCount());
    return totals;
  }

  public byte[] encode() {
    return RecordCodec.of(Snapshot.class)
        .encode(new Snapshot(countedReadings.encodeBlocks(), listSums(), duplicateCount));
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
        offset = addRun(shard, batch, batch.getInstructionIndex(group), offset, end);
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
   * Adds readings from {@code start} while their batteries stay in one run of the fleet, so that
   * shard, region and line are looked up once. Returns the next offset.
   */
  private int addRun(int shard, ReadingBatch batch, long instructionIndex, int start, int limit) {
    int[] batteries = batch.getBatteryIndexes();
    int firstBattery = batteries[start];
    if (firstBattery >= fleet.getBatteryCount() || fleet.shards()[firstBattery] != shard) {
      throw createEnrolmentError(shard, firstBattery, start);
    }
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    int end =
        countedReadings.addWhileAbsent(
            batteries, seconds, start, limit, fleet.runEnds()[firstBattery]);
    if (end == start) {
      duplicateCount++;
      return start + 1;
    }
    int region = fleet.regionIndexes()[firstBattery];
    int line = attribution.findLine(region, instructionIndex);
    for (int offset = start; offset < end; offset++) {
      if (line != Attribution.NO_LINE) {
        offset = addWhileAttributed(batch, region, line, offset, end);
      }
      if (offset < end) {
        long joules = energies[offset];
        joulesAndCountByBattery[batteries[offset]] += (joules << COUNT_BITS) + 1;
        (instructionIndex == ReadingBatch.NO_INSTRUCTION
                    ? uninstructedJoulesByBattery
                    : invalidJoulesByBattery)
                [batteries[offset]] +=
            joules;
      }
    }
    return end;
  }

  /** Sums counted readings until one is not attributed to {@code line}, and returns its offset. */
  private int addWhileAttributed(ReadingBatch batch, int region, int line, int start, int end) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    int startSecond = attribution.getStartSecond(line);
    int endSecond = attribution.getEndSecond(line);
    int regionStart = region * periodSeconds;
    long deliveredJoules = 0;
    int offset = start;
    for (;
        offset < end && seconds[offset] >= startSecond && seconds[offset] < endSecond;
        offset++) {
      long joules = energies[offset];
      joulesAndCountByBattery[batteries[offset]] += (joules << COUNT_BITS) + 1;
      attributedJoulesByRegionAndSecond[regionStart + seconds[offset]] += joules;
      deliveredJoules += joules;
    }
    deliveredJoulesByLine[line] = Math.addExact(deliveredJoulesByLine[line], deliveredJoules);
    return offset;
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
