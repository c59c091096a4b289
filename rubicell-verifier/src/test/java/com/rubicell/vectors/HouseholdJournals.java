package com.rubicell.vectors;

import static com.rubicell.vectors.SyntheticJournals.CALLER;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.algorithm.PowerProfile;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One seeded period of one region under the baseline rule, with a reading from every battery in
 * every second. Odd seeds have {@code pay-as-instructed}, and even ones {@code gb-balancing}.
 * Prices have either sign, and are high enough that a few joules are a penny.
 */
public final class HouseholdJournals {
  private static final int PERIOD_SECONDS = 120;
  private static final long PERIOD = 13_675_470;
  private static final long START_MILLIS = PERIOD * PERIOD_SECONDS * 1000L;
  private static final int RATING_WATTS = 5000;
  private static final int CORRECTION_COUNT = 12;

  private final Random random;
  private final SyntheticJournals journals;
  private final boolean hasOwnUseRule;
  private final Set<Integer> punctualBatteries = new HashSet<>();
  private final int batteryCount;
  private final long baselineWatts;
  private final long[] levelBySecond = new long[PERIOD_SECONDS];

  /** What the batteries report. */
  public enum Output {
    /** Unequal homes whose sum is exactly the baseline. No instruction is displaced. */
    BASELINE,
    /** About the level, with coarse meters, stuck inverters, false steps and offline batteries. */
    NEAR_LEVEL
  }

  /** When the readings are journaled. */
  public enum Arrival {
    BEFORE_SEAL,
    /**
     * Each of several corrections adds one reading, one second, or one battery's outage. Under the
     * own-use rule, the readings of offline batteries are never late.
     */
    IN_CORRECTIONS,
    /** Likewise, but only the readings of offline batteries are late, if there are any. */
    OFFLINE_IN_CORRECTIONS,
    /** Likewise, with some early batches, and with meter corrections before some of the seals. */
    WITH_METER_CORRECTIONS,
    /** The same readings, but each already has the value that all the meter corrections give it. */
    ALREADY_CORRECTED
  }

  private record Reading(int battery, int second, int joules) {}

