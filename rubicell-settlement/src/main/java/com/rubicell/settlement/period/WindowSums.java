package com.rubicell.settlement.period;

import com.rubicell.model.column.Varints;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.WindowDelivery;
import com.rubicell.settlement.period.AssessmentPlan.Assessment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Each battery's eligible readings in each slot of an {@link AssessmentPlan}, as a {@link
 * ReadingWord}. A slot's array is allocated on first use. Not thread-safe.
 */
final class WindowSums {
  private static final long[] UNUSED_SLOT = new long[0];

  private final AssessmentPlan plan;
  private final int[] regionIndexes;
  private final byte[][] slotsBySecondAndRegion;
  private final long[][] wordsBySlot;

  /** By region and slot, the energy that {@link #captureSnapshot} took out of complete words. */
  private final long[] foldedJoules;

  /**
   * @param exceptionsBySlot for each battery whose word was not folded, the distance from the
   *     previous one, and the word
   */
  record Snapshot(List<byte[]> exceptionsBySlot, long[] foldedJoules) {}

  /** The sums over one region's batteries in one slot, positive in the assessment's direction. */
  private static final class RegionBounds {
    private final ExactSum minJoules = new ExactSum();
    private final ExactSum maxJoules = new ExactSum();
    private long missingCount;
    private long cappedJoules;
  }

  WindowSums(AssessmentPlan plan, PeriodFleet fleet) {
    this.plan = plan;
    regionIndexes = fleet.regionIndexes();
    slotsBySecondAndRegion = plan.getSlotsBySecondAndRegion();
    wordsBySlot = new long[plan.getSlotCount()][];
    Arrays.fill(wordsBySlot, UNUSED_SLOT);
    foldedJoules = new long[plan.getRegionCount() * plan.getSlotCount()];
  }

  /** Returns the words by battery for that region and second, or {@code unassessedWords}. */
  long[] selectWords(int regionIndex, int secondOffset, long[] unassessedWords) {
    int slot = slotsBySecondAndRegion[secondOffset][regionIndex];
    return slot == AssessmentPlan.NO_SLOT ? unassessedWords : getWords(slot);
  }

  /** Adds eligible readings. {@code regions} starts at the batch's offset {@code regionsStart}. */
  void addReadings(
      ReadingBatch batch,
      int start,
      int end,
      int[] regions,
      int regionsStart,
      long[] unassessedWords) {
    int[] batteries = batch.getBatteryIndexes();
    int[] seconds = batch.getSecondOffsets();
    int[] energies = batch.getEnergyJoules();
    for (int offset = start; offset < end; offset++) {
      int slot = slotsBySecondAndRegion[seconds[offset]][regions[offset - regionsStart]];
      long[] words = slot == AssessmentPlan.NO_SLOT ? unassessedWords : wordsBySlot[slot];
      if (words.length == 0) {
        words = getWords(slot);
      }
      words[batteries[offset]] += ReadingWord.encodeReading(energies[offset]);
    }
  }

  /** Adds the sums of the same or a smaller fleet. {@code other} is not used afterwards. */
  void addAll(WindowSums other) {
    for (int slot = 0; slot < wordsBySlot.length; slot++) {
      long[] otherWords = other.wordsBySlot[slot];
      if (wordsBySlot[slot].length == 0 && otherWords.length == regionIndexes.length) {
        wordsBySlot[slot] = otherWords;
      } else if (otherWords.length > 0) {
        addValues(otherWords, getWords(slot));
      }
    }
    addValues(other.foldedJoules, foldedJoules);
  }

  /** Adds each battery's words of all slots to {@code wordsByBattery}. */
  void addWordsTo(long[] wordsByBattery) {
    for (long[] words : wordsBySlot) {
      addValues(words, wordsByBattery);
    }
  }

