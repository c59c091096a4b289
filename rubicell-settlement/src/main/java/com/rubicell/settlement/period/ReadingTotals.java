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
  /** A block's columns, and the cache lines of its batteries, stay in the first-level cache. */
  private static final int BLOCK_READING_COUNT = 256;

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

  /** The region of each reading of the current block. */
  private final int[] blockRegions = new int[BLOCK_READING_COUNT];

  private final CachedLine[] cachedLineByRegion;

  private long duplicateCount;

  /** The line of the last instruction that a region's reading named. */
  private record CachedLine(long instructionIndex, int index, int startSecond, int endSecond) {}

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
    cachedLineByRegion = new CachedLine[fleet.regionIds().size()];
    Arrays.fill(cachedLineByRegion, new CachedLine(-1, Attribution.NO_LINE, 0, 0));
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
   * @param entryIndex orders the shard's early batches, and may be 0 for all that earlier revisions
   *     had
   * @throws FormatException if a battery is not enrolled in that shard
   */
  public void addBatch(int shard, long entryIndex, ReadingBatch batch) {
    retractEarlyReadings();
    if (windowSums != null && batch.isEarly()) {
      for (int offset = 0; offset < batch.getReadingCount(); offset++) {
        checkEnrolment(shard, batch.getBatteryIndexes()[offset], offset);
      }
      earlyReadings.addBatch(shard, entryIndex, batch.getEarlyPayload());
      return;
    }
    corrections.correctBatch(batch);
    for (int group = 0; group < batch.getGroupCount(); group++) {
      int end = batch.getGroupEnd(group);
      for (int start = batch.getGroupStart(group); start < end; start += BLOCK_READING_COUNT) {
        addBlock(
            shard,
            batch,
            batch.getInstructionIndex(group),
            start,
            Math.min(end, start + BLOCK_READING_COUNT));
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

  /** Returns the number of duplicates among the readings that are not early. */
  public long countRegularDuplicates() {
    retractEarlyReadings();
    return duplicateCount;
  }

  /** Returns whether two early readings have the same battery and second. */
  public boolean hasEarlyDuplicates() {
    return earlyReadings.hasRepetition();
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
   * Adds readings that name one instruction, in any regions. Each array by battery has its own
   * small loop, in which the cache misses of scattered batteries overlap.
   */
  private void addBlock(int shard, ReadingBatch batch, long instructionIndex, int start, int end) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    if (!ColumnLoops.gatherRegions(
            batteries,
            start,
            end,
            fleet.partitionKeys(),
            fleet.isRebalanced() ? 0 : shard,
            blockRegions)
        || !eligibility.areAlwaysEligible(batteries, energies, start, end)) {
      addEachReading(shard, batch, instructionIndex, start, end);
      return;
    }
    int offset = start;
    while (offset < end) {
      int duplicateOffset = countedReadings.addWhileAbsent(batteries, seconds, offset, end);
      if (!addUniformReadings(batch, instructionIndex, offset, duplicateOffset, start)) {
        if (windowSums == null) {
          ColumnLoops.addToWords(
              batteries, energies, offset, duplicateOffset, joulesAndCountByBattery);
        } else {
          windowSums.addReadings(
              batch, offset, duplicateOffset, blockRegions, start, joulesAndCountByBattery);
        }
        attributeReadings(batch, instructionIndex, offset, duplicateOffset, start);
      }
      duplicateCount += duplicateOffset < end ? 1 : 0;
      offset = duplicateOffset + 1;
    }
  }

  /**
   * Adds eligible readings in one pass if they share their region, their words and their class, as
   * those of an instruction for one region usually do. Otherwise it returns false.
   */
  @SuppressWarnings("ReferenceEquality") // Two seconds share a target if it is the same array.
  private boolean addUniformReadings(
      ReadingBatch batch, long instructionIndex, int start, int end, int blockStart) {
    if (start == end
        || windowSums == null
        || ColumnLoops.findDifferingBits(blockRegions, start - blockStart, end - blockStart) != 0) {
      return false;
    }
    int region = blockRegions[start - blockStart];
    CachedLine line = findLine(region, instructionIndex);
    int minSecond = ColumnLoops.findMinimum(batch.getSecondOffsets(), start, end);
    int maxSecond = ColumnLoops.findMaximum(batch.getSecondOffsets(), start, end);
    if (minSecond < line.startSecond() || maxSecond >= line.endSecond()) {
      return false;
    }
    long[] words = selectWords(region, minSecond);
    for (int second = minSecond + 1; second <= maxSecond; second++) {
      if (selectWords(region, second) != words) {
        return false;
      }
    }
    addAttributed(
        region,
        line.index(),
        maxSecond,
        ColumnLoops.addToWords(
            batch.getBatteryIndexes(), batch.getEnergyJoules(), start, end, words));
    return true;
  }

  /** Adds eligible readings of the block at {@code blockStart} to their lines or classes. */
  private void attributeReadings(
      ReadingBatch batch, long instructionIndex, int start, int end, int blockStart) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    long[] unattributedWords = selectUnattributedWords(instructionIndex);
    if (instructionIndex == ReadingBatch.NO_INSTRUCTION) {
      ColumnLoops.addToWords(batteries, energies, start, end, unattributedWords);
      return;
    }
    // The loop calls no method, because the verifier's compiler options inline few.
    boolean sumsSeconds = windowSums == null;
    for (int offset = start; offset < end; offset++) {
      int region = blockRegions[offset - blockStart];
      CachedLine line = cachedLineByRegion[region];
      if (line.instructionIndex() != instructionIndex) {
        line = findLine(region, instructionIndex);
      }
      int second = seconds[offset];
      int joules = energies[offset];
      if (second >= line.startSecond() && second < line.endSecond()) {
        deliveredJoulesByLine[line.index()] =
            Math.addExact(deliveredJoulesByLine[line.index()], joules);
        if (sumsSeconds) {
          attributedJoulesByRegionAndSecond[region * periodSeconds + second] += joules;
        }
      } else {
        unattributedWords[batteries[offset]] += ReadingWord.encodeReading(joules);
      }
    }
  }

  private CachedLine findLine(int region, long instructionIndex) {
    if (cachedLineByRegion[region].instructionIndex() != instructionIndex) {
      int line = attribution.findLine(region, instructionIndex);
      cachedLineByRegion[region] =
          new CachedLine(
              instructionIndex,
              line,
              attribution.getStartSecond(line),
              attribution.getEndSecond(line));
    }
    return cachedLineByRegion[region];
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
      int shard, ReadingBatch batch, long instructionIndex, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      int battery = batch.getBatteryIndexes()[offset];
      int second = batch.getSecondOffsets()[offset];
      checkEnrolment(shard, battery, offset);
      if (countedReadings.add(battery, second)) {
        addReading(
            battery,
            second,
            batch.getEnergyJoules()[offset],
            findLine(fleet.regionIndexes()[battery], instructionIndex).index(),
            selectUnattributedWords(instructionIndex),
            1);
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

  private void checkEnrolment(int shard, int batteryIndex, int offset) {
    if (!fleet.mayHoldReadings(shard, batteryIndex)) {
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
