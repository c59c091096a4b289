package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.HouseholdJournals;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.ProposalPreview;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases of docs/spec/meter-corrections.md. At {@link #PRICE}, 1 kJ is a penny. */
class MeterCorrectionTest {
  private static final long START_SECOND = PERIOD * 1800;
  private static final long PRICE = 3_600_000_000L;
  private static final Row DOUBLING =
      new Row("battery-0", START_SECOND - 5, START_SECOND + 60, 2_000_000, 0);

  @TempDir Path directory;
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private Path lastBundle;

  @Test
  void revisesAPeriodAndKeepsItsOriginalReadings() throws IOException {
    startJournals(4);
    appendReadings(0, 60);
    assertEquals(120, settlePeriod().netPence());
    var proposal = new MeterCorrectionProposal(CALLER, "c1", "faulty meter", List.of(DOUBLING));
    assertEquals(120, previewChangePence(proposal));

    journals.appendMeterCorrection(PERIOD, "c1", List.of(DOUBLING));
    Statement revision = settlePeriod();

    assertEquals(240, revision.netPence());
    assertEquals(
        new Statement.CorrectionEffect(
            List.of(new Statement.CorrectionReference("c1", proposal.computeDigest())),
            120_000,
            120),
        revision.regions().getFirst().meterCorrections());
    assertEquals(120, previewChangePence(proposal));
    verifyBundles("revision 1");
    String readings =
        VerifierRun.runCommand("explain", lastBundle, "--battery", "battery-0", "--csv").output();
    assertTrue(readings.contains("17:00:59Z,4000,"), readings);
    assertTrue(readings.contains(",2000,c1\n"), readings);
    VerifierRun.runCommand("explain", lastBundle).assertResult(0, "faulty meter");
  }

  @Test
  void transformsTheOriginalValueOfALateReadingAndCreatesNone() throws IOException {
    startJournals(4);
    appendReadings(0, 30);
    settlePeriod();
    journals.appendMeterCorrection(PERIOD, "c1", List.of(DOUBLING));
    assertEquals(30, settlePeriod().readings().counted());
    assertEquals(1, countChangedBatteries());

    journals.appendMeterCorrection(PERIOD, "c2", List.of(DOUBLING));
    assertEquals(120_000, settlePeriod().energy().meteredJ());
    assertEquals(0, countChangedBatteries());
    appendReadings(30, 60);
    assertEquals(240, settlePeriod().netPence());

    journals.appendMeterCorrection(
        PERIOD, "c3", List.of(new Row("battery-0", START_SECOND, START_SECOND + 60, 1_000_000, 0)));
    assertEquals(120, settlePeriod().netPence());
    assertEquals(1, countChangedBatteries());
    verifyBundles("revision 4");
  }

  @Test
  void explainsARegionsChangeOnceForSeveralCorrections() throws IOException {
    startJournals(5);
    appendReadings(0, 60);
    journals.appendMeterCorrection(PERIOD, "c1", List.of(DOUBLING));
    journals.appendMeterCorrection(PERIOD, "c2", List.of(DOUBLING));
    settlePeriod();

    String output = VerifierRun.runCommand("explain", lastBundle).output();
    assertEquals(
        List.of(false, true),
        output
            .lines()
            .filter(line -> line.contains("faulty meter"))
            .map(line -> line.contains(" 120 "))
            .toList(),
        output);
  }

  @ParameterizedTest
  @CsvSource({"4, 50000, 0, 3000000", "3, 4000, 0, 120000"})
  void paysNothingAboveTheRatingOrUnderAnOlderAlgorithm(
      int version, int joules, long expectedPence, long expectedJoules) throws IOException {
    startJournals(version);
    appendReadings(0, 60);
    journals.appendMeterCorrection(
        PERIOD, "c1", List.of(new Row("battery-0", START_SECOND, START_SECOND + 60, 0, joules)));

    Statement statement = settlePeriod();

    assertEquals(expectedPence, statement.netPence());
    assertEquals(expectedJoules, statement.energy().meteredJ());
    verifyBundles("revision 0");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void equalsThePeriodOfMetersThatWereRight(long seed) throws IOException {
    assertEqualToRightMeters(seed, /* hasOwnUseRule= */ false);
    assertEqualToRightMeters(seed, /* hasOwnUseRule= */ true);
  }

  private void assertEqualToRightMeters(long seed, boolean hasOwnUseRule) throws IOException {
    Statement corrected =
        settleRandomPeriod(seed, hasOwnUseRule, HouseholdJournals.Arrival.WITH_METER_CORRECTIONS);
    Statement expected =
        settleRandomPeriod(seed, hasOwnUseRule, HouseholdJournals.Arrival.ALREADY_CORRECTED);

    assertNotEquals(null, corrected.regions().getFirst().meterCorrections());
    assertEquals(expected.netPence(), corrected.netPence());
    assertEquals(
        expected.regions().getFirst().assessment(), corrected.regions().getFirst().assessment());
    assertEquals(expected.batteriesCsvDigest(), corrected.batteriesCsvDigest());
  }

  private Statement settleRandomPeriod(
      long seed, boolean hasOwnUseRule, HouseholdJournals.Arrival arrival) throws IOException {
    settler = new SyntheticSettler(directory.resolve(arrival.name() + hasOwnUseRule), 2);
    HouseholdJournals.writeJournals(
        seed, hasOwnUseRule, HouseholdJournals.Output.NEAR_LEVEL, arrival, settler::appendEntry);
    return settler.settleNewSeals().getLast().statement();
  }

  /** One battery is instructed to export 4 kW for a minute. */
  private void startJournals(int version) throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
    journals =
        WorkedExamples.startJournals(
            new Ruleset.PayAsInstructed(version, 60, 0, 0, 30), settler::appendEntry);
    journals.appendEntry(
        new Baseline(CALLER, PERIOD, List.of(new Baseline.Segment(0, 0, 1800, 0, 0))));
    journals.appendBooking("a", START_SECOND * 1000, 4000, 60, PRICE);
    journals.advanceTime(START_SECOND * 1000 + 60_000);
  }

  /** The meter shows half of the energy. */
  private void appendReadings(int startSecond, int endSecond) {
    var batch = new ReadingBatchBuilder();
    for (int second = startSecond; second < endSecond; second++) {
      batch.addReading(0, second, 2000, 0);
    }
    journals.appendReadings(0, PERIOD, batch.encode());
  }

  private Statement settlePeriod() throws IOException {
    journals.sealPeriods(journals.getNextOpenPeriod());
    Statement last = null;
    for (SettledStatement settled : settler.settleNewSeals()) {
      lastBundle = settler.writeBundle(settled, directory.resolve("bundles"));
      last = settled.statement();
    }
    return Objects.requireNonNull(last);
  }

  private long previewChangePence(MeterCorrectionProposal proposal) {
    return ProposalPreview.computeChangePence(proposal, PERIOD, _ -> Optional.of(lastBundle), 1);
  }

  private int countChangedBatteries() throws IOException {
    long sealNumber = journals.getNextOpenPeriod() - PERIOD;
    String path = SealFiles.getRevisionPath(sealNumber, PERIOD, StoreSettlement.CHANGED_ROWS_FILE);
    return Files.readAllLines(directory.resolve("store").resolve(path)).size() - 1;
  }

  private void verifyBundles(String expectedText) throws IOException {
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(
              directory.resolve("bundles"), "--trust", BundleSigner.writeTrustFile(directory))
          .assertResult(0, expectedText);
    }
  }
}