  /**
   * A word that is complete and within its cap affects only its region's sum, and can gain no
   * reading. So its energy moves to that sum and to {@code wordsByBattery}, and it is not stored.
   *
   * @param changeableBatteries those with a counted reading that another can replace
   */
  Snapshot captureSnapshot(long[] wordsByBattery, BitSet changeableBatteries) {
    long[] folded = foldedJoules.clone();
    var exceptionsBySlot = new ArrayList<byte[]>();
    for (int slot = 0; slot < wordsBySlot.length; slot++) {
      @Nullable Assessment[] assessments = listAssessments(slot);
      var exceptions = new LongArrayList();
      int previousBattery = 0;
      long[] words = isAssessed(assessments) ? getWords(slot) : UNUSED_SLOT;
      for (int battery = 0; battery < words.length; battery++) {
        Assessment assessment = assessments[regionIndexes[battery]];
        if (assessment == null) {
          continue;
        }
        long word = words[battery];
        if (isRegular(battery, slot, word, assessment) && !changeableBatteries.get(battery)) {
          folded[regionIndexes[battery] * wordsBySlot.length + slot] += ReadingWord.getJoules(word);
          wordsByBattery[battery] += word - assessment.secondCount();
        } else {
          exceptions.add(battery - previousBattery);
          exceptions.add(word);
          previousBattery = battery;
        }
      }
      exceptionsBySlot.add(Varints.encodeSignedValues(exceptions.toLongArray()));
    }
    return new Snapshot(exceptionsBySlot, folded);
  }

  /** Fills an empty instance from the snapshot of a fleet of {@code batteryCount}. */
  void restoreSnapshot(Snapshot snapshot, int batteryCount) {
    for (int slot = 0; slot < wordsBySlot.length; slot++) {
      @Nullable Assessment[] assessments = listAssessments(slot);
      long[] words = isAssessed(assessments) ? getWords(slot) : UNUSED_SLOT;
      for (int battery = 0; battery < Math.min(batteryCount, words.length); battery++) {
        Assessment assessment = assessments[regionIndexes[battery]];
        words[battery] = assessment == null ? 0 : assessment.secondCount();
      }
      long[] exceptions = Varints.decodeSignedValues(snapshot.exceptionsBySlot().get(slot));
      for (int i = 0, battery = 0; i < exceptions.length; i += 2) {
        battery += (int) exceptions[i];
        words[battery] = exceptions[i + 1];
      }
    }
    addValues(snapshot.foldedJoules(), foldedJoules);
  }

  /** Returns each region's deliveries in order of slot, by region index. */
  List<List<WindowDelivery>> computeDeliveries(ParallelMapper mapper) {
    List<@Nullable WindowDelivery[]> deliveriesBySlot =
        mapper.mapInParallel(
            IntStream.range(0, wordsBySlot.length).boxed().toList(), this::assessSlot);
    return IntStream.range(0, plan.getRegionCount())
        .mapToObj(
            region ->
                deliveriesBySlot.stream()
                    .<WindowDelivery>mapMulti(
                        (deliveries, consumer) -> {
                          WindowDelivery delivery = deliveries[region];
                          if (delivery != null) {
                            consumer.accept(delivery);
                          }
                        })
                    .toList())
        .toList();
  }

  private @Nullable WindowDelivery[] assessSlot(int slot) {
    @Nullable Assessment[] assessments = listAssessments(slot);
    @Nullable WindowDelivery[] deliveries = new WindowDelivery[assessments.length];
    if (!isAssessed(assessments)) {
      return deliveries;
    }
    long[] regularJoules = new long[assessments.length];
    var irregularBounds = new RegionBounds[assessments.length];
    Arrays.setAll(irregularBounds, _ -> new RegionBounds());
    long[] words = getWords(slot);
    for (int battery = 0; battery < words.length; battery++) {
      int region = regionIndexes[battery];
      Assessment assessment = assessments[region];
      if (assessment == null) {
        continue;
      }
      if (isRegular(battery, slot, words[battery], assessment)) {
        regularJoules[region] += ReadingWord.getJoules(words[battery]);
      } else {
        addBounds(battery, slot, words[battery], assessment, irregularBounds[region]);
      }
    }
    for (int region = 0; region < assessments.length; region++) {
      Assessment assessment = assessments[region];
      if (assessment != null) {
        long joules = regularJoules[region] + foldedJoules[region * wordsBySlot.length + slot];
        var deviation =
            BigInteger.valueOf(assessment.direction() * (joules - assessment.baselineJoules()));
        RegionBounds bounds = irregularBounds[region];
        deliveries[region] =
            new WindowDelivery(
                plan.getStartSecond(slot),
                assessment.direction(),
                deviation.add(bounds.minJoules.getValue()),
                deviation.add(bounds.maxJoules.getValue()),
                bounds.missingCount,
                bounds.cappedJoules);
      }
    }
    return deliveries;
  }

