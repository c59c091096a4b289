package com.rubicell.settlement.period;

import com.rubicell.model.column.Varints;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.FormatException;
import com.rubicell.settlement.VersionedRecords;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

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

  /** The most seconds for which a vectorized pass each beats one scalar pass. */
  private static final int MAX_PASS_COUNT = 8;

  /** The arrays by battery come first in {@link #listSums}. */
  private static final int BATTERY_SUM_COUNT = 3;

  private final PeriodFleet fleet;
  private final Attribution attribution;
  private final Eligibility eligibility;
  private final int periodSeconds;
  private final CountedReadings countedReadings;
  private final long[] joulesAndCountByBattery;
  private final long[] uninstructedJoulesByBattery;
  private final long[] invalidJoulesByBattery;
  private final long[] attributedJoulesByRegionAndSecond;
  private final long[] deliveredJoulesByLine;
  private final long[] ineligibleJoulesByRegion;
  private long duplicateCount;

  private record Snapshot(
      List<byte[]> countedReadings,
      List<byte[]> batterySums,
      List<long[]> otherSums,
      long duplicateCount) {}

  public ReadingTotals(PeriodInputs inputs) {
    fleet = inputs.fleet();
    attribution = inputs.attribution();
    eligibility = inputs.eligibility();
    periodSeconds = inputs.interval().seconds();
    countedReadings = new CountedReadings(periodSeconds, fleet.getBatteryCount());
    joulesAndCountByBattery = new long[fleet.getBatteryCount()];
    uninstructedJoulesByBattery = new long[fleet.getBatteryCount()];
    invalidJoulesByBattery = new long[fleet.getBatteryCount()];
    attributedJoulesByRegionAndSecond =
        new long[Math.multiplyExact(fleet.regionIds().size(), periodSeconds)];
    deliveredJoulesByLine = new long[attribution.getLineCount()];
    ineligibleJoulesByRegion = new long[fleet.regionIds().size()];
  }

  /**
   * Restores the totals of an earlier revision, whose fleet is a prefix of that of {@code inputs}.
   */
  public static ReadingTotals decode(byte[] bytes, PeriodInputs inputs) {
    Snapshot snapshot = VersionedRecords.decodeRecord(Snapshot.class, bytes);
    var totals = new ReadingTotals(inputs);
    totals.countedReadings.decodeBlocks(
        snapshot.countedReadings(), VersionedRecords.readVersion(bytes));
    totals.addSums(
        Stream.concat(
                snapshot.batterySums().stream().map(Varints::decodeSignedValues),
                snapshot.otherSums().stream())
            .toList(),
        snapshot.duplicateCount());
    return totals;
  }

  /** Returns the size of the fleet for which {@code bytes} were encoded. */
  public static int decodeBatteryCount(byte[] bytes) {
    return Varints.decodeSignedValues(
            VersionedRecords.decodeRecord(Snapshot.class, bytes).batterySums().getFirst())
        .length;
  }

  public byte[] encode() {
    List<long[]> sums = listSums();
    return VersionedRecords.encodeRecord(
        Snapshot.class,
        new Snapshot(
            countedReadings.encodeBlocks(),
            sums.subList(0, BATTERY_SUM_COUNT).stream().map(Varints::encodeSignedValues).toList(),
            sums.subList(BATTERY_SUM_COUNT, sums.size()),
            duplicateCount));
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
   * Adds the totals of other entries, unless both instances counted the same reading. Then nothing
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

  /**
   * Returns these totals for {@code laterInputs}, which only add batteries, regions and schedule
   * changes that change the class of no reading so far. This instance must not be used afterwards.
   */
  public ReadingTotals transferTo(PeriodInputs laterInputs) {
    var totals = new ReadingTotals(laterInputs);
    totals.countedReadings.addAll(countedReadings);
    // A span that is displaced before its start leaves the lines, so they are matched by index.
    totals.addSums(listSums(new long[0]), duplicateCount);
    for (int region = 0; region < attribution.getRegionCount(); region++) {
      for (int line = attribution.getFirstLine(region);
          line < attribution.getFirstLine(region + 1);
          line++) {
        int laterLine = totals.attribution.findLine(region, attribution.getEntryIndex(line));
        totals.deliveredJoulesByLine[laterLine] = deliveredJoulesByLine[line];
      }
    }
    return totals;
  }

  public long getDuplicateCount() {
    return duplicateCount;
  }

  /** Returns the reading counts of the first {@code batteryCount} batteries. */
  public int[] copyReadingCounts(int batteryCount) {
    int[] counts = new int[batteryCount];
    Arrays.setAll(counts, this::getReadingCount);
    return counts;
  }

  int getReadingCount(int batteryIndex) {
    return (int) (joulesAndCountByBattery[batteryIndex] & ((1 << COUNT_BITS) - 1));
  }

  long getMeteredJoules(int batteryIndex) {
    return joulesAndCountByBattery[batteryIndex] >> COUNT_BITS;
  }

  long getUninstructedJoules(int batteryIndex) {
    return uninstructedJoulesByBattery[batteryIndex];
  }

  long getInvalidJoules(int batteryIndex) {
    return invalidJoulesByBattery[batteryIndex];
  }

  long getIneligibleJoules(int regionIndex) {
    return ineligibleJoulesByRegion[regionIndex];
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
   * Adds the readings from {@code start} that have one region, and returns the next offset.
   *
   * <p>A live run has a few nearby seconds and one class. It is summed in separate small loops,
   * which together take half the time of one fused loop.
   */
  private int addRun(int shard, ReadingBatch batch, long instructionIndex, int start, int limit) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    if (batteries[start] >= fleet.getBatteryCount() || fleet.shards()[batteries[start]] != shard) {
      throw createEnrolmentError(shard, batteries[start], start);
    }
    int region = fleet.regionIndexes()[batteries[start]];
    int line = attribution.findLine(region, instructionIndex);
    long[] unattributedJoules =
        instructionIndex == ReadingBatch.NO_INSTRUCTION
            ? uninstructedJoulesByBattery
            : invalidJoulesByBattery;
    int runEnd = findRunEnd(batch, start, limit);

    int firstSecond = seconds[start];
    int minSecond = Math.max(0, firstSecond - boundDistance(seconds, start, runEnd, -1));
    int maxSecond =
        Math.min(periodSeconds - 1, firstSecond + boundDistance(seconds, start, runEnd, 1));
    boolean isAttributed =
        minSecond >= attribution.getStartSecond(line) && maxSecond < attribution.getEndSecond(line);
    boolean isUnattributed =
        maxSecond < attribution.getStartSecond(line) || minSecond >= attribution.getEndSecond(line);
    if (maxSecond - minSecond >= MAX_PASS_COUNT
        || !(isAttributed || isUnattributed)
        || !eligibility.areAlwaysEligible(batteries, energies, start, runEnd)) {
      addEachReading(batch, start, runEnd, region, line, unattributedJoules);
      return runEnd;
    }

    int offset = start;
    while (offset < runEnd) {
      int end =
          countedReadings.addWhileAbsent(batteries, seconds, offset, runEnd, minSecond, maxSecond);
      long remainingJoules =
          addEnergiesAndCounts(batteries, energies, offset, end, joulesAndCountByBattery);
      if (isAttributed) {
        for (int second = minSecond; second < maxSecond; second++) {
          long joules = sumSecond(seconds, energies, offset, end, second);
          addAttributed(region, line, second, joules);
          remainingJoules -= joules;
        }
        addAttributed(region, line, maxSecond, remainingJoules);
      } else {
        addEnergies(batteries, energies, offset, end, unattributedJoules);
      }
      duplicateCount += end < runEnd ? 1 : 0;
      offset = end + 1;
    }
    return runEnd;
  }

  private void addEachReading(
      ReadingBatch batch, int start, int end, int region, int line, long[] unattributedJoules) {
    for (int offset = start; offset < end; offset++) {
      int battery = batch.getBatteryIndexes()[offset];
      int second = batch.getSecondOffsets()[offset];
      long joules = batch.getEnergyJoules()[offset];
      if (!countedReadings.add(battery, second)) {
        duplicateCount++;
        continue;
      }
      joulesAndCountByBattery[battery] += (joules << COUNT_BITS) + 1;
      if (!eligibility.isEligible(battery, second, joules)) {
        ineligibleJoulesByRegion[region] = Math.addExact(ineligibleJoulesByRegion[region], joules);
        unattributedJoules[battery] += joules;
      } else if (second >= attribution.getStartSecond(line)
          && second < attribution.getEndSecond(line)) {
        addAttributed(region, line, second, joules);
      } else {
        unattributedJoules[battery] += joules;
      }
    }
  }

  private void addAttributed(int region, int line, int second, long joules) {
    attributedJoulesByRegionAndSecond[region * periodSeconds + second] += joules;
    deliveredJoulesByLine[line] = Math.addExact(deliveredJoulesByLine[line], joules);
  }

  private int findRunEnd(ReadingBatch batch, int start, int limit) {
    int[] keys = fleet.partitionKeys();
    int[] batteries = batch.getBatteryIndexes();
    int key = keys[batteries[start]];
    int offset = start + 1;
    while (offset < limit && batteries[offset] < keys.length && keys[batteries[offset]] == key) {
      offset =
          batch.hasAscendingBatteries()
              ? findFirstAtLeast(batteries, offset, limit, fleet.keyRunEnds()[batteries[offset]])
              : offset + 1;
    }
    return offset;
  }

  /** Searches ascending {@code batteries}, of which the first is below {@code minimum}. */
  private static int findFirstAtLeast(int[] batteries, int start, int limit, int minimum) {
    if (batteries[limit - 1] < minimum) {
      return limit;
    }
    int low = start;
    for (int length = limit - start; length > 1; length -= length >>> 1) {
      int middle = low + (length >>> 1);
      low = batteries[middle] < minimum ? middle : low;
    }
    return low + 1;
  }

  /**
   * Returns an upper bound, below twice the maximum, of the seconds' distance from the first in
   * {@code direction}.
   */
  private static int boundDistance(int[] seconds, int start, int end, int direction) {
    int firstSecond = seconds[start];
    int distanceBits = 0;
    for (int offset = start; offset < end; offset++) {
      int distance = (seconds[offset] - firstSecond) * direction;
      distanceBits |= distance & ~(distance >> 31);
    }
    return distanceBits;
  }

  /** Returns the sum of the energies. */
  private static long addEnergiesAndCounts(
      int[] batteries, int[] energies, int start, int end, long[] totals) {
    long sum = 0;
    for (int offset = start; offset < end; offset++) {
      long joules = energies[offset];
      // With + instead of |, C2 reorders the terms and emits no addition to memory.
      totals[batteries[offset]] += (joules << COUNT_BITS) | 1;
      sum += joules;
    }
    return sum;
  }

  private static long sumSecond(int[] seconds, int[] energies, int start, int end, int second) {
    long joules = 0;
    for (int offset = start; offset < end; offset++) {
      int equalityMask = ((seconds[offset] ^ second) - 1) >> 31;
      joules += energies[offset] & equalityMask;
    }
    return joules;
  }

  private static void addEnergies(
      int[] batteries, int[] energies, int start, int end, long[] joulesByBattery) {
    for (int offset = start; offset < end; offset++) {
      joulesByBattery[batteries[offset]] += energies[offset];
    }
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
    return listSums(deliveredJoulesByLine);
  }

  private List<long[]> listSums(long[] joulesByLine) {
    return List.of(
        joulesAndCountByBattery,
        uninstructedJoulesByBattery,
        invalidJoulesByBattery,
        attributedJoulesByRegionAndSecond,
        joulesByLine,
        ineligibleJoulesByRegion);
  }

  /** Totals that the first release saved lack the last sum. */
  private void addSums(List<long[]> otherSums, long otherDuplicateCount) {
    List<long[]> sums = listSums();
    for (int i = 0; i < otherSums.size(); i++) {
      long[] target = sums.get(i);
      long[] source = otherSums.get(i);
      for (int j = 0; j < source.length; j++) {
        target[j] = Math.addExact(target[j], source[j]);
      }
    }
    duplicateCount += otherDuplicateCount;
  }
}
