package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What the second versions of the algorithms pay for bookings, cancellations and short
 * instructions.
 */
class SpanSettlementTest {
  private static final long START_MILLIS = PERIOD * 1_800_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1, 16000000, 0", "1, 19000000, 28", "2, 16000000, 12", "2, 19000000, 15"})
  void roundsOnceForEachRegionAndPeriodFromVersion2(int version, long price, long expectedPence)
      throws IOException {
    List<Statement> statements =
        settleJournals(
            Ruleset.createDefault(version, 60),
            journals ->
                appendPieces(
                    journals, IntStream.rangeClosed(0, 28).toArray(), 100_000, price, false));
    assertEquals(expectedPence, listAmounts(statements).getFirst());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void cuttingConstantPowerAtWholeSecondsKeepsEachPeriodsAmount(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    long watts = random.nextLong(-5_000_000, 5_000_000) / (1L << random.nextInt(8));
    long price = random.nextLong(-20_000_000, 400_000_000);
    int startSecond = random.nextInt(1800);
    int endSecond = random.nextInt(startSecond + 1, 3 * 1800);
    int[] wholeBounds = {startSecond, endSecond};
    int[] pieceBounds =
        IntStream.concat(
                IntStream.of(wholeBounds),
                random.ints(random.nextInt(1, 1000), startSecond, endSecond))
            .sorted()
            .distinct()
            .toArray();
    Ruleset ruleset = Ruleset.createDefault(2, 60);

    assertEquals(
        listAmounts(
            settleJournals(
                ruleset, journals -> appendPieces(journals, wholeBounds, watts, price, false))),
        listAmounts(
            settleJournals(
                ruleset,
                journals -> appendPieces(journals, pieceBounds, watts, price, seed % 2 == 0))));
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @CsvSource({"1, -60000000", "2, 0"})
  void doesNotUnwindABookingThatAShortInstructionPrecedes(int version, long expectedBidJoules)
      throws IOException {
    GbBalancingResult result =
        settleJournals(
                new Ruleset.GbBalancing(version, 0, 30),
                journals -> {
                  journals.appendBooking("booking", START_MILLIS + 3_600_000, 100_000, 600, 0);
                  journals.advanceTime(START_MILLIS);
                  journals.appendConstantInstruction("short", 0, 1000, 2, 0);
                })
            .getLast()
            .regions()
            .getFirst()
            .gbBalancing();
    assertEquals(
        List.of(60_000_000L, expectedBidJoules),
        List.of(result.offerJ().longValueExact(), result.bidJ().longValueExact()));
  }

  /** The lines are worth 444 and -56 pence, and the meter cannot tell them from no power at all. */
  @Test
  void paysAnIdleFleetNothingForReversalsWithinASecond() throws IOException {
    Consumer<SyntheticJournals> writer = journals -> appendReversals(journals, 10);

    assertEquals(389, settleJournals(Ruleset.createDefault(2, 60), writer).getFirst().netPence());
    assertEquals(0, settleJournals(Ruleset.createDefault(3, 60), writer).getFirst().netPence());
  }

  /**
   * Each second of reversal is worth 38.9 pence, and each steady second 88.9 pence as an export or
   * -11.1 as an import. The steady seconds are in another window than the reversals.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "delivered export, 2, 20000000, 20000000, 0",
    "delivered import, 2, -20000000, -20000000, 0",
    "reversals above the limit, 10, 20000000, 20000000, 234",
    "excess energy, 10, 20000000, 40000000, 234",
    "waived shortfall, 10, 20000000, 19600000, 237",
    "half delivered, 2, 20000000, 10000000, 45",
    "quarter delivered, 2, 20000000, 5000000, 106",
    "nothing delivered, 2, 20000000, 0, 167",
    "opposite direction, 2, 20000000, -20000000, 167"
  })
  void chargesOnlyReversalsAboveTwiceTheDeliveredEnergy(
      String name, int reversalSeconds, long steadyWatts, int meteredJoules, long expectedPence)
      throws IOException {
    List<Statement> statements =
        settleJournals(
            Ruleset.createDefault(3, 60),
            journals -> {
              var rating = new BatteryRating(50_000_000, 50_000_000, 200_000_000, "");
              int batteryIndex =
                  journals.enrolBatteries("north", 0, 1, START_MILLIS / 1000, rating);
              appendReversals(journals, reversalSeconds);
              long price = steadyWatts > 0 ? 16_000_000 : 2_000_000;
              long steadyIndex =
                  journals.appendBooking("steady", START_MILLIS + 60_000, steadyWatts, 1, price);
              var readings = new ReadingBatchBuilder();
              readings.addReading(batteryIndex, 60, meteredJoules, steadyIndex);
              journals.advanceTime(START_MILLIS + 61_000);
              journals.appendReadings(0, PERIOD, readings.encode());
            });

    assertEquals(
        expectedPence,
        statements.getFirst().regions().getFirst().payAsInstructed().nonDeliveryChargePence(),
        name);
  }

  /** The reversals are worth 389 pence, and the delivered 2,000 J less than a penny. */
  @ParameterizedTest(name = "non_delivery_price={0}")
  @CsvSource({"0", "15000000", "100000000000"})
  void paysNoMoreReversalsUnderAHigherNonDeliveryPrice(long nonDeliveryPrice) throws IOException {
    List<Statement> statements =
        settleJournals(
            new Ruleset.PayAsInstructed(3, 60, 200, nonDeliveryPrice, 30),
            journals -> {
              var rating = new BatteryRating(50_000_000, 50_000_000, 200_000_000, "");
              int batteryIndex =
                  journals.enrolBatteries("north", 0, 1, START_MILLIS / 1000, rating);
              appendReversals(journals, 10);
              long steadyIndex =
                  journals.appendBooking("steady", START_MILLIS + 60_000, 2000, 1, 16_000_000);
              var readings = new ReadingBatchBuilder();
              readings.addReading(batteryIndex, 60, 2000, steadyIndex);
              journals.advanceTime(START_MILLIS + 61_000);
              journals.appendReadings(0, PERIOD, readings.encode());
            });

    assertEquals(0, statements.getFirst().netPence());
  }

  /**
   * The export and the import of 100 MJ are worth 389 pence. The fleet delivers only the second's
   * net energy, which is that of the small instruction, and is charged nearly all of the three
   * lines.
   */
  @ParameterizedTest(name = "joules={0}, price={1}")
  @CsvSource({"1000, 100000000000, 417", "-1000, -100000000000, 417", "20000, 100000000000, 943"})
  void paysNoMoreReversalsForASmallInstructionAtAHighPrice(
      int joules, long price, int expectedPence) throws IOException {
    assertEquals(expectedPence, computeReversalChargePence(16_000_000, 2_000_000, joules, price));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void noPriceChangesThePaidShareOfReversals(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    int deliveredJoules = random.nextInt(1, 100_000_000 >> seed);
    int direction = random.nextBoolean() ? 1 : -1;
    double expectedShare = Math.min(1, 2 * deliveredJoules / 1e8);

    for (int i = 0; i < 5; i++) {
      long exportPrice = generatePrice(random);
      long importPrice = generatePrice(random);
      long netPrice = generatePrice(random);
      double meanPrice =
          (1e8 * (double) (direction > 0 ? exportPrice : importPrice)
                  + deliveredJoules * (double) netPrice)
              / (1e8 + deliveredJoules);
      double spread =
          direction > 0 ? meanPrice - (double) importPrice : (double) exportPrice - meanPrice;

      assertEquals(
          (1 - expectedShare) * Math.max(0, spread) * 1e8 / 3.6e12,
          computeReversalChargePence(
              exportPrice, importPrice, direction * deliveredJoules, netPrice),
          1.0,
          "prices=" + List.of(exportPrice, importPrice, netPrice));
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void anIdleFleetNeverProfits(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var ruleset = new Ruleset.PayAsInstructed(3, 1, 9_999, 0, 30);

    long netPence =
        settleJournals(
                ruleset,
                journals -> {
                  for (int offsetMillis = 0;
                      offsetMillis < 2000;
                      offsetMillis += random.nextInt(1, 600)) {
                    long watts = random.nextLong(-1_000_000_000, 1_000_000_000);
                    journals.appendInstruction(
                        "block-" + offsetMillis,
                        Long.signum(watts) * random.nextLong(-2_000_000, 20_000_000),
                        START_MILLIS + offsetMillis,
                        new int[] {0, 600},
                        List.of(SyntheticJournals.splitLevels(0, watts, watts / 2)));
                  }
                })
            .getFirst()
            .netPence();

    assertTrue(netPence <= 0, "netPence=" + netPence);
  }

  @Test
  void aCeaseUnwindsBookingsAndFixesNoPrice() throws IOException {
    List<Statement> statements =
        settleJournals(
            new Ruleset.GbBalancing(2, 0, 30),
            journals -> {
              journals.appendBooking("booking", START_MILLIS + 3_600_000, 100_000, 600, 7);
              journals.advanceTime(START_MILLIS);
              journals.appendConstantInstruction("cease", 0, 0, 1, 0);
              journals.appendEntry(
                  new BidOfferPrices(
                      CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 5, 4))));
              journals.appendConstantInstruction("export", 0, 1000, 2, 0);
            });
    assertEquals(5, statements.getFirst().regions().getFirst().gbBalancing().offerPrice());
    GbBalancingResult ceased = statements.getLast().regions().getFirst().gbBalancing();
    assertEquals(-60_000_000L, ceased.bidJ().longValueExact());
    assertEquals(7, ceased.offerPrice(), "without prices, the instruction's own price applies");
  }

  @Test
  void aSpanDisplacedUnderAnotherAlgorithmIsNeverBilled() throws IOException {
    List<Statement> statements =
        settleJournals(
            new Ruleset.GbBalancing(2, 0, 30),
            journals -> {
              journals.appendRuleset(PERIOD + 1, Ruleset.createDefault(2, 60));
              journals.appendCancellation(
                  "long", journals.appendBooking("long", START_MILLIS, 1, 5400, 0));
              journals.appendEntry(new RulesetWithdrawal(CALLER, PERIOD + 1));
            });
    assertEquals(
        List.of(1800L, 0L, 0L),
        statements.stream()
            .map(
                statement -> statement.regions().getFirst().gbBalancing().offerJ().longValueExact())
            .toList());
  }

  @Test
  void bookingsFromVersion1SurviveTheUpgradeAndCanBeCut() throws IOException {
    List<Statement> statements =
        settleJournals(
            Ruleset.createDefault(1, 60),
            journals -> {
              long bookedMillis = START_MILLIS + 3_600_000;
              journals.appendBooking("kept", bookedMillis, 1000, 100, 0);
              long cancelledIndex =
                  journals.appendBooking("cancelled", bookedMillis + 100_000, 1000, 100, 0);
              journals.appendBooking("shortened", bookedMillis + 200_000, 1000, 100, 0);
              journals.appendRuleset(PERIOD + 1, Ruleset.createDefault(2, 60));
              journals.sealPeriods(PERIOD);
              journals.appendConstantInstruction("short", 0, 1000, 2, 0);
              journals.appendCancellation("cancelled", cancelledIndex);
              journals.appendBooking("amendment", bookedMillis + 190_000, 2000, 40, 0);
            });
    assertEquals(
        List.of("rubicell-statement/1", "rubicell-statement/2", "rubicell-statement/2"),
        statements.stream().map(Statement::format).toList());
    assertEquals(
        List.of("kept=100000", "shortened=70000", "amendment=80000"),
        statements.getLast().regions().getFirst().payAsInstructed().lines().stream()
            .map(line -> line.instructionId() + "=" + line.instructedJ())
            .toList());
  }

  /** The ramp's part is 18,000 x (79.7^2 - 50^2) J, which is worth 308.17 pence. */
  @Test
  void paysTheRemainderOfARampThatIsCutWithinSeconds() throws IOException {
    assertEquals(
        List.of("69337620 J, 308 pence", "108000000 J, 480 pence"),
        settleJournals(Ruleset.createDefault(2, 60), SpanSettlementTest::appendCutRamp)
            .getFirst()
            .regions()
            .getFirst()
            .payAsInstructed()
            .lines()
            .stream()
            .map(line -> line.instructedJ() + " J, " + line.amountPence() + " pence")
            .toList());
  }

  /**
   * The ramp offers 180 MJ, the newer booking adds 108 MJ less the 45 MJ that it displaces, and the
   * cancellation unwinds seconds 181 to 200. Nothing is delivered.
   */
  @Test
  void unwindsARampThatIsCutWithinSeconds() throws IOException {
    assertEquals(
        new GbBalancingResult(
            12_000_000,
            8_000_000,
            0,
            BigInteger.valueOf(243_000_000),
            BigInteger.valueOf(-64_800_000),
            178_200_000,
            0,
            178_200_000,
            BigInteger.valueOf(810),
            BigInteger.valueOf(-144),
            -99,
            -495,
            null),
        settleJournals(
                new Ruleset.GbBalancing(2, 10_000_000, 30), SpanSettlementTest::appendCutRamp)
            .getFirst()
            .regions()
            .getFirst()
            .gbBalancing());
  }

  private static long generatePrice(SplittableRandom random) {
    return random.nextLong(-Money.MAX_PRICE, Money.MAX_PRICE) >> random.nextInt(14);
  }

  /** Books 100 MJ, -100 MJ and {@code netJoules} in one second, and meters {@code netJoules}. */
  private int computeReversalChargePence(
      long exportPrice, long importPrice, int netJoules, long netPrice) throws IOException {
    long[] watts = {400_000_000, -400_000_000, 4L * netJoules};
    long[] prices = {exportPrice, importPrice, netPrice};
    List<Statement> statements =
        settleJournals(
            Ruleset.createDefault(3, 60),
            journals -> {
              var rating = new BatteryRating(50_000_000, 50_000_000, 200_000_000, "");
              int batteryIndex =
                  journals.enrolBatteries("north", 0, 2, START_MILLIS / 1000, rating);
              long instructionIndex = 0;
              for (int i = 0; i < watts.length; i++) {
                instructionIndex =
                    journals.appendInstruction(
                        "block-" + i,
                        prices[i],
                        START_MILLIS + 250L * i,
                        new int[] {0, 250},
                        List.of(SyntheticJournals.splitLevels(0, watts[i], watts[i])));
              }
              var readings = new ReadingBatchBuilder();
              readings.addReading(batteryIndex, 0, netJoules / 2, instructionIndex);
              readings.addReading(batteryIndex + 1, 0, netJoules - netJoules / 2, instructionIndex);
              journals.advanceTime(START_MILLIS + 1000);
              journals.appendReadings(0, PERIOD, readings.encode());
            });
    return Math.toIntExact(
        statements.getFirst().regions().getFirst().payAsInstructed().nonDeliveryChargePence());
  }

  /** Books 500 ms of 20 MW at 160 GBP/MWh and 500 ms of -20 MW at 20 in each second. */
  private static void appendReversals(SyntheticJournals journals, int secondCount) {
    for (int i = 0; i < 2 * secondCount; i++) {
      long watts = i % 2 == 0 ? 20_000_000 : -20_000_000;
      journals.appendInstruction(
          "block-" + i,
          watts > 0 ? 16_000_000 : 2_000_000,
          START_MILLIS + 500L * i,
          new int[] {0, 500},
          List.of(SyntheticJournals.splitLevels(0, watts, watts)));
    }
  }

  /** Books 36 kW/s from 100.5 s, which stays in force from 150.5 s to 180.2 s. */
  private static void appendCutRamp(SyntheticJournals journals) {
    journals.appendEntry(
        new BidOfferPrices(
            CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 12_000_000, 8_000_000))));
    long rampIndex =
        journals.appendInstruction(
            "ramp",
            16_000_000,
            START_MILLIS + 100_500,
            new int[] {0, 100_000},
            List.of(SyntheticJournals.splitLevels(0, 0, 3_600_000)));
    journals.appendBooking("newer", START_MILLIS + 90_500, 1_800_000, 60, 16_000_000);
    journals.advanceTime(START_MILLIS + 180_200);
    journals.appendCancellation("ramp", rampIndex);
  }

  /** Books each piece ahead, or starts it on time with a span that the next piece cuts. */
  private static void appendPieces(
      SyntheticJournals journals, int[] boundSeconds, long watts, long price, boolean isBooked) {
    for (int i = 0; i + 1 < boundSeconds.length; i++) {
      long startMillis = START_MILLIS + 1000L * boundSeconds[i];
      if (!isBooked) {
        closePeriodsBefore(journals, startMillis / 1_800_000);
        journals.advanceTime(startMillis);
      }
      int endSecond = boundSeconds[isBooked ? i + 1 : boundSeconds.length - 1];
      journals.appendBooking("piece-" + i, startMillis, watts, endSecond - boundSeconds[i], price);
    }
  }

  private static void closePeriodsBefore(SyntheticJournals journals, long period) {
    while (journals.getNextOpenPeriod() < period) {
      journals.sealPeriods(journals.getNextOpenPeriod());
    }
  }

  private static List<Long> listAmounts(List<Statement> statements) {
    return statements.stream()
        .map(statement -> statement.regions().getFirst().payAsInstructed().amountPence())
        .toList();
  }

  /** Returns the statements of three periods. */
  private List<Statement> settleJournals(Ruleset ruleset, Consumer<SyntheticJournals> writer)
      throws IOException {
    var settler = new SyntheticSettler(Files.createTempDirectory(directory, "store"), 1);
    SyntheticJournals journals = WorkedExamples.startJournals(ruleset, settler::appendEntry);
    writer.accept(journals);
    closePeriodsBefore(journals, PERIOD + 3);
    return settler.settleNewSeals().stream().map(SettledStatement::statement).toList();
  }
}