  private HouseholdJournals(long seed, boolean hasOwnUseRule, Consumer<Entry> consumer) {
    this.hasOwnUseRule = hasOwnUseRule;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    Ruleset ruleset =
        seed % 2 == 0
            ? new Ruleset.GbBalancing(hasOwnUseRule ? 4 : 3, drawPrice(), 30)
            : new Ruleset.PayAsInstructed(
                hasOwnUseRule ? 5 : 4,
                selectValue(2, 20, 60, 120),
                selectValue(0, 200),
                selectValue(0, 1) * Math.abs(drawPrice()),
                30);
    journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, START_MILLIS / 1000, 1),
            ruleset,
            consumer);
    batteryCount = selectValue(2, 12, 30);
    baselineWatts = (long) batteryCount * random.nextInt(-1000, 1500);
    journals.enrolBatteries(
        "north", 0, batteryCount, 0, new BatteryRating(RATING_WATTS, RATING_WATTS, 13_500, ""));
    int[] batteries = IntStream.range(0, batteryCount).toArray();
    List<String> householdIds = IntStream.of(batteries).mapToObj(i -> "h" + i % 7).toList();
    journals.appendEntry(new HouseholdChange(CALLER, PERIOD, batteries, householdIds));
  }

  public static void writeJournals(
      long seed, boolean hasOwnUseRule, Output output, Arrival arrival, Consumer<Entry> consumer) {
    var writer = new HouseholdJournals(seed, hasOwnUseRule, consumer);
    writer.writeMarketEntries(output, arrival);
    writer.writeInstructions(output);
    writer.writeReadings(writer.createReadings(output), arrival);
  }

  private void writeMarketEntries(Output output, Arrival arrival) {
    long startSecond = START_MILLIS / 1000;
    int importedSeconds = selectValue(0, 50, PERIOD_SECONDS);
    journals.appendEntry(
        new Baseline(
            CALLER,
            PERIOD,
            List.of(new Baseline.Segment(0, 0, importedSeconds, baselineWatts, baselineWatts))));
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD,
            List.of(
                new MeasuredBaseline.Measurement(
                    0, baselineWatts, startSecond - 130, startSecond - 120))));
    var pairs = new ArrayList<Pair>();
    for (int pairId : new int[] {-2, -1, 1, 2, 3}) {
      pairs.add(new Pair(pairId, random.nextLong(batteryCount * 1000L), drawPrice(), drawPrice()));
    }
    journals.appendEntry(
        new BidOfferLadders(CALLER, PERIOD, List.of(new BidOfferLadders.RegionLadder(0, pairs))));
    if (output == Output.NEAR_LEVEL) {
      int[] batteries = random.ints(2, 0, batteryCount).toArray();
      int[] ownUseWatts = random.ints(hasOwnUseRule ? 2 : 0, -6000, 6000).toArray();
      // A smaller region could be wholly offline, and would then have no late reading.
      if (!hasOwnUseRule || batteryCount > 2) {
        journals.appendEntry(new OfflineBatteries(CALLER, PERIOD, batteries, ownUseWatts));
      }
      if (hasOwnUseRule && arrival == Arrival.IN_CORRECTIONS && batteryCount > 2) {
        IntStream.of(batteries).forEach(punctualBatteries::add);
      } else if (arrival == Arrival.OFFLINE_IN_CORRECTIONS && batteryCount > 2) {
        IntStream.range(0, batteryCount).forEach(punctualBatteries::add);
        IntStream.of(batteries).forEach(punctualBatteries::remove);
      }
    }
  }

  /** Writes steps and ramps to either side of the baseline, many of them within one second. */
  private void writeInstructions(Output output) {
    Arrays.fill(levelBySecond, baselineWatts);
    long endMillis = START_MILLIS + PERIOD_SECONDS * 1000L;
    for (long startMillis = START_MILLIS; startMillis < endMillis; ) {
      int durationMillis = selectValue(300, 500, 7000, 25_000, 40_500);
      long firstWatts = drawLevel();
      long[] watts = {firstWatts, random.nextBoolean() ? firstWatts : drawLevel()};
      int[] offsetsMillis = {0, durationMillis};
      journals.advanceTime(startMillis);
      journals.appendInstruction(
          "i-" + startMillis,
          drawPrice(),
          startMillis,
          offsetsMillis,
          List.of(SyntheticJournals.splitLevels(0, watts)));
      PowerProfile profile = PowerProfile.create(startMillis, offsetsMillis, watts);
      for (long millis = Math.ceilDiv(startMillis, 1000) * 1000;
          millis + 1000 <= Math.min(endMillis, profile.getEndMillis());
          millis += 1000) {
        levelBySecond[(int) (millis - START_MILLIS) / 1000] =
            profile.integrateJoules(millis, millis + 1000);
      }
      boolean isDisplaced = output == Output.NEAR_LEVEL && random.nextInt(4) == 0;
      startMillis += isDisplaced ? durationMillis / 2 : durationMillis + selectValue(0, 0, 3000);
    }
  }

  private List<Reading> createReadings(Output output) {
    var readings = new ArrayList<Reading>();
    for (int battery = 0; battery < batteryCount; battery++) {
      int behaviour = output == Output.BASELINE ? -1 : random.nextInt(16);
      int stuckJoules = random.nextInt(-RATING_WATTS, RATING_WATTS);
      int stepJoules =
          behaviour == 0 || behaviour == 4 ? Ruleset.METER_STEP_JOULES : behaviour == 1 ? 3600 : 1;
      long totalJoules = 0;
      for (int second = 0; second < PERIOD_SECONDS; second++) {
        long joules =
            switch (behaviour) {
              case -1 -> baselineWatts / batteryCount + (battery % 2 == 0 ? 3000 : -3000);
              case 2, 4 -> stuckJoules;
              case 3 ->
                  (long) Integer.signum(stuckJoules) * (RATING_WATTS + Ruleset.METER_STEP_JOULES);
              default -> levelBySecond[second] / batteryCount + random.nextInt(-300, 300);
            };
        long stepCount =
            Math.floorDiv(totalJoules + joules, stepJoules)
                - Math.floorDiv(totalJoules, stepJoules);
        totalJoules += joules;
        readings.add(new Reading(battery, second, (int) (stepCount * stepJoules)));
      }
    }
    return readings;
  }

  private void writeReadings(List<Reading> readings, Arrival arrival) {
    var batches = new ArrayList<List<Reading>>();
    for (int i = 0; arrival != Arrival.BEFORE_SEAL && i < CORRECTION_COUNT; i++) {
      // A reading that holds a whole step changes the most when it is missing.
      List<Reading> steps =
          readings.stream()
              .filter(reading -> Math.abs(reading.joules()) == Ruleset.METER_STEP_JOULES)
              .toList();
      List<Reading> candidates = steps.isEmpty() || random.nextBoolean() ? readings : steps;
      Reading first = candidates.get(random.nextInt(candidates.size()));
      int secondCount = selectValue(0, 1, 1, 5, 30);
      List<Reading> late =
          readings.stream()
              .filter(reading -> !punctualBatteries.contains(reading.battery()))
              .filter(
                  reading ->
                      secondCount == 0
                          ? reading.second() == first.second()
                          : reading.battery() == first.battery()
                              && reading.second() >= first.second()
                              && reading.second() < first.second() + secondCount)
              .toList();
      readings.removeAll(new HashSet<>(late));
      batches.add(late);
      if (readings.isEmpty()) {
        break;
      }
    }
    batches.add(readings);
    Collections.reverse(batches);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD + 1));
    boolean hasCorrections = arrival.compareTo(Arrival.WITH_METER_CORRECTIONS) >= 0;
    List<List<Row>> rowsByBatch =
        batches.stream().map(_ -> hasCorrections ? drawRows() : List.<Row>of()).toList();
    List<Row> appliedRows =
        arrival == Arrival.ALREADY_CORRECTED
            ? rowsByBatch.stream().flatMap(List::stream).toList()
            : List.of();
    for (int index = 0; index < batches.size(); index++) {
      var builder = new ReadingBatchBuilder();
      for (Reading reading : batches.get(index)) {
        builder.addReading(
            reading.battery(), reading.second(), correctReading(reading, appliedRows), 0);
      }
      boolean isEarly = hasCorrections && random.nextInt(3) == 0;
      journals.appendReadings(0, PERIOD, isEarly ? builder.encodeEarly() : builder.encode());
      if (arrival == Arrival.WITH_METER_CORRECTIONS && !rowsByBatch.get(index).isEmpty()) {
        journals.appendMeterCorrection(PERIOD, "c" + index, rowsByBatch.get(index));
      }
      journals.sealPeriods(journals.getNextOpenPeriod());
    }
  }

  private List<Row> drawRows() {
    var rows = new ArrayList<Row>();
    for (int count = selectValue(0, 0, 1, 3); count > 0; count--) {
      long startSecond = START_MILLIS / 1000 + random.nextInt(-60, PERIOD_SECONDS + 10);
      int scalePpm = selectValue(0, 500_000, 1_000_000, 1_033_333, -1_000_000, Integer.MAX_VALUE);
      rows.add(
          new Row(
              "battery-" + random.nextInt(batteryCount + 1),
              startSecond,
              startSecond + selectValue(1, 30, 200),
              scalePpm,
              scalePpm == 0 ? random.nextInt(-6000, 6000) : 0));
    }
    return rows;
  }

  private static int correctReading(Reading reading, List<Row> rows) {
    long second = START_MILLIS / 1000 + reading.second();
    int joules = reading.joules();
    for (Row row : rows) {
      if (row.batteryId().equals("battery-" + reading.battery())
          && second >= row.startSecond()
          && second < row.endSecond()) {
        joules =
            BigDecimal.valueOf((long) reading.joules() * row.scalePpm(), 6)
                    .setScale(0, RoundingMode.HALF_UP)
                    .intValueExact()
                + row.offsetJoules();
      }
    }
    return joules;
  }

  private long drawLevel() {
    return (long) batteryCount * random.nextInt(-4000, 4000);
  }

  private long drawPrice() {
    return random.nextLong(-20_000_000_000L, 99_000_000_000L);
  }

  private int selectValue(int... values) {
    return values[random.nextInt(values.length)];
  }
}
