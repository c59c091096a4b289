package com.rubicell.vectors;

import static com.rubicell.vectors.SyntheticJournals.CALLER;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import java.util.List;
import java.util.function.Consumer;

/** The journals of the examples in docs/spec/algorithms.md. */
public final class WorkedExamples {
  /** The half hour from 2022-01-01T17:00:00Z. */
  public static final long PERIOD = 911_698;

  private static final int PERIOD_SECONDS = 1800;
  private static final long START_MILLIS = PERIOD * PERIOD_SECONDS * 1000;

  private WorkedExamples() {}

  /** Starts journals whose first period is {@link #PERIOD}, with battery 0 in region 0. */
  public static SyntheticJournals startJournals(Ruleset ruleset, Consumer<Entry> consumer) {
    long startSecond = PERIOD * PERIOD_SECONDS;
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, startSecond, 1),
            ruleset,
            consumer);
    journals.enrolBatteries("north", 0, 1, startSecond);
    return journals;
  }

  public static void writePayAsInstructed(Consumer<Entry> consumer) {
    SyntheticJournals journals = startJournals(Ruleset.createDefault(1, 60), consumer);
    journals.advanceTime(START_MILLIS);
    long firstIndex = journals.appendConstantInstruction("A", 0, 6_000_000, 600, 16_000_000);
    journals.advanceTime(START_MILLIS + 150_500);
    long secondIndex = journals.appendConstantInstruction("B", 0, -2_000_001, 90, -1_050_000);
    var timely = new ReadingBatchBuilder();
    var late = new ReadingBatchBuilder();
    for (int second = 0; second < 150; second++) {
      (second >= 60 && second < 80 ? late : timely).addReading(0, second, 5_900_000, firstIndex);
    }
    timely.addReading(0, 150, 2_000_000, secondIndex);
    for (int second = 151; second <= 240; second++) {
      timely.addReading(0, second, second < 240 ? -1_900_000 : -1_000_000, secondIndex);
    }
    sealTwoRevisions(journals, timely, late);
  }

  public static void writeGbBalancing(Consumer<Entry> consumer) {
    SyntheticJournals journals =
        startJournals(new Ruleset.GbBalancing(1, 10_000_000, 30), consumer);
    journals.appendEntry(
        new BidOfferPrices(
            CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 12_000_000, 8_000_000))));
    long firstIndex =
        journals.appendInstruction(
            "1",
            0,
            START_MILLIS,
            new int[] {0, 60_000, 1_140_000, 1_200_000},
            List.of(SyntheticJournals.splitLevels(0, 0, 6_000_000, 6_000_000, 0)));
    journals.appendInstruction(
        "2",
        0,
        START_MILLIS + 900_000,
        new int[] {0, 60_000, 300_000},
        List.of(SyntheticJournals.splitLevels(0, 6_000_000, 0, 0)));
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD + 1));
    journals.appendEntry(new SystemPrice(CALLER, PERIOD, 9_550_000));
    var timely = new ReadingBatchBuilder();
    var late = new ReadingBatchBuilder();
    for (int second = 30; second < 912; second++) {
      (second < 840 ? timely : late).addReading(0, second, 6_000_000, firstIndex);
    }
    sealTwoRevisions(journals, timely, late);
  }

  /** Writes the example of both version 2 algorithms. */
  public static void writeBookings(Ruleset ruleset, Consumer<Entry> consumer) {
    SyntheticJournals journals = startJournals(ruleset, consumer);
    var rating = new BatteryRating(1_000_000, 1_000_000, 2_000_000, "");
    journals.appendEntry(new RatingChange(CALLER, new int[] {0}, List.of(rating)));
    journals.appendEntry(
        new BidOfferPrices(
            CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 12_000_000, 8_000_000))));
    long firstIndex =
        journals.appendBooking("A", START_MILLIS + 60_000, 1_000_000, 240, 16_000_000);
    long secondIndex =
        journals.appendBooking("B", START_MILLIS + 600_000, 1_000_000, 300, 16_000_000);
    journals.appendEntry(
        new BidOfferPrices(
            CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 9_999_900_000L, 0))));
    journals.advanceTime(START_MILLIS);
    long thirdIndex = journals.appendConstantInstruction("C", 0, 400_000, 100, 19_000_000);
    journals.advanceTime(START_MILLIS + 700_000);
    journals.appendCancellation("B", secondIndex);
    var timely = new ReadingBatchBuilder();
    var late = new ReadingBatchBuilder();
    for (int second = 0; second < 100; second++) {
      timely.addReading(0, second, 400_000, thirdIndex);
      timely.addReading(0, 100 + second, 1_000_000, firstIndex);
      timely.addReading(0, 200 + second, 1_000_000, firstIndex);
      late.addReading(0, 600 + second, second < 90 ? 1_000_000 : 1_100_001, secondIndex);
    }
    sealTwoRevisions(journals, timely, late);
  }

  /** Writes the example of the baseline rule. */
  public static void writeHomes(Ruleset ruleset, Consumer<Entry> consumer) {
    SyntheticJournals journals = startJournals(ruleset, consumer);
    long startSecond = START_MILLIS / 1000;
    journals.enrolBatteries("north", 0, 9, startSecond);
    List<BidOfferLadders.Pair> pairs =
        List.of(
            new BidOfferLadders.Pair(-1, 50_000, 9_000_000, 8_000_000),
            new BidOfferLadders.Pair(1, 20_000, 12_000_000, 11_000_000),
            new BidOfferLadders.Pair(2, 20_000, 30_000_000, 25_000_000));
    journals.appendEntry(
        new BidOfferLadders(CALLER, PERIOD, List.of(new BidOfferLadders.RegionLadder(0, pairs))));
    journals.advanceTime(START_MILLIS);
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD,
            List.of(
                new MeasuredBaseline.Measurement(0, 10_000, startSecond - 12, startSecond - 2))));
    long index = journals.appendConstantInstruction("A", 0, 40_000, 600, 16_000_000);
    var timely = new ReadingBatchBuilder();
    var late = new ReadingBatchBuilder();
    for (int battery = 0; battery < 10; battery++) {
      for (int second = 0; second < 600; second++) {
        (battery < 9 ? timely : late).addReading(battery, second, 4000, index);
      }
    }
    sealTwoRevisions(journals, timely, late);
  }

  private static void sealTwoRevisions(
      SyntheticJournals journals, ReadingBatchBuilder timely, ReadingBatchBuilder late) {
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD + 1));
    journals.appendReadings(0, PERIOD, timely.encode());
    journals.sealPeriods(PERIOD);
    journals.appendReadings(0, PERIOD, late.encode());
    journals.sealPeriods(PERIOD + 1);
  }
}
