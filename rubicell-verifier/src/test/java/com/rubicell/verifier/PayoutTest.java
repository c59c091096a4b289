package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases of docs/spec/payout.md, with four batteries. At {@link #PRICE}, 1 kJ is a penny. */
class PayoutTest {
  private static final long PRICE = 3_600_000_000L;
  private static final String HEADER = "household_id,total_pence,previous_pence,due_pence\n";

  @TempDir Path directory;
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private Set<Integer> releasedBatteries = Set.of();

  @BeforeEach
  void startJournals() throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
    journals =
        WorkedExamples.startJournals(
            new Ruleset.PayAsInstructed(4, 60, 0, 0, 30), settler::appendEntry);
    journals.enrolBatteries("north", 0, 3, 0);
    changeHouseholds(PERIOD, "-a", "b", "b", "");
    BundleSigner.writeTrustFile(directory);
  }

  @Test
  void dividesTheExample() throws IOException {
    settlePeriod(0, PRICE, 1000, 1000, 0, 1000);
    changeHouseholds(PERIOD + 2, "c", "b", "b", "");
    settlePeriod(0, -PRICE, 500, 1000, -500, 0);
    settlePeriod(0, PRICE, 2000, 0, 0, 0);

    runPayout("first", "--account", "b")
        .assertResult(
            0,
            "0.40 GBP of 3 periods: 0.24 GBP to households, 0.08 GBP to the aggregator, and 0.08 GBP unassigned");

    assertEquals(HEADER + "'-a,5,0,5\nb,3,0,3\nc,16,0,16\n", readOutput("first/payout.csv"));
    assertEquals(
        List.of(
            "2022-01-01T17:00:00Z,0,battery-1,north,30,joules,10000,30000,8.000000000",
            "2022-01-01T17:00:00Z,0,battery-2,north,30,joules,0,30000,0.000000000",
            "2022-01-01T17:30:00Z,0,battery-1,north,-10,joules,10000,15000,-5.333333333"),
        readOutput("first/account.csv").lines().skip(1).limit(3).toList());
  }

  /** Each home has a quarter of the baseline. Battery 2 is released, and the others are held. */
  @ParameterizedTest
  @CsvSource({
    "-4000, 0, 0, 8, 8",
    "-4000, 0, 2000, 8, 24",
    "8000, 0, 1000, -16, -8",
    "4000, 4000, 4000, 20, 20"
  })
  void paysEachHeldBatteryForItsMoveFromTheBaseline(
      int baselineWatts, int firstWatts, int secondWatts, long firstPence, long secondPence)
      throws IOException {
    releasedBatteries = Set.of(2);
    settlePeriod(baselineWatts, PRICE, firstWatts, secondWatts, baselineWatts / 4, 0);

    runPayout("first").assertResult(0, "");

    assertEquals(
        HEADER + "'-a,%s,0,%1$s\n".formatted(firstPence) + "b,%s,0,%1$s\n".formatted(secondPence),
        readOutput("first/payout.csv"));
  }

  /** Battery 0 has 5 kW, so its 10 readings count for at most 55 kJ and one step of 36 kJ. */
  @Test
  void limitsAFaultyMetersWeightToItsRating() throws IOException {
    settlePeriod(0, PRICE, 40_000, 5000, 0, 0);

    runPayout("first", "--rule", "pro-rata/1", "--account", "-a").assertResult(0, "");
    runPayout("second", "--previous", directory.resolve("first"), "--account", "-a")
        .assertResult(0, "Due now: 0.00 GBP");

    assertTrue(readOutput("first/account.csv").contains("joules,322750,322750,"));
    assertTrue(readOutput("second/account.csv").contains("joules,91000,141000,"));
  }

  @Test
  void dividesByReadingsIfNoReadingNamesTheInstruction() throws IOException {
    releasedBatteries = Set.of(0, 1, 2, 3);
    settlePeriod(-4000, PRICE, 0, 0, 0, 0);

    runPayout("first").assertResult(0, "0.08 GBP unassigned");

    assertEquals(HEADER + "'-a,8,0,8\nb,16,0,16\n", readOutput("first/payout.csv"));
  }

  @Test
  void paysOnlyTheDifferencesOfALaterRevision() throws IOException {
    settlePeriod(0, PRICE, 1000, 1000, 0, 0);
    runPayout("first").assertResult(0, "Due now: 0.16 GBP");
    long startSecond = PERIOD * 1800;
    journals.appendMeterCorrection(
        PERIOD,
        "c1",
        List.of(new MeterCorrectionProposal.Row("battery-0", startSecond, startSecond + 60, 0, 0)));
    publishRevisions();

    runPayout("second", "--previous", directory.resolve("first"))
        .assertResult(0, "Due now: -0.08 GBP");
    runPayout("third", "--previous", directory.resolve("second"))
        .assertResult(0, "Due now: 0.00 GBP");

    assertEquals(HEADER + "'-a,0,8,-8\nb,8,8,0\n", readOutput("second/payout.csv"));
    assertEquals(HEADER + "b,8,8,0\n", readOutput("third/payout.csv"));
    Files.move(directory.resolve("bundles/" + PERIOD + "-r1"), directory.resolve("withheld"));
    runPayout("fourth", "--previous", directory.resolve("second"))
        .assertResult(2, "it paid revision 1");
    Files.writeString(directory.resolve("first/payout.csv"), HEADER);
    runPayout("fourth", "--previous", directory.resolve("first")).assertResult(2, "has changed");
    runPayout("second").assertResult(2, "already holds a payout");
    assertFalse(Files.exists(directory.resolve("fourth")));
  }

  @Test
  void continuesARunThatPaidNobody() throws IOException {
    publishRevisions();
    runPayout("first").assertResult(0, "Due now: 0.00 GBP");
    settlePeriod(0, PRICE, 1000, 0, 0, 0);

    runPayout("second", "--previous", directory.resolve("first"))
        .assertResult(0, "Due now: 0.08 GBP");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"statement.json", "batteries.csv", "attestation.json", "seals/1/registry.entries"})
  void refusesAnAlteredFile(String name) throws IOException {
    settlePeriod(0, PRICE, 1000, 1000, 0, 0);
    Path file = directory.resolve("bundles/" + PERIOD + "-r0").resolve(name);
    byte[] content = Files.readAllBytes(file);
    content[content.length - 9] ^= 1;
    Files.write(file, content);

    runPayout("first").assertResult(1, "FAILED");
  }

  @Test
  void refusesAGapOrAnUnknownHousehold() throws IOException {
    for (int count = 0; count < 3; count++) {
      publishRevisions();
    }
    runPayout("first", "--account", "z").assertResult(2, "household_id 'z'");
    Files.move(directory.resolve("bundles/" + (PERIOD + 1) + "-r0"), directory.resolve("withheld"));

    runPayout("first").assertResult(2, "no bundle of period " + (PERIOD + 1));
  }

  /** The expected shares are exact fractions, so each total is within a penny of its own. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void sumsToTheInvoiceAndRoundsEachHouseholdOnce(long seed) throws IOException {
    var random = new Random(seed);
    var expectedPence = new TreeMap<String, Double>();
    long netPence = 0;
    for (int count = 0; count < 12; count++) {
      String[] households =
          random.ints(4, 0, 5).mapToObj(number -> "h" + number).toArray(String[]::new);
      changeHouseholds(journals.getNextOpenPeriod(), households);
      int[] watts = random.ints(4, -1000, 5000).toArray();
      long periodPence = settlePeriod(0, random.nextLong(-20 * PRICE, 90 * PRICE), watts);
      netPence += periodPence;
      int direction = Integer.signum(Arrays.stream(watts).sum());
      int[] weights = Arrays.stream(watts).map(value -> Math.max(0, direction * value)).toArray();
      for (int battery = 0; battery < 4; battery++) {
        expectedPence.merge(
            households[battery],
            0.8 * periodPence * weights[battery] / Arrays.stream(weights).sum(),
            Double::sum);
      }
    }

    runPayout("first").assertResult(0, "Divided " + Money.formatPence(netPence));

    long paidPence = 0;
    for (String line : readOutput("first/payout.csv").lines().skip(1).toList()) {
      String[] values = line.split(",", -1);
      paidPence += Long.parseLong(values[3]);
      assertEquals(
          expectedPence.getOrDefault(values[0], 0.0), Double.parseDouble(values[3]), 0.999, line);
    }
    assertEquals(Math.round(0.8 * netPence), paidPence);
  }

  private void changeHouseholds(long period, String... householdIds) {
    journals.appendEntry(
        new HouseholdChange(CALLER, period, new int[] {0, 1, 2, 3}, List.of(householdIds)));
  }

  /** Instructs the sum of {@code watts} for 10 s of the next period, and returns its net. */
  private long settlePeriod(long baselineWatts, long price, int... watts) throws IOException {
    long period = journals.getNextOpenPeriod();
    long startMillis = journals.getPeriodStartMillis(period);
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER, period, List.of(new MeasuredBaseline.Measurement(0, baselineWatts, 0, 1))));
    long index =
        journals.appendBooking("i" + period, startMillis, Arrays.stream(watts).sum(), 10, price);
    var batch = new ReadingBatchBuilder();
    for (int battery = 0; battery < watts.length; battery++) {
      for (int second = 0; second < 10; second++) {
        batch.addReading(
            battery, second, watts[battery], releasedBatteries.contains(battery) ? 0 : index);
      }
    }
    journals.appendReadings(0, period, batch.encode());
    return publishRevisions();
  }

  private long publishRevisions() throws IOException {
    journals.sealPeriods(journals.getNextOpenPeriod());
    List<SettledStatement> statements = settler.settleNewSeals();
    for (SettledStatement statement : statements) {
      settler.writeBundle(statement, directory.resolve("bundles"));
    }
    return statements.getFirst().statement().netPence();
  }

  private VerifierRun runPayout(String outputName, Object... options) {
    return VerifierRun.runCommand(
        Stream.concat(
                Stream.of(
                    "payout",
                    directory.resolve("bundles"),
                    "--trust=" + directory.resolve("trusted-keys.pem"),
                    "--aggregator-percent=20",
                    "--output=" + directory.resolve(outputName)),
                Stream.of(options))
            .toArray());
  }

  private String readOutput(String path) throws IOException {
    return Files.readString(directory.resolve(path));
  }
}
