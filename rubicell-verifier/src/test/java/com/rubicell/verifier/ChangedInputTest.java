package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A dishonest server journals an input too late, and signs the statement that it would have given
 * in time. Both verifiers must accept only the statement in which that input changes no money.
 */
class ChangedInputTest {
  private static final long START_MILLIS = PERIOD * 1_800_000;
  private static final int WATTS = 100_000;
  private static final BatteryRating LARGE_RATING = new BatteryRating(WATTS, WATTS, WATTS, "");
  private static final Ruleset GB_BALANCING = new Ruleset.GbBalancing(2, 12_000_000, 30);

  @TempDir private Path directory;

  static List<Arguments> listMarketEntries() {
    return List.of(
        Arguments.of(createPrices(9_999_900_000L), 8333),
        Arguments.of(
            new Baseline(
                CALLER,
                PERIOD,
                List.of(new Baseline.Segment(0, 0, 1800, -100_000_000, -100_000_000))),
            10_010));
  }

  @ParameterizedTest
  @MethodSource("listMarketEntries")
  void ignoresAMarketEntryAfterTheBooking(DispatchEntry entry, long forgedPence)
      throws IOException {
    assertOnlyHonestStatementVerifies(
        GB_BALANCING,
        10,
        forgedPence,
        (journals, isInTime) -> {
          journals.appendEntry(new RatingChange(CALLER, new int[] {0}, List.of(LARGE_RATING)));
          if (isInTime) {
            journals.appendEntry(entry);
          }
          long index = appendBooking(journals);
          journals.appendEntry(entry);
          appendReadings(journals, 0, index);
        });
  }

  static List<Arguments> listRulesets() {
    return List.of(Arguments.of(Ruleset.createDefault(2, 60), -3), Arguments.of(GB_BALANCING, 0));
  }

  @ParameterizedTest
  @MethodSource("listRulesets")
  void paysNothingForABatteryEnrolledAfterPublication(Ruleset ruleset, long honestPence)
      throws IOException {
    assertLateChangeEarnsNothing(
        ruleset,
        honestPence,
        1,
        journals -> journals.enrolBatteries("north", 0, 1, START_MILLIS / 1000, LARGE_RATING));
  }

  @ParameterizedTest
  @MethodSource("listRulesets")
  void paysNothingForARatingRaisedAfterPublication(Ruleset ruleset, long honestPence)
      throws IOException {
    assertLateChangeEarnsNothing(
        ruleset,
        honestPence,
        0,
        journals ->
            journals.appendEntry(new RatingChange(CALLER, new int[] {0}, List.of(LARGE_RATING))));
  }

  private void assertLateChangeEarnsNothing(
      Ruleset ruleset, long honestPence, int batteryIndex, Consumer<SyntheticJournals> change)
      throws IOException {
    Statement statement =
        assertOnlyHonestStatementVerifies(
            ruleset,
            honestPence,
            10,
            (journals, isInTime) -> {
              long index = appendBooking(journals);
              if (isInTime) {
                change.accept(journals);
              }
              journals.sealPeriods(PERIOD);
              if (!isInTime) {
                change.accept(journals);
              }
              appendReadings(journals, batteryIndex, index);
            });
    assertEquals(1, statement.revision());
    assertEquals(30, statement.readings().counted());
    assertEquals(30L * WATTS, statement.energy().ineligibleJ());
  }

  /** Returns the honest statement. {@code writer} is told whether to journal the input in time. */
  private Statement assertOnlyHonestStatementVerifies(
      Ruleset ruleset,
      long honestPence,
      long forgedPence,
      BiConsumer<SyntheticJournals, Boolean> writer)
      throws IOException {
    Path bundle = writeBundle("late", ruleset, journals -> writer.accept(journals, false));
    Object[] arguments = {bundle, "--trust", BundleSigner.writeTrustFile(directory)};
    Statement honestStatement = readStatement(bundle);
    assertEquals(honestPence, honestStatement.netPence());
    for (Verifier verifier : Verifier.values()) {
      verifier.verifyBundles(arguments).assertResult(0, "OK");
    }

    new ForgedBundle(bundle)
        .copyResults(writeBundle("in-time", ruleset, journals -> writer.accept(journals, true)));
    assertEquals(forgedPence, readStatement(bundle).netPence());
    for (Verifier verifier : Verifier.values()) {
      VerifierRun run = verifier.verifyBundles(arguments);
      run.assertResult(1, "FAILED");
      assertTrue(
          Pattern.compile("net_pence|batteries.csv: line|ineligible_j")
              .matcher(run.output())
              .find(),
          run.output());
    }
    return honestStatement;
  }

  private Path writeBundle(String name, Ruleset ruleset, Consumer<SyntheticJournals> writer)
      throws IOException {
    var settler = new SyntheticSettler(directory.resolve(name + "-store"), 1);
    SyntheticJournals journals = WorkedExamples.startJournals(ruleset, settler::appendEntry);
    journals.appendEntry(createPrices(12_000_000));
    writer.accept(journals);
    journals.sealPeriods(journals.getNextOpenPeriod());
    return settler.writeBundle(
        settler.settleNewSeals().stream()
            .filter(settled -> settled.claim().period() == PERIOD)
            .toList()
            .getLast(),
        directory.resolve(name));
  }

  private static BidOfferPrices createPrices(long offerPrice) {
    return new BidOfferPrices(
        CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, offerPrice, 0)));
  }

  private static long appendBooking(SyntheticJournals journals) {
    return journals.appendBooking("booking", START_MILLIS, WATTS, 30, 12_000_000);
  }

  private static void appendReadings(
      SyntheticJournals journals, int batteryIndex, long instructionIndex) {
    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < 30; second++) {
      batch.addReading(batteryIndex, second, WATTS, instructionIndex);
    }
    journals.appendReadings(0, PERIOD, batch.encode());
  }

  private static Statement readStatement(Path bundle) throws IOException {
    return Statement.parse(Files.readAllBytes(bundle.resolve(Statement.FILE_NAME)));
  }
}
