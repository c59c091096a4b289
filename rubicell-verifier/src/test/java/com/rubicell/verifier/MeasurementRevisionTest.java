package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.KnownIssue;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.ProposalPreview;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three homes are measured in the first period, and instructed for the first minute of a later
 * period. At {@link #PRICE}, 1 kJ is a penny.
 */
class MeasurementRevisionTest {
  private static final long START_SECOND = PERIOD * 1800;
  private static final long PRICE = 3_600_000_000L;
  private static final int IDLE_SECOND_COUNT = 20;

  @TempDir Path directory;
  private final Map<Long, Statement> latestByPeriod = new HashMap<>();
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private long instructedPeriod = PERIOD + 1;

  /**
   * The leader assumed 1 kW for the silent battery 2, which exported 3 kW. The region ignores its
   * level, or delivers it exactly. At 4 kW the revision reverses the instruction's direction.
   */
  @ParameterizedTest
  @CsvSource({
    "5000, 5000, 120, 0, 0",
    "7000, 5000, 120, 0, 0",
    "7000, 7000, 240, 120, 120000",
    "4000, 5000, 60, -60, 0",
    "4000, 4000, 60, -60, 60000"
  })
  void paysAgainstTheLateReadingsOfTheMeasuredSeconds(
      long levelWatts, int outputWatts, long firstPence, long lastPence, long deliveredJoules)
      throws IOException {
    startJournals(5);
    appendTimelyReadings(1000, 1000);
    instructRegion(3000, levelWatts, 1000, 1000, outputWatts - 2000);
    assertEquals(firstPence, settleUntilStable().netPence());

    appendLateReadings(2, 3000);
    Statement statement = settleUntilStable();

    assertEquals(5000, getBaselineWatts(statement));
    assertEquals(lastPence, statement.netPence());
    assertEquals(
        deliveredJoules, statement.regions().getFirst().assessment().deliveredJ().longValueExact());
    verifyBundles(false);
  }

  /** All meters show half of the energy, and the region ignores its level. */
  @Test
  void followsAMeterCorrectionAndItsUndo() throws IOException {
    startJournals(5);
    instructedPeriod = PERIOD + 3;
    appendTimelyReadings(2000, 0, 0);
    instructRegion(2000, 5000, 2000, 0, 0);
    assertEquals(0, settleUntilStable().netPence());

    for (int scalePpm : new int[] {2_000_000, 1_000_000}) {
      var row = new Row("battery-0", START_SECOND, (instructedPeriod + 1) * 1800, scalePpm, 0);
      journals.appendMeterCorrection(PERIOD, "c" + scalePpm, List.of(row));
      journals.appendMeterCorrection(instructedPeriod, "c" + scalePpm, List.of(row));
      Statement statement = settleUntilStable();

      assertEquals(scalePpm / 500, getBaselineWatts(statement));
      assertEquals(0, statement.netPence());
      verifyBundles(false);
    }
  }

  /** The invoice relies on this. The leader seals twice here before any settler has revised. */
  @Test
  void hasTheRevisedBaselineTwoSealsAfterACorrection() throws IOException {
    startJournals(5);
    appendTimelyReadings(2000, 0, 0);
    instructRegion(2000, 5000, 4000, 0, 0);
    settleUntilStable();
    var row = new Row("battery-0", START_SECOND, START_SECOND + 1800, 2_000_000, 0);
    journals.appendMeterCorrection(PERIOD, "c1", List.of(row));

    journals.sealPeriods(journals.getNextOpenPeriod());
    settleNextPeriod();
    long baselineWatts = getBaselineWatts(getInstructedStatement());

    assertEquals(4000, getBaselineWatts(settleUntilStable()));
    KnownIssue.expectFailure(
        "seals do not wait for the settlers' revision of a baseline",
        () -> assertEquals(4000, baselineWatts));
  }

  /** The leader assumed the true 1 kW for battery 1, whose late readings are faulty. */
  @Test
  void addsNoCorrectionOfReadingsThatTheLeaderNeverMeasured() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000);
    appendLateReadings(1, 250);
    instructRegion(3000, 5000, 1000, 1000, 1000);
    settleUntilStable();

    var row = new Row("battery-1", START_SECOND, START_SECOND + 1800, 4_000_000, 0);
    journals.appendMeterCorrection(PERIOD, "c1", List.of(row));

    assertEquals(3000, getBaselineWatts(settleUntilStable()));
  }

  /** Battery 0 idles behind a meter that shows half of the energy, and battery 1 delivers 3 kW. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void previewsTheChangeOfTheBaseline(int periodCount) throws IOException {
    startJournals(5);
    appendTimelyReadings(2000, 0, 0);
    instructRegion(2000, 5000, 2000, 3000, 0);
    assertEquals(180, settleUntilStable().netPence());
    var rows =
        List.of(
            new Row("battery-0", START_SECOND, START_SECOND + 1800L * periodCount, 2_000_000, 0));
    MeterCorrectionProposal proposal = journals.appendMeterCorrection(PERIOD, "c1", rows);
    if (periodCount == 2) {
      journals.appendMeterCorrection(instructedPeriod, "c1", rows);
    }

    long previewPence = previewChangePence(proposal);

    assertEquals(180 + previewPence, settleUntilStable().netPence());
    assertEquals(-120, previewPence);
    assertEquals(previewPence, previewChangePence(proposal));
  }

  /**
   * Battery 2 exported 1 kW in the measured seconds, and the leader has dropped its own use since.
   * The late readings of battery 1 must not bring it back, but its own readings do.
   */
  @ParameterizedTest
  @CsvSource({"true, false, 2500", "false, true, 3000"})
  void countsABatteryWithoutOwnUseOnlyIfItReportsInThePeriod(
      boolean isOtherLate, boolean hasReturned, long expectedWatts) throws IOException {
    startJournals(5);
    for (int second = 0; second < IDLE_SECOND_COUNT; second++) {
      var batch = new ReadingBatchBuilder();
      for (int battery : isOtherLate ? new int[] {0, 2} : new int[] {0, 1, 2}) {
        batch.addReading(battery, second, 1000, 0);
      }
      journals.advanceTime(1000 * (START_SECOND + second) + 1500);
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    if (isOtherLate) {
      appendLateReadings(1, 1500);
    }
    journals.appendEntry(
        new OfflineBatteries(CALLER, instructedPeriod, new int[] {2}, new int[] {0}));
    instructRegion(2000, 5000, hasReturned ? new int[] {1000, 1000, 1000} : new int[] {1000, 1000});

    assertEquals(expectedWatts, getBaselineWatts(settleUntilStable()));
  }

  /**
   * Battery 2 first connects after the measured seconds, and the leader adds its 700 W. Its rating
   * covers the 500 W by which battery 1 has changed.
   */
  @Test
  void keepsTheOwnUseOfABatteryThatConnectedLater() throws IOException {
    startJournals(5);
    journals.appendEntry(
        new OfflineBatteries(CALLER, instructedPeriod, new int[] {2}, new int[] {0}));
    journals.appendEntry(
        new OfflineBatteries(CALLER, PERIOD, new int[] {1, 2}, new int[] {1000, 0}));
    appendTimelyReadings(1000);
    appendLateReadings(1, 1500);
    instructRegion(2700, 5000, 1000, 1500, 700);
    long baselineWatts = getBaselineWatts(settleUntilStable());

    assertEquals(2700, baselineWatts);
    KnownIssue.expectFailure(
        "no entry has what the leader assumed for each battery",
        () -> assertEquals(3200, baselineWatts));
  }

  /**
   * The leader measured battery 1 at its true 1 kW, and added 1 kW for the newcomer 2. An offline
   * entry has battery 1 at 3 kW, from before or after the measured seconds.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsARightBaselineBesideAnOwnUseOfAnotherTime(int periodOffset) throws IOException {
    startJournals(5);
    journals.appendEntry(
        new OfflineBatteries(CALLER, PERIOD + periodOffset, new int[] {1}, new int[] {3000}));
    appendTimelyReadings(1000);
    appendLateReadings(1, 1000);
    instructRegion(3000, 5000, 1000, 1000, 1000);

    assertEquals(3000, getBaselineWatts(settleUntilStable()));
  }

  /**
   * Battery 1 is late, and battery 2 has no reading, as if it had joined later. The leader's 3 kW
   * stays unless battery 2 would need more than its 5,500 J a second and one step of 3,600 W.
   */
  @ParameterizedTest
  @CsvSource({"3000, 0, 3000", "3000, 2000, 3000", "13000, 0, 10100"})
  void movesOnlyAsFarAsTheReadingsProve(long measuredWatts, int lateWatts, long expectedWatts)
      throws IOException {
    startJournals(5);
    appendTimelyReadings(1000);
    appendLateReadings(1, lateWatts);
    instructRegion(measuredWatts, 5000, 1000, lateWatts, 2000);

    assertEquals(expectedWatts, getBaselineWatts(settleUntilStable()));
  }

  /**
   * Batteries 1 and 2 fall silent within the period, at 1 kW each. Battery 1 then exports 3 kW and
   * sends those readings late, and battery 2 never sends any.
   */
  @Test
  void followsALateBatteryBesideOneThatStaysSilent() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000);
    appendLateReadings(1, 3000);
    instructRegion(3000, 5000, 1000, 3000, 1000);
    long baselineWatts = getBaselineWatts(settleUntilStable());

    KnownIssue.expectFailure(
        "no entry has the own use of a battery that falls silent within a period",
        () -> assertEquals(5000, baselineWatts));
  }

  /**
   * The clock of battery 1 is 12 s slow, so the leader counts it as 0 W. Battery 2 has lost its
   * readings of the measured seconds.
   */
  @Test
  void countsAHomeWithASlowClockBesideLostReadings() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000);
    appendLateReadings(1, 1000);
    instructRegion(2000, 3000, 1000, 1000, 1000);
    long netPence = settleUntilStable().netPence();

    KnownIssue.expectFailure(
        "gateways measure no own use from readings that are 5 s late",
        () -> assertEquals(0, netPence));
  }

  /** Battery 2 goes from 1 kW to 3 kW, and never sends its readings of the measured seconds. */
  @Test
  void paysNothingForWithheldReadingsOfTheMeasuredSeconds() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000, 1000);
    instructRegion(3000, 5000, 1000, 1000, 3000);
    long netPence = settleUntilStable().netPence();

    KnownIssue.expectFailure(
        "a missing reading of a measured second counts as the stored own use",
        () -> assertEquals(0, netPence));
  }

  /** The offline battery 2 has a coarse meter, and sends only its readings of 0 J. */
  @Test
  void gainsNothingFromSelectedReadings() throws IOException {
    startJournals(5);
    journals.appendEntry(new OfflineBatteries(CALLER, PERIOD, new int[] {2}, new int[] {3600}));
    appendTimelyReadings(1000, 1000);
    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < 14; second++) {
      batch.addReading(2, second, 0, 0);
    }
    journals.appendReadings(0, PERIOD, batch.encode());
    instructRegion(5600, 9000, 1000, 1000, 3600);

    assertEquals(5600, getBaselineWatts(settleUntilStable()));
  }

  /** Battery 2 has a slow clock, so it dates instructed output into the measured seconds. */
  @Test
  void leavesOutLateReadingsThatNameAnInstruction() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000, 1000);
    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < IDLE_SECOND_COUNT; second++) {
      batch.addReading(2, second, second < 10 ? 1000 : 5000, second < 10 ? 0 : 7);
    }
    journals.advanceTime(journals.getTimeMillis() + 12_000);
    journals.appendReadings(0, PERIOD, batch.encode());
    instructRegion(2000, 7000, 1000, 1000, 5000);

    assertEquals(3000, getBaselineWatts(settleUntilStable()));
  }

  /** The clock of battery 1 is 4 s slow, so its readings are timely. Those of 2 are late. */
  @Test
  void leavesOutTimelyReadingsThatNameAnInstruction() throws IOException {
    startJournals(5);
    for (int second = 0; second < IDLE_SECOND_COUNT; second++) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, second, 1000, 0);
      batch.addReading(1, second, second < 11 ? 1000 : 5000, second < 11 ? 0 : 7);
      journals.advanceTime(1000 * (START_SECOND + second) + 5500);
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    appendLateReadings(2, 1000);
    instructRegion(3000, 7000, 1000, 5000, 1000);

    assertEquals(3000, getBaselineWatts(settleUntilStable()));
  }

  /** Naming an instruction does not hide readings beyond the cap from the revision. */
  @Test
  void capsTimelyReadingsThatNameAnInstruction() throws IOException {
    startJournals(5);
    for (int second = 0; second < IDLE_SECOND_COUNT; second++) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, second, 0, 0);
      batch.addReading(1, second, 0, 0);
      batch.addReading(2, second, -41_000, 7);
      journals.advanceTime(1000 * (START_SECOND + second) + 1500);
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    instructRegion(-41_000, 5000, 0, 0, 0);

    assertEquals(-5500 - 3600, getBaselineWatts(settleUntilStable()));
  }

  @Test
  void allowsOneMeterStepInTheMeasuredSeconds() throws IOException {
    startJournals(5);
    appendTimelyReadings(0, 0, -41_000);
    instructRegion(-41_000, 5000, 0, 0, 0);

    assertEquals(-5500 - 3600, getBaselineWatts(settleUntilStable()));
  }

  /**
   * The leader assumed 500 W for battery 1, which never reports, and 1,500 W for battery 2. Unless
   * battery 1 is offline in the instructed period, its rating covers the change of battery 2.
   */
  @ParameterizedTest
  @CsvSource({"1, 500, 0, 3000", "2, 1500, 0, 3000", "1, 500, 1, 4500"})
  void keepsTheOwnUseOfABatteryThatStaysSilent(
      int listedBattery, int ownUseWatts, int periodOffset, long expectedWatts) throws IOException {
    startJournals(5);
    journals.appendEntry(
        new OfflineBatteries(
            CALLER, PERIOD + periodOffset, new int[] {listedBattery}, new int[] {ownUseWatts}));
    appendTimelyReadings(1000);
    instructRegion(3000, 5000, 1000);
    appendLateReadings(2, 3000);

    assertEquals(expectedWatts, getBaselineWatts(settleUntilStable()));
  }

  @ParameterizedTest
  @CsvSource({"5, false", "4, true"})
  void keepsAMeasurementOfTimelyReadingsOrOfAReleasedAlgorithm(int version, boolean isLate)
      throws IOException {
    startJournals(version);
    appendTimelyReadings(1000, 1000);
    if (isLate) {
      appendLateReadings(2, 3000);
    }
    instructRegion(2010, 5000, 1000, 1000, 3000);

    Statement statement = settleUntilStable();
    assertEquals(2010, getBaselineWatts(statement));
    assertEquals(0, statement.revision());
  }

  @Test
  void takesTheRevisionOfTheLatestSealAndReportsAFalseOne() throws IOException {
    startJournals(5);
    appendTimelyReadings(1000, 1000, 1000);
    Measurement original = instructRegion(3000, 3000, 1000, 1000, 1000);
    settleUntilStable();

    for (long sealNumber : new long[] {2, 1}) {
      var row = new MeasurementRevision.Row(original, 1000 * sealNumber);
      journals.appendEntry(
          new MeasurementRevision("settler", instructedPeriod, sealNumber, List.of(row)));
    }
    settleNextPeriod();

    assertEquals(2000, getBaselineWatts(getInstructedStatement()));
    verifyBundles(true);
  }

  private void startJournals(int version) throws IOException {
    settler = new SyntheticSettler(directory.resolve("store"), 1);
    journals =
        WorkedExamples.startJournals(
            new Ruleset.PayAsInstructed(version, 60, 0, 0, 30), settler::appendEntry);
    journals.enrolBatteries("north", 0, 2, 0);
  }

  private void appendTimelyReadings(int... wattsByBattery) {
    appendReadings(PERIOD, IDLE_SECOND_COUNT, wattsByBattery);
  }

  private void appendReadings(long period, int secondCount, int... wattsByBattery) {
    for (int second = 0; second < secondCount; second++) {
      var batch = new ReadingBatchBuilder();
      for (int battery = 0; battery < wattsByBattery.length; battery++) {
        batch.addReading(battery, second, wattsByBattery[battery], 0);
      }
      journals.advanceTime(journals.getPeriodStartMillis(period) + 1000L * second + 1500);
      journals.appendReadings(0, period, batch.encode());
    }
  }

  private void appendLateReadings(int battery, int watts) {
    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < IDLE_SECOND_COUNT; second++) {
      batch.addReading(battery, second, watts, 0);
    }
    journals.advanceTime(journals.getTimeMillis() + 60_000);
    journals.appendReadings(0, PERIOD, batch.encode());
  }

  /** A cease shortly before the instruction keeps the measurement from being outdated. */
  private Measurement instructRegion(long measuredWatts, long levelWatts, int... wattsByBattery) {
    var measurement = new Measurement(0, measuredWatts, START_SECOND + 5, START_SECOND + 15);
    long startMillis = journals.getPeriodStartMillis(instructedPeriod);
    journals.appendEntry(new MeasuredBaseline(CALLER, instructedPeriod, List.of(measurement)));
    journals.advanceTime(startMillis - 10_000);
    journals.appendBooking("cease", startMillis - 10_000, 0, 1, 0);
    journals.appendBooking("a", startMillis, levelWatts, 60, PRICE);
    journals.sealPeriods(instructedPeriod - 1);
    appendReadings(instructedPeriod, 60, wattsByBattery);
    return measurement;
  }

  /** Seals periods and journals the settler's revisions, which must end after one round. */
  private Statement settleUntilStable() throws IOException {
    settleNextPeriod();
    settler.reviseMeasurements().forEach(journals::appendEntry);
    settleNextPeriod();
    assertEquals(List.of(), settler.reviseMeasurements());
    return getInstructedStatement();
  }

  private void settleNextPeriod() throws IOException {
    journals.sealPeriods(journals.getNextOpenPeriod());
    for (SettledStatement settled : settler.settleNewSeals()) {
      settler.writeBundle(settled, directory.resolve("bundles"));
      latestByPeriod.put(settled.statement().period(), settled.statement());
    }
  }

  private long previewChangePence(MeterCorrectionProposal proposal) {
    return ProposalPreview.computeChangePence(
        proposal,
        instructedPeriod,
        period ->
            Optional.ofNullable(latestByPeriod.get(period))
                .map(latest -> directory.resolve("bundles/" + period + "-r" + latest.revision())),
        1);
  }

  private Statement getInstructedStatement() {
    return Objects.requireNonNull(latestByPeriod.get(instructedPeriod));
  }

  private static long getBaselineWatts(Statement statement) {
    return statement.regions().getFirst().assessment().measuredBaseline().powerW();
  }

  private void verifyBundles(boolean hasMismatch) throws IOException {
    for (Verifier verifier : Verifier.values()) {
      VerifierRun run =
          verifier.verifyBundles(
              directory.resolve("bundles"), "--trust", BundleSigner.writeTrustFile(directory));
      run.assertResult(0, hasMismatch ? "Baseline mismatch" : "OK");
      assertFalse(!hasMismatch && run.output().contains("baseline"), run.output());
    }
  }
}