  /** Returns whether {@link #addBounds} would only add the word's energy to both bounds. */
  private boolean isRegular(int battery, int slot, long word, Assessment assessment) {
    long joules = ReadingWord.getJoules(word);
    int count = assessment.secondCount();
    return ReadingWord.getCount(word) == count
        && joules <= computeCap(count, plan.getLimits().maxExportJoules()[battery])
        && -joules <= computeCap(count, plan.getLimits().maxImportJoules()[battery])
        && !plan.isOffline(battery, slot);
  }

  private void addBounds(
      int battery, int slot, long word, Assessment assessment, RegionBounds bounds) {
    EnergyLimits limits = plan.getLimits();
    int region = regionIndexes[battery];
    int startSecond = limits.startSeconds()[battery];
    int expectedCount =
        startSecond <= plan.getStartSecond(slot)
            ? assessment.secondCount()
            : plan.countSecondsFrom(region, slot, startSecond);
    if (expectedCount == 0) {
      return;
    }
    int direction = assessment.direction();
    int forwardJoules =
        (direction > 0 ? limits.maxExportJoules() : limits.maxImportJoules())[battery];
    int reverseJoules =
        (direction > 0 ? limits.maxImportJoules() : limits.maxExportJoules())[battery];
    long upperCap = computeCap(expectedCount, forwardJoules);
    long lowerCap = -computeCap(expectedCount, reverseJoules);
    long joules = direction * ReadingWord.getJoules(word);
    long missingCount = (long) expectedCount - ReadingWord.getCount(word);
    long minJoules = joules - missingCount * computeCap(1, reverseJoules);
    long maxJoules = joules + missingCount * computeCap(1, forwardJoules);
    if (plan.isOffline(battery, slot) && !plan.hasOwnUseRule()) {
      long baselineShare =
          Math.floorDiv(direction * assessment.baselineJoules(), plan.getBatteryCount(region));
      lowerCap = Math.clamp(baselineShare, lowerCap, 0);
    } else if (plan.isOffline(battery, slot) && missingCount > 0) {
      // The payee could choose which readings to send, so the assumed ones never complete a
      // delivery.
      long ownUseWatts =
          Math.clamp(
              (long) direction * plan.getOwnUseWatts(battery), -reverseJoules, forwardJoules);
      long completedJoules = joules + missingCount * ownUseWatts;
      minJoules = Math.max(minJoules, Math.min(completedJoules, expectedCount * ownUseWatts));
      maxJoules = Math.min(maxJoules, Math.max(completedJoules, expectedCount * ownUseWatts));
    }
    bounds.minJoules.add(Math.clamp(minJoules, lowerCap, upperCap));
    bounds.maxJoules.add(Math.clamp(maxJoules, lowerCap, upperCap));
    bounds.missingCount += missingCount;
    bounds.cappedJoules += Math.max(0, joules - upperCap);
  }

  private static long computeCap(int secondCount, int maxJoulesPerSecond) {
    return (long) secondCount * maxJoulesPerSecond + Ruleset.METER_STEP_JOULES;
  }

  /** Returns the slot's assessments by region index. */
  private @Nullable Assessment[] listAssessments(int slot) {
    @Nullable Assessment[] assessments = new Assessment[plan.getRegionCount()];
    for (int region = 0; region < assessments.length; region++) {
      assessments[region] = plan.getRegion(region).assessmentBySlot()[slot];
    }
    return assessments;
  }

  private static boolean isAssessed(@Nullable Assessment[] assessments) {
    return Arrays.stream(assessments).anyMatch(Objects::nonNull);
  }

  private long[] getWords(int slot) {
    if (wordsBySlot[slot].length == 0) {
      wordsBySlot[slot] = new long[regionIndexes.length];
    }
    return wordsBySlot[slot];
  }

  private static void addValues(long[] source, long[] target) {
    for (int i = 0; i < source.length; i++) {
      target[i] += source[i];
    }
  }
}
