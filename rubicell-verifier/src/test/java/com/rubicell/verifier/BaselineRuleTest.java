package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.VectorWriter;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases of docs/spec/baselines.md, with batteries of 5 kW. At {@link #PRICE}, 1 kJ is a penny. */
class BaselineRuleTest {
  private static final long START_SECOND = PERIOD * 1800;
  private static final long START_MILLIS = START_SECOND * 1000;
  private static final long PRICE = 3_600_000_000L;
  private static final Ruleset PAY_AS_INSTRUCTED = Ruleset.createDefault(4, 60);
  private static final Ruleset GB_BALANCING = new Ruleset.GbBalancing(3, 10_000_000, 30);

  @TempDir Path directory;
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private int batteryCount;

  @BeforeEach
  void createSettler() throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
  }

  @ParameterizedTest
  @CsvSource({"pay-as-instructed-4, 53, 80", "gb-balancing-3, 40, 90"})
  void settlesTheExample(String name, long firstPence, long correctedPence) throws IOException {
    Path vector = directory.resolve(name);
    List<Path> bundles = VectorWriter.writeVector(name, vector);
    var netPence = new ArrayList<Long>();
    for (Path bundle : List.of(bundles.getFirst(), bundles.getLast())) {
      netPence.add(
          Statement.parse(Files.readAllBytes(bundle.resolve("statement.json"))).netPence());
    }
    assertEquals(List.of(firstPence, correctedPence), netPence);
    VerifierRun.runCommand("explain", bundles.getFirst(), "--region", "north")
        .assertResult(0, "measured at 2022-01-01T16:59:48Z");
  }

  /** The prices are those of ABRBO-1 in the first half hour of 2022. */
  @ParameterizedTest
  @CsvSource({"2, 1018400", "3, 20000"})
  void undoesACancelledImportAtItsOwnPairsOffer(int version, long expectedPence)
      throws IOException {
    startJournals(GB_BALANCING.withVersion(version), 1);
    List<Pair> pairs =
        List.of(new Pair(-1, 98_000_000, 1_500_000, -18_500_000), new Pair(1, 0, 999_900_000, 0));
    journals.appendEntry(new BidOfferLadders(CALLER, PERIOD, List.of(new RegionLadder(0, pairs))));
    importBaseline(0);
    journals.appendCancellation(
        "a", journals.appendBooking("a", START_MILLIS, -2_000_000, 1800, 0));

    assertEquals(expectedPence, settlePeriod().netPence());
  }

  @ParameterizedTest
  @CsvSource({"1", "3600", "36000"})
  void settlesACoarseMeterInFull(int stepJoules) throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 1);
    importBaseline(0);
    journals.appendBooking("a", START_MILLIS, 4800, 600, PRICE);
    appendReadings(
        600,
        (_, second) ->
            (4800 * (second + 1) / stepJoules - 4800 * second / stepJoules) * stepJoules);

    assertEquals(2880, settlePeriod().netPence());
  }

  /**
   * The readings are also those of a battery that idles in the first window, and whose meter starts
   * 15 kJ into a step. See journal/measured-baseline.md.
   */
  @Test
  void losesAtMostOneMeterStepInAWindow() throws IOException {
    startJournals(new Ruleset.PayAsInstructed(4, 60, 0, 0, 30), 1);
    importBaseline(0);
    journals.appendBooking("a", START_MILLIS + 55_000, 3000, 65, PRICE);
    appendReadings(120, (_, second) -> second > 55 && (second - 54) % 12 == 0 ? 36_000 : 0);

    assertEquals(195 - 15, settlePeriod().netPence());
  }

  @Test
  void allowsOneStepInEachWindow() throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 1);
    importBaseline(0);
    journals.appendBooking("a", START_MILLIS, 41_500, 120, PRICE);
    appendReadings(120, (_, _) -> 41_500);

    Statement statement = settlePeriod();
    assertEquals(2 * (330 + 36), statement.netPence());
    assertEquals(4_248_000, statement.regions().getFirst().assessment().cappedJ());
  }

  @Test
  void paysForAReductionOnlyIfReadingsShowIt() throws IOException {
    startJournals(new Ruleset.PayAsInstructed(4, 60, 200, 0, 30), 1);
    importBaseline(3000);
    journals.appendBooking("a", START_MILLIS, 0, 60, -PRICE);
    assertEquals(0, settlePeriod().netPence());

    appendReadings(60, (_, _) -> 0);
    assertEquals(180, settlePeriod().netPence());
  }

  @Test
  void appliesADerivedBaselineUntilAnInstructionFixesIt() throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 1);
    importBaseline(0);
    var sources = List.of(new DerivedBaseline.Source(PERIOD - 2, 0, Digest.ZERO));
    for (long watts : new long[] {1000, 2000}) {
      journals.appendEntry(
          new DerivedBaseline(
              CALLER, PERIOD, "any", sources, List.of(new DerivedBaseline.Level(0, watts))));
      journals.appendBooking("a" + watts, START_MILLIS + 60 * watts - 60_000, 3000, 60, PRICE);
    }
    appendReadings(120, (_, _) -> 3000);

    assertEquals(240, settlePeriod().netPence());
    verifyWithBothVerifiers("revision 0");
  }

  @Test
  void paysNothingWithoutABaseline() throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 1);
    journals.appendBooking("a", START_MILLIS, 1000, 60, PRICE);
    appendReadings(60, (_, _) -> 1000);

    Statement statement = settlePeriod();
    assertEquals(0, statement.netPence());
    assertEquals(60, statement.regions().getFirst().assessment().secondsWithoutBaseline());
  }

  /** Three of 100 batteries send nothing, and the others deliver the whole level. */
  @ParameterizedTest
  @CsvSource({"0, 4722", "3, 5820"})
  void countsAnOfflineBatteryAsIdle(int listedCount, long expectedPence) throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 100);
    importBaseline(0);
    journals.appendEntry(
        new OfflineBatteries(
            CALLER, PERIOD, IntStream.range(97, 97 + listedCount).toArray(), new int[0]));
    journals.appendBooking("a", START_MILLIS, 97_000, 60, PRICE);
    batteryCount = 97;
    appendReadings(60, (_, _) -> 1000);

    assertEquals(expectedPence, settlePeriod().netPence());
  }

  /** Nine homes charge at 4 kW and stop for a minute. The tenth battery has never connected. */
  @ParameterizedTest
  @CsvSource({"4, 1944", "5, 2160"})
  void givesAnOfflineBatteryItsOwnPartOfTheBaseline(int version, long expectedPence)
      throws IOException {
    startJournals(Ruleset.createDefault(version, 60), 10);
    measureBaseline(-36_000);
    journals.appendEntry(new OfflineBatteries(CALLER, PERIOD, new int[] {9}, new int[] {0}));
    journals.appendBooking("a", START_MILLIS, 0, 60, PRICE);
    batteryCount = 9;
    appendReadings(60, (_, _) -> 0);

    assertEquals(expectedPence, settlePeriod().netPence());
    verifyWithBothVerifiers("revision 0");
  }

  /**
   * Only the offline battery 0 has own use, of -4 kW, and the level is 0 W for a minute. It sends
   * readings for the first {@code secondCount} seconds in a correction.
   */
  @ParameterizedTest
  @CsvSource({"-4000, 60, 0", "0, 60, 240000", "0, 59, 198500", "0, 30, 0", "-5000, 30, -30000"})
  void neverCompletesAnOfflineBatterysDeliveryWithAssumedReadings(
      int joules, int secondCount, long expectedDeliveredJoules) throws IOException {
    startJournals(PAY_AS_INSTRUCTED.withVersion(5), 10);
    measureBaseline(-4000);
    journals.appendBooking("a", START_MILLIS, 0, 60, PRICE);
    journals.advanceTime(START_MILLIS + 59_999);
    journals.appendEntry(new OfflineBatteries(CALLER, PERIOD, new int[] {0}, new int[] {-4000}));
    var batch = new ReadingBatchBuilder();
    for (int battery = 1; battery < 10; battery++) {
      for (int second = 0; second < 60; second++) {
        batch.addReading(battery, second, 0, 0);
      }
    }
    journals.appendReadings(0, PERIOD, batch.encode());
    assertEquals(0, getAssessment(settlePeriod()).deliveredJ().longValueExact());

    batteryCount = 1;
    appendReadings(secondCount, (_, _) -> joules);
    assertEquals(
        expectedDeliveredJoules, getAssessment(settlePeriod()).deliveredJ().longValueExact());
    verifyWithBothVerifiers("revision 1");
  }

  /** The home's use changes after two bookings are accepted, and again between them. */
  @ParameterizedTest
  @CsvSource({"4, 240", "5, 0"})
  void paysEachBookingAgainstTheLastMeasurementBeforeIt(int version, long expectedPence)
      throws IOException {
    startJournals(Ruleset.createDefault(version, 60), 1);
    measureBaseline(0);
    journals.appendBooking("a", START_MILLIS + 120_000, 1000, 60, PRICE);
    journals.appendBooking("b", START_MILLIS + 600_000, 3000, 60, PRICE);
    journals.advanceTime(START_MILLIS + 120_999);
    measureBaseline(1000);
    journals.advanceTime(START_MILLIS + 598_000);
    measureBaseline(3000);
    appendReadings(660, (_, second) -> second < 300 ? 1000 : 3000);

    Statement statement = settlePeriod();
    assertEquals(expectedPence, statement.netPence());
    assertEquals(
        version == 4
            ? null
            : List.of(
                new Statement.BaselineChange(
                    START_SECOND + 600, 3000, START_SECOND + 586, START_SECOND + 596)),
        getAssessment(statement).baselineChanges());
    verifyWithBothVerifiers("revision 0");
  }

  /** Pair -1 has 5 MW at 80 GBP/MWh, and a bid asks for 10 MW less than the baseline. */
  @ParameterizedTest
  @CsvSource({
    "3, 10000000, 5000000, -40000",
    "4, 10000000, 5000000, -20000",
    "4, 0, 5000000, -40000",
    "4, 10000000, 0, -40000"
  })
  void pricesABidBeyondTheLowestPairAtZeroIfTheBaselineExports(
      int version, long baselineWatts, long bandWatts, long expectedPence) throws IOException {
    startJournals(GB_BALANCING.withVersion(version), 1);
    List<Pair> pairs = List.of(new Pair(-1, bandWatts, 8_000_000, 8_000_000), new Pair(1, 0, 0, 0));
    journals.appendEntry(new BidOfferLadders(CALLER, PERIOD, List.of(new RegionLadder(0, pairs))));
    importBaseline(baselineWatts);
    journals.appendBooking("a", START_MILLIS, baselineWatts - 10_000_000, 1800, 0);

    assertEquals(
        expectedPence,
        settlePeriod().regions().getFirst().gbBalancing().bidPence().longValueExact());
    verifyWithBothVerifiers("revision 0");
  }

  @ParameterizedTest
  @CsvSource({"3, 1000, 1", "4, 4000, 2"})
  void replacesAnEarlyReadingInACorrection(int version, long expectedJoules, int expectedLineCount)
      throws IOException {
    startJournals(Ruleset.createDefault(version, 60), 1);
    var early = new ReadingBatchBuilder();
    early.addReading(0, 0, 1000, 0);
    journals.appendReadings(0, PERIOD, early.encodeEarly());
    assertEquals(1000, settlePeriod().energy().meteredJ());

    appendReadings(1, (_, _) -> 4000);
    Statement correction = settlePeriod();
    assertEquals(expectedJoules, correction.energy().meteredJ());
    assertEquals(new Statement.Readings(1, 1800, 1, 5), correction.readings());
    String rowsPath = SealFiles.getRevisionPath(2, PERIOD, StoreSettlement.CHANGED_ROWS_FILE);
    assertEquals(
        expectedLineCount, Files.readAllLines(directory.resolve("store").resolve(rowsPath)).size());
    verifyWithBothVerifiers("revision 1");
  }

  /**
   * The higher shard commits 1,000 J, and the lower one then 4,000 J. The first value is in a later
   * seal if its shard did not answer for the period's own. Version 4 keeps its released result.
   */
  @ParameterizedTest
  @CsvSource({
    "5, false, false, 1000",
    "5, true, false, 1000",
    "5, false, true, 1000",
    "5, true, true, 1000",
    "4, false, false, 4000"
  })
  void countsTheFirstCommittedOfTwoValuesInDifferentShards(
      int version, boolean areEarly, boolean isFirstSealedLater, long expectedJoules)
      throws IOException {
    startJournals(PAY_AS_INSTRUCTED.withVersion(version), 1);
    journals.addShard();
    journals.appendEntry(new ShardRebalance(CALLER, PERIOD, new int[] {0, 1}));
    for (int shard : new int[] {1, 0}) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, 0, shard == 1 ? 1000 : 4000, 0);
      journals.advanceTime(START_MILLIS + (shard == 1 ? 2000 : 60_000));
      journals.appendReadings(shard, PERIOD, areEarly ? batch.encodeEarly() : batch.encode());
    }
    if (isFirstSealedLater) {
      Seal seal = journals.cutJournals(PERIOD, /* reviseAll= */ false);
      List<Cut> cuts = List.of(seal.cuts().get(0), seal.cuts().get(1), new Cut(2, 0, Digest.ZERO));
      journals.appendEntry(
          new Seal(
              1,
              Digest.ZERO,
              PERIOD,
              PERIOD,
              cuts,
              seal.periods(),
              false,
              seal.carriedStateDigest()));
      SettledStatement first = settler.settleNewSeals().getLast();
      assertEquals(4000, first.statement().energy().meteredJ());
      // Makes the next seal list the period.
      journals.appendEntry(new SystemPrice(CALLER, PERIOD, 0));
    }
    Statement statement = settlePeriod();
    assertEquals(1, statement.readings().duplicates());
    assertEquals(expectedJoules, statement.energy().meteredJ());

    var batch = new ReadingBatchBuilder();
    batch.addReading(0, 1, 7, 0);
    journals.appendReadings(0, PERIOD, batch.encode());
    assertEquals(expectedJoules + 7, settlePeriod().energy().meteredJ());
    verifyWithBothVerifiers("revision 1");
  }

  /** A booking was settled at 120 GBP/MWh, and its period's prices are imported again. */
  @ParameterizedTest
  @CsvSource({
    "4, 50000000, 100000, true",
    "4, 12000000, 24000, false",
    "3, 50000000, 24000, false"
  })
  void restatesThePricesOfAClosedPeriod(
      int version, long price, long expectedPence, boolean isShown) throws IOException {
    startJournals(GB_BALANCING.withVersion(version), 1);
    journals.appendEntry(createLadders(12_000_000));
    importBaseline(0);
    journals.appendBooking("a", START_MILLIS, 4_000_000, 1800, 0);
    settlePeriod();

    var restatement = new PriceRestatement(createLadders(price));
    journals.appendEntry(restatement);
    Statement statement = settlePeriod();

    assertEquals(
        expectedPence, statement.regions().getFirst().gbBalancing().offerPence().longValueExact());
    assertEquals(
        isShown ? Digest.compute(restatement.encode()) : null,
        getAssessment(statement).priceRestatement());
    verifyWithBothVerifiers("revision 1");
  }

  /** Half of the homes are switched off, and the others deliver the whole deviation. */
  @ParameterizedTest
  @CsvSource({"4, 0", "5, 600"})
  void chargesNothingForOfflineBatteriesBeyondATenth(int version, long expectedPence)
      throws IOException {
    startJournals(Ruleset.createDefault(version, 60), 10);
    measureBaseline(10_000);
    journals.appendEntry(
        new OfflineBatteries(
            CALLER, PERIOD, new int[] {5, 6, 7, 8, 9}, new int[] {1000, 1000, 1000, 1000, 1000}));
    journals.appendBooking("a", START_MILLIS, 20_000, 60, PRICE);
    batteryCount = 5;
    appendReadings(60, (_, _) -> 3000);

    assertEquals(expectedPence, settlePeriod().netPence());
    verifyWithBothVerifiers("revision 0");
  }

  /** A later baseline applies once the booking that fixed the first one is cancelled. */
  @Test
  void discardsUnsealedSumsWhenACancellationChangesTheBaseline() throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 1);
    importBaseline(0);
    long bookingIndex = journals.appendBooking("late", START_MILLIS + 900_000, 1000, 60, PRICE);
    importBaseline(1000);
    journals.appendBooking("a", START_MILLIS, 1000, 30, PRICE);
    journals.appendBooking("b", START_MILLIS + 30_000, 3000, 30, PRICE);
    appendReadings(60, (_, second) -> second < 30 ? 1000 : 3000);
    journals.advanceTime(START_MILLIS + 200_000);
    journals.appendConsensusEntry(0);
    settler.replayUnsealedEntries();
    journals.appendCancellation("late", bookingIndex);

    assertEquals(60, settlePeriod().netPence());
  }

  /**
   * Two homes export 1 kW each in the period's first 100 s, and are instructed from 60 s. A cease
   * at 25 s, such as a restore writes for a lost entry, leaves them released.
   */
  @ParameterizedTest
  @CsvSource({
    "2000, 20, 0, ''",
    "2100, 20, 1, ''",
    "2101, 20, 0, Baseline mismatch",
    "0, 20, 3, Baseline mismatch",
    "2000, 55, 1, Baseline mismatch",
    "2000, 1789, 0, Baseline mismatch",
    "2000, 200, 1, readings are in no bundle",
    "2000, -100, 0, readings are in no bundle"
  })
  void comparesAMeasuredBaselineWithTheReadings(
      long watts, int startOffsetSeconds, int periodOffset, String expectedText)
      throws IOException {
    startJournals(PAY_AS_INSTRUCTED, 2);
    long startSecond = START_SECOND + startOffsetSeconds;
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD + periodOffset,
            List.of(new Measurement(0, watts, startSecond, startSecond + 10))));
    journals.appendBooking("cease", START_MILLIS + 25_000, 0, 1, 0);
    journals.appendBooking("a", START_MILLIS + 60_000, 5000, 10, PRICE);
    journals.appendBooking(
        "b", START_MILLIS + periodOffset * 1_800_000L + 900_000, 5000, 10, PRICE);
    for (int second = 0; second < 100; second++) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, second, 1000, 0);
      batch.addReading(1, second, 1000, 0);
      journals.advanceTime(START_MILLIS + 1000L * second + 1500);
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    for (int i = 0; i <= periodOffset; i++) {
      settlePeriod();
    }

    assertBaselineReport(expectedText);
  }

  /**
   * Four homes export 1 kW each. The readings of two arrive in a correction, or those two move away
   * before the next period.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 4000, ''",
    "false, 2000, Baseline mismatch",
    "true, 2000, ''",
    "true, 4000, Baseline mismatch"
  })
  void comparesWithTheLatestReadingsOfTheBatteriesThatTheRegionThenHas(
      boolean isMoved, long watts, String expectedText) throws IOException {
    startJournals(PAY_AS_INSTRUCTED.withVersion(5), 4);
    if (isMoved) {
      journals.appendEntry(
          new BatteryMove(
              CALLER, PERIOD + 1, List.of("south"), new int[] {2, 3}, new int[] {1, 1}));
    }
    journals.advanceTime(START_MILLIS + 1_790_000);
    batteryCount = isMoved ? 4 : 2;
    appendReadings(1790, (_, _) -> 1000);
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD + 1,
            List.of(new Measurement(0, watts, START_SECOND + 1770, START_SECOND + 1780))));
    journals.appendBooking("a", START_MILLIS + 1_800_000, 5000, 10, PRICE);
    settlePeriod();
    batteryCount = 4;
    appendReadings(1790, (_, _) -> 1000);
    settlePeriod();

    assertBaselineReport(expectedText);
  }

  /**
   * Ten homes export 100 W each when they are measured. An eleventh of 5 kW is offline when the
   * next period starts. It reports only in that, only before it, in both or in neither.
   */
  @ParameterizedTest
  @CsvSource({
    "false, true, 5000, readings are in no bundle",
    "false, true, 7000, Baseline mismatch",
    "true, false, 1000, readings are in no bundle",
    "true, true, 1000, Baseline mismatch",
    "false, false, 5000, Baseline mismatch"
  })
  void allowsForABatteryThatHasBegunOrCeasedToReportSinceAMeasurement(
      boolean isMeasured, boolean reportsLater, long watts, String expectedText)
      throws IOException {
    startJournals(PAY_AS_INSTRUCTED.withVersion(5), 11);
    batteryCount = isMeasured ? 11 : 10;
    appendReadings(1790, (battery, _) -> battery < 10 ? 100 : 4000);
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD + 1,
            List.of(new Measurement(0, watts, START_SECOND + 1770, START_SECOND + 1780))));
    journals.appendBooking("a", START_MILLIS + 1_800_000, 5000, 10, PRICE);
    journals.appendEntry(new OfflineBatteries(CALLER, PERIOD + 1, new int[] {10}, new int[] {0}));
    settlePeriod();
    var batch = new ReadingBatchBuilder();
    for (int battery = 0; battery < (reportsLater ? 11 : 10); battery++) {
      batch.addReading(battery, 100, 100, 0);
    }
    journals.advanceTime(START_MILLIS + 2_000_000);
    journals.appendReadings(0, PERIOD + 1, batch.encode());
    settlePeriod();

    assertBaselineReport(expectedText);
  }

  /** A home is measured in the first minute, and instructed at 1,500 s. A cease precedes that. */
  @ParameterizedTest
  @CsvSource({"5, 899, Baseline mismatch", "5, 900, ''", "4, 899, ''"})
  void findsAMeasurementOutdatedAfterTenMinutesWithoutAnInstruction(
      int version, int ceaseSecond, String expectedText) throws IOException {
    startJournals(Ruleset.createDefault(version, 60), 1);
    appendReadings(60, (_, _) -> 1000);
    journals.appendBooking("cease", START_MILLIS + 1000L * ceaseSecond, 0, 1, 0);
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD,
            List.of(new Measurement(0, 1000, START_SECOND + 20, START_SECOND + 30))));
    journals.appendBooking("a", START_MILLIS + 1_500_000, 5000, 10, PRICE);
    settlePeriod();

    assertBaselineReport(expectedText);
  }

  private void assertBaselineReport(String expectedText) throws IOException {
    for (String output : verifyWithBothVerifiers(expectedText)) {
      assertFalse(expectedText.isEmpty() && output.contains("baseline"), output);
    }
    Object[] arguments = {
      directory.resolve("bundles"), "--trust", BundleSigner.writeTrustFile(directory), "--json"
    };
    assertEquals(Verifier.JAVA.verifyBundles(arguments), Verifier.PYTHON.verifyBundles(arguments));
  }

  private void startJournals(Ruleset ruleset, int count) {
    batteryCount = count;
    journals = WorkedExamples.startJournals(ruleset, settler::appendEntry);
    if (count > 1) {
      journals.enrolBatteries("north", 0, count - 1, 0);
    }
  }

  private static BidOfferLadders createLadders(long offerPrice) {
    return new BidOfferPrices(
            CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, offerPrice, 0)))
        .toLadders();
  }

  private void importBaseline(long watts) {
    journals.appendEntry(
        new Baseline(CALLER, PERIOD, List.of(new Baseline.Segment(0, 0, 1800, watts, watts))));
  }

  /** Journals a measurement of ten seconds that ended two seconds ago. */
  private void measureBaseline(long watts) {
    long second = journals.getTimeMillis() / 1000;
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER, PERIOD, List.of(new Measurement(0, watts, second - 12, second - 2))));
  }

  private static Statement.Assessment getAssessment(Statement statement) {
    return statement.regions().getFirst().assessment();
  }

  /** {@code energyFinder} takes the battery and the second. */
  private void appendReadings(int secondCount, IntBinaryOperator energyFinder) {
    var batch = new ReadingBatchBuilder();
    for (int battery = 0; battery < batteryCount; battery++) {
      for (int second = 0; second < secondCount; second++) {
        batch.addReading(battery, second, energyFinder.applyAsInt(battery, second), 0);
      }
    }
    journals.advanceTime(START_MILLIS + 1000L * secondCount);
    journals.appendReadings(0, PERIOD, batch.encode());
  }

  /** Seals the next period, and returns the last statement, which is a correction if one is due. */
  private Statement settlePeriod() throws IOException {
    journals.sealPeriods(journals.getNextOpenPeriod());
    List<SettledStatement> statements = settler.settleNewSeals();
    for (SettledStatement statement : statements) {
      settler.writeBundle(statement, directory.resolve("bundles"));
    }
    return statements.getLast().statement();
  }

  private List<String> verifyWithBothVerifiers(String expectedText) throws IOException {
    var outputs = new ArrayList<String>();
    for (Verifier verifier : Verifier.values()) {
      VerifierRun run =
          verifier.verifyBundles(
              directory.resolve("bundles"), "--trust", BundleSigner.writeTrustFile(directory));
      run.assertResult(0, expectedText);
      outputs.add(run.output());
    }
    return outputs;
  }
}
