package com.rubicell.settlement.period;

import com.rubicell.model.column.Varints;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.FormatException;
import com.rubicell.settlement.VersionedRecords;
import com.rubicell.settlement.algorithm.WindowDelivery;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a statement needs from a period's readings. The first reading added for a
 * (battery, second) counts, and any other is a duplicate. Under the baseline rule, early readings
 * come after all others.
 *
 * <p>The sums need no overflow checks: each has fewer than 2^31 terms of 32 bits, except that of a
 * line, which is checked. Not thread-safe; threads fill one instance each and {@link #merge} them.
 */
public final class ReadingTotals {
  /** The most seconds for which a vectorized pass each beats one scalar pass. */
  private static final int MAX_PASS_COUNT = 8;

  /** The arrays by battery come first in {@link #listSums}. */
  private static final int BATTERY_SUM_COUNT = 3;

  private final PeriodFleet fleet;
  private final Attribution attribution;
  private final Eligibility eligibility;
  private final MeterCorrections corrections;
  private final int periodSeconds;
  private final CountedReadings countedReadings;

  /** The {@link ReadingWord} of the readings that are not in {@link #windowSums}. */
  private final long[] joulesAndCountByBattery;

  private final long[] uninstructedWords;
  private final long[] invalidWords;
  private final long[] attributedJoulesByRegionAndSecond;
  private final long[] deliveredJoulesByLine;
  private final long[] ineligibleJoulesByRegion;
  private final @Nullable WindowSums windowSums;
  private final EarlyReadings earlyReadings;

  /** The words to which each second of the current run adds. */
  private final long[][] wordsByRunSecond = new long[MAX_PASS_COUNT][];

  private long duplicateCount;

  private record Snapshot(
      List<byte[]> countedReadings,
      List<byte[]> batterySums,
      List<long[]> otherSums,
      long duplicateCount) {}

  private record BaselineRuleSnapshot(
      Snapshot totals, WindowSums.Snapshot windowSums, List<EarlyReadings.Batch> earlyBatches) {}

  /** Creates totals of the readings' original values. */
  public ReadingTotals(PeriodInputs inputs) {
    this(inputs, MeterCorrections.NONE);
  }

  /** Creates totals of corrected values. They are never encoded. */
  public ReadingTotals(PeriodInputs inputs, MeterCorrections corrections) {
    this.corrections = corrections;
    fleet = inputs.fleet();
    attribution = inputs.attribution();
    eligibility = inputs.eligibility();
    periodSeconds = inputs.interval().seconds();
    countedReadings = new CountedReadings(periodSeconds, fleet.getBatteryCount());
    joulesAndCountByBattery = new long[fleet.getBatteryCount()];
    uninstructedWords = new long[fleet.getBatteryCount()];
    invalidWords = new long[fleet.getBatteryCount()];
    windowSums = inputs.assessmentPlan().map(plan -> new WindowSums(plan, fleet)).orElse(null);
    earlyReadings = new EarlyReadings(periodSeconds);
    attributedJoulesByRegionAndSecond =
        new long
            [windowSums == null ? Math.multiplyExact(fleet.regionIds().size(), periodSeconds) : 0];
    deliveredJoulesByLine = new long[attribution.getLineCount()];
    ineligibleJoulesByRegion = new long[fleet.regionIds().size()];
  }

  /**
   * Restores the totals of an earlier revision, whose fleet is a prefix of that of {@code inputs}.
   */
  public static ReadingTotals decode(byte[] bytes, PeriodInputs inputs) {
    var totals = new ReadingTotals(inputs);
    Snapshot snapshot;
    if (totals.windowSums == null) {
      snapshot = VersionedRecords.decodeRecord(Snapshot.class, bytes);
    } else {
      var extended = VersionedRecords.decodeRecord(BaselineRuleSnapshot.class, bytes);
      snapshot = extended.totals();
      totals.windowSums.restoreSnapshot(extended.windowSums(), countBatteries(snapshot));
      totals.earlyReadings.restoreSnapshot(extended.earlyBatches());
    }
    totals.countedReadings.decodeBlocks(
        snapshot.countedReadings(), VersionedRecords.readVersion(bytes));
    List<long[]> batterySums =
        snapshot.batterySums().stream().map(Varints::decodeSignedValues).toList();
    if (totals.windowSums == null) {
      for (long[] sums : batterySums.subList(1, BATTERY_SUM_COUNT)) {
        Arrays.setAll(sums, battery -> ReadingWord.encodeJoules(sums[battery]));
      }
    }
    totals.addSums(
        Stream.concat(batterySums.stream(), snapshot.otherSums().stream()).toList(),
        snapshot.duplicateCount());
    return totals;
  }

  /** Returns the size of the fleet for which {@code bytes} were encoded. */
  public static int decodeBatteryCount(byte[] bytes) {
    return countBatteries(
        VersionedRecords.readVersion(bytes) == VersionedRecords.BASELINE_RULE_VERSION
            ? VersionedRecords.decodeRecord(BaselineRuleSnapshot.class, bytes).totals()
            : VersionedRecords.decodeRecord(Snapshot.class, bytes));
  }

  private static int countBatteries(Snapshot snapshot) {
    return Varints.decodeSignedValues(snapshot.batterySums().getFirst()).length;
  }

  public byte[] encode() {
    if (windowSums == null) {
      return VersionedRecords.encodeRecord(
          Snapshot.class, captureSnapshot(joulesAndCountByBattery));
    }
    countEarlyReadings();
    var changeableBatteries = new BitSet();
    earlyReadings.visitReadings(
        (battery, _, _, _, isCounted) -> {
          changeableBatteries.set(battery);
          return isCounted;
        },
        /* leavesCounted= */ true);
    long[] words = joulesAndCountByBattery.clone();
    WindowSums.Snapshot windows = windowSums.captureSnapshot(words, changeableBatteries);
    return VersionedRecords.encodeRecord(
        BaselineRuleSnapshot.class,
        new BaselineRuleSnapshot(captureSnapshot(words), windows, earlyReadings.captureSnapshot()),
        VersionedRecords.BASELINE_RULE_VERSION);
  }

  private Snapshot captureSnapshot(long[] words) {
    List<long[]> sums = listSums();
    return new Snapshot(
        countedReadings.encodeBlocks(),
        Stream.of(words, toSavedSums(uninstructedWords), toSavedSums(invalidWords))
            .map(Varints::encodeSignedValues)
            .toList(),
        sums.subList(BATTERY_SUM_COUNT, sums.size()),
        duplicateCount);
  }

  /** Only the baseline rule needs the counts, and the released formats have none. */
  private long[] toSavedSums(long[] words) {
    return windowSums == null ? Arrays.stream(words).map(ReadingWord::getJoules).toArray() : words;
  }

  /**
   * Adds the readings of one entry of {@code shard}'s journal, and may correct them in {@code
   * batch}.
   *
   * @param entryIndex orders early batches, and may be 0 for all that earlier revisions had
   * @throws FormatException if a battery is not enrolled in that shard
   */
  public void addBatch(int shard, long entryIndex, ReadingBatch batch) {
    retractEarlyReadings();
    if (windowSums != null && batch.isEarly()) {
      for (int offset = 0; offset < batch.getReadingCount(); offset++) {
        checkEnrolment(shard, batch.getBatteryIndexes()[offset], offset);
      }
      earlyReadings.addBatch(entryIndex, batch.getEarlyPayload());
      return;
    }
    corrections.correctBatch(batch);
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
    retractEarlyReadings();
    if (countedReadings.intersects(later.countedReadings)) {
      return false;
    }
    adoptReadings(later);
    addSums(later.listSums(), later.duplicateCount);
    return true;
  }

  /**
   * Returns these totals for {@code laterInputs}, which only add batteries, regions and schedule
   * changes that change the class of no reading so far. This instance must not be used afterwards.
   */
  public ReadingTotals transferTo(PeriodInputs laterInputs) {
    var totals = new ReadingTotals(laterInputs, corrections);
    retractEarlyReadings();
    totals.adoptReadings(this);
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

  public MeterCorrections getCorrections() {
    return corrections;
  }

  public long getDuplicateCount() {
    return duplicateCount;
  }

  /**
   * Counts the early readings that no other outranks, and returns the totals of the first {@code
   * batteryCount} batteries. Readings may still be added afterwards, for a later revision.
   */
  public BatteryTotals finishRevision(int batteryCount) {
    countEarlyReadings();
    long[] words = joulesAndCountByBattery.clone();
    if (windowSums != null) {
      windowSums.addWordsTo(words);
    }
    return new BatteryTotals(
        words.length == batteryCount ? words : Arrays.copyOf(words, batteryCount),
        Arrays.copyOf(uninstructedWords, batteryCount),
        Arrays.copyOf(invalidWords, batteryCount),
        windowSums != null);
  }

  /** Returns the deliveries by region index, or nothing without the baseline rule. */
  List<List<WindowDelivery>> computeDeliveries(ParallelMapper mapper) {
    return windowSums == null ? List.of() : windowSums.computeDeliveries(mapper);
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
    checkEnrolment(shard, batteries[start], start);
    int region = fleet.regionIndexes()[batteries[start]];
    int line = attribution.findLine(region, instructionIndex);
    long[] unattributedWords = selectUnattributedWords(instructionIndex);
    int runEnd = findRunEnd(batch, start, limit);

    int firstSecond = seconds[start];
    int minSecond =
        Math.max(0, firstSecond - ColumnLoops.boundDistance(seconds, start, runEnd, -1));
    int maxSecond =
        Math.min(
            periodSeconds - 1, firstSecond + ColumnLoops.boundDistance(seconds, start, runEnd, 1));
    boolean isAttributed =
        minSecond >= attribution.getStartSecond(line) && maxSecond < attribution.getEndSecond(line);
    boolean isUnattributed =
        maxSecond < attribution.getStartSecond(line) || minSecond >= attribution.getEndSecond(line);
    if (maxSecond - minSecond >= MAX_PASS_COUNT
        || !(isAttributed || isUnattributed)
        || !eligibility.areAlwaysEligible(batteries, energies, start, runEnd)) {
      addEachReading(batch, start, runEnd, line, unattributedWords);
      return runEnd;
    }

    int offset = start;
    while (offset < runEnd) {
      int end =
          countedReadings.addWhileAbsent(batteries, seconds, offset, runEnd, minSecond, maxSecond);
      long joules = addWords(batch, offset, end, region, minSecond, maxSecond);
      if (!isAttributed) {
        ColumnLoops.addToWords(batteries, energies, offset, end, unattributedWords);
      } else if (windowSums != null) {
        addAttributed(region, line, maxSecond, joules);
      } else {
        for (int second = minSecond; second < maxSecond; second++) {
          long secondJoules = ColumnLoops.sumSecond(seconds, energies, offset, end, second);
          addAttributed(region, line, second, secondJoules);
          joules -= secondJoules;
        }
        addAttributed(region, line, maxSecond, joules);
      }
      duplicateCount += end < runEnd ? 1 : 0;
      offset = end + 1;
    }
    return runEnd;
  }

  /** Adds eligible readings of one region to their words, and returns the sum of the energies. */
  @SuppressWarnings("ReferenceEquality") // Two seconds share a target if it is the same array.
  private long addWords(
      ReadingBatch batch, int start, int end, int region, int minSecond, int maxSecond) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    boolean hasOneTarget = true;
    for (int second = minSecond; second <= maxSecond; second++) {
      wordsByRunSecond[second - minSecond] = selectWords(region, second);
      hasOneTarget &= wordsByRunSecond[second - minSecond] == wordsByRunSecond[0];
    }
    return hasOneTarget
        ? ColumnLoops.addToWords(batteries, energies, start, end, wordsByRunSecond[0])
        : ColumnLoops.addToWordsBySecond(
            batteries, seconds, energies, start, end, minSecond, wordsByRunSecond);
  }

  private long[] selectWords(int region, int second) {
    return windowSums == null
        ? joulesAndCountByBattery
        : windowSums.selectWords(region, second, joulesAndCountByBattery);
  }

  private long[] selectUnattributedWords(long instructionIndex) {
    return instructionIndex == ReadingBatch.NO_INSTRUCTION ? uninstructedWords : invalidWords;
  }

  private void addEachReading(
      ReadingBatch batch, int start, int end, int line, long[] unattributedWords) {
    for (int offset = start; offset < end; offset++) {
      int battery = batch.getBatteryIndexes()[offset];
      int second = batch.getSecondOffsets()[offset];
      if (countedReadings.add(battery, second)) {
        addReading(battery, second, batch.getEnergyJoules()[offset], line, unattributedWords, 1);
      } else {
        duplicateCount++;
      }
    }
  }

  /** Adds a counted reading to its sums, or subtracts it if {@code sign} is -1. */
  private void addReading(
      int battery, int second, long joules, int line, long[] unattributedWords, int sign) {
    int region = fleet.regionIndexes()[battery];
    boolean isEligible = eligibility.isEligible(battery, second, joules);
    long[] words = isEligible ? selectWords(region, second) : joulesAndCountByBattery;
    words[battery] += sign * ReadingWord.encodeReading(joules);
    if (!isEligible) {
      ineligibleJoulesByRegion[region] =
          Math.addExact(ineligibleJoulesByRegion[region], sign * joules);
    }
    if (isEligible
        && second >= attribution.getStartSecond(line)
        && second < attribution.getEndSecond(line)) {
      addAttributed(region, line, second, sign * joules);
    } else {
      unattributedWords[battery] += sign * ReadingWord.encodeReading(joules);
    }
  }

  private void countEarlyReadings() {
    if (!earlyReadings.areCounted()) {
      earlyReadings.visitReadings(
          (battery, second, joules, instructionIndex, _) -> {
            boolean isCounted = countedReadings.add(battery, second);
            addEarlyReading(battery, second, joules, instructionIndex, isCounted, 1);
            return isCounted;
          },
          /* leavesCounted= */ true);
    }
  }

  private void retractEarlyReadings() {
    if (earlyReadings.areCounted()) {
      earlyReadings.visitReadings(
          (battery, second, joules, instructionIndex, isCounted) -> {
            if (isCounted) {
              countedReadings.remove(battery, second);
            }
            addEarlyReading(battery, second, joules, instructionIndex, isCounted, -1);
            return false;
          },
          /* leavesCounted= */ false);
    }
  }

  private void addEarlyReading(
      int battery, int second, int joules, long instructionIndex, boolean isCounted, int sign) {
    if (isCounted) {
      int line = attribution.findLine(fleet.regionIndexes()[battery], instructionIndex);
      addReading(
          battery,
          second,
          corrections.correctEnergy(battery, second, joules),
          line,
          selectUnattributedWords(instructionIndex),
          sign);
    } else {
      duplicateCount += sign;
    }
  }

  /** Takes all of {@code other} but its {@link #listSums}. */
  private void adoptReadings(ReadingTotals other) {
    countedReadings.addAll(other.countedReadings);
    earlyReadings.addAll(other.earlyReadings);
    if (windowSums != null && other.windowSums != null) {
      windowSums.addAll(other.windowSums);
    }
  }

  private void addAttributed(int region, int line, int second, long joules) {
    if (windowSums == null) {
      attributedJoulesByRegionAndSecond[region * periodSeconds + second] += joules;
    }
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
              ? ColumnLoops.findFirstAtLeast(
                  batteries, offset, limit, fleet.keyRunEnds()[batteries[offset]])
              : offset + 1;
    }
    return offset;
  }

  private void checkEnrolment(int shard, int batteryIndex, int offset) {
    if (batteryIndex >= fleet.getBatteryCount() || fleet.shards()[batteryIndex] != shard) {
      throw new FormatException(
          "reading "
              + offset
              + " names battery index "
              + batteryIndex
              + ", which is not enrolled in shard "
              + shard);
    }
  }

  private List<long[]> listSums() {
    return listSums(deliveredJoulesByLine);
  }

  private List<long[]> listSums(long[] joulesByLine) {
    return List.of(
        joulesAndCountByBattery,
        uninstructedWords,
        invalidWords,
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
