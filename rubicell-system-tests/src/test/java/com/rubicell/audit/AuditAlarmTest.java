package com.rubicell.audit;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.audit.SyntheticPublisher.AuditResult;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.PriceRestatement;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.market.LikeDayBaselines;
import com.rubicell.vectors.SyntheticJournals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One home exports 1 kW. A measured baseline is used in the period after its measurement. */
class AuditAlarmTest {
  private static final long START_SECOND = PERIOD * 1800;

  private final Path root;
  private SyntheticPublisher publisher;

  AuditAlarmTest(@TempDir Path root) throws IOException {
    this.root = root;
    publisher = new SyntheticPublisher(root, Ruleset.createDefault(4, 60));
  }

  @AfterEach
  void closePublisher() {
    publisher.close();
  }

  @Test
  void acceptsAMeasurementThatTheReadingsSupport() throws IOException {
    publishMeasurement(1000);

    AuditResult result = publisher.runAudit();

    assertEquals(0, result.exitCode(), result.output());
    assertEquals(2, result.output().lines().count(), result.output());
  }

  @Test
  void keepsTheAlarmOfAFalseMeasurementUntilItsPeriodIsAccepted() throws IOException {
    publishMeasurement(0);

    for (int run = 0; run < 2; run++) {
      AuditResult result = publisher.runAudit();
      assertEquals(1, result.exitCode(), result.output());
      assertTrue(
          result.output().contains("ALARM baseline: the baseline of 0 W for region north"),
          result.output());
    }
    assertEquals(1, publisher.runAudit("--accept-baseline=" + PERIOD).exitCode());
    assertEquals(0, publisher.runAudit("--accept-baseline=" + (PERIOD + 1)).exitCode());
  }

  /** The second battery exports 3 kW, and sends its readings after the first audit. */
  @ParameterizedTest
  @CsvSource({"1000, 0, 1", "4000, 1, 0"})
  void judgesAMeasurementAgainWhenItsReadingsArrive(long watts, int firstExitCode, int lastExitCode)
      throws IOException {
    publisher.journals.enrolBatteries("north", 0, 1, 0);
    publishMeasurement(watts);
    AuditResult result = publisher.runAudit();
    assertEquals(firstExitCode, result.exitCode(), result.output());

    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < 40; second++) {
      batch.addReading(1, second, 3000, 0);
    }
    publisher.journals.appendReadings(0, PERIOD, batch.encode());
    publisher.publishPeriods(PERIOD + 2);

    result = publisher.runAudit();
    assertEquals(lastExitCode, result.exitCode(), result.output());
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 1, 0", "1000, 0, 0, 1"})
  void judgesTheRevisionOfAMeasurementInItsPlace(
      long watts, long revisedWatts, int firstExitCode, int lastExitCode) throws IOException {
    publisher.close();
    publisher = new SyntheticPublisher(root.resolve("own-use"), Ruleset.createDefault(5, 60));
    publisher.journals.appendBooking("earlier", (START_SECOND + 1700) * 1000, 5000, 10, 0);
    publishMeasurement(watts);
    assertEquals(firstExitCode, publisher.runAudit().exitCode());

    var original = new Measurement(0, watts, START_SECOND + 20, START_SECOND + 30);
    publisher.journals.appendEntry(
        new MeasurementRevision(
            "settler",
            PERIOD + 1,
            2,
            List.of(new MeasurementRevision.Row(original, revisedWatts))));
    publisher.publishPeriods(PERIOD + 2);

    AuditResult result = publisher.runAudit();
    assertEquals(lastExitCode, result.exitCode(), result.output());
  }

  @Test
  void reportsAMeasurementFromBeforeTheAuditWithoutAnAlarm() throws IOException {
    publishMeasurement(0);

    AuditResult result = publisher.runAudit("--from=" + (PERIOD + 1));

    assertEquals(0, result.exitCode(), result.output());
    assertTrue(result.output().contains("No verified period has the readings"), result.output());
  }

  /** The first period is on a Saturday. Three entries are for the same time on the Sunday. */
  @Test
  void recomputesEachDerivedBaseline() throws IOException {
    var batch = new ReadingBatchBuilder();
    for (int second = 0; second < 1800; second++) {
      batch.addReading(0, second, 1000, 0);
    }
    publisher.journals.appendReadings(0, PERIOD, batch.encode());
    publisher.publishPeriods(PERIOD + 1);
    long period = PERIOD + 48;
    DerivedBaseline derived =
        new LikeDayBaselines(publisher, PERIOD + 1)
            .deriveBaseline(CALLER, period, List.of("north"));
    assertEquals(List.of(new DerivedBaseline.Level(0, 1000)), derived.regions());
    publisher.journals.appendEntry(derived);
    publisher.journals.appendEntry(
        new DerivedBaseline(
            CALLER,
            period,
            derived.method(),
            derived.sources(),
            List.of(new DerivedBaseline.Level(0, 999))));
    publisher.journals.appendEntry(
        new DerivedBaseline(
            CALLER, period, derived.method(), derived.sources().subList(0, 1), derived.regions()));
    publisher.publishPeriods(period);

    AuditResult result = publisher.runAudit();

    String prefix = "ALARM baseline: a derived baseline of period " + period + " is wrong: ";
    assertEquals(
        List.of(
            prefix + "the statements do not give 999 W for region north",
            prefix + "it names other revisions than its method reads"),
        result.output().lines().filter(line -> line.startsWith("ALARM")).toList());
    assertEquals(1, publisher.runAudit().exitCode());
    assertEquals(0, publisher.runAudit("--accept-baseline=" + period).exitCode());
  }

  @Test
  void raisesOneAlarmForAMeterCorrectionUntilItsDigestIsAccepted() throws IOException {
    publishMeasurement(1000);
    assertEquals(0, publisher.runAudit().exitCode());
    var rows =
        List.of(
            new MeterCorrectionProposal.Row("battery-0", START_SECOND, START_SECOND + 3600, 0, 5));
    publisher.journals.appendMeterCorrection(PERIOD, "c1", rows);
    Digest digest =
        publisher.journals.appendMeterCorrection(PERIOD + 1, "c1", rows).computeDigest();
    publisher.publishPeriods(PERIOD + 2);

    AuditResult result = publisher.runAudit();

    assertEquals(
        1,
        result.output().lines().filter(line -> line.startsWith("ALARM correction: ")).count(),
        result.output());
    assertEquals(1, publisher.runAudit("--accept-correction=" + Digest.ZERO).exitCode());
    assertEquals(0, publisher.runAudit("--accept-correction=" + digest).exitCode());
  }

  @Test
  void raisesOneAlarmForRestatedPricesUntilTheirDigestIsAccepted() throws IOException {
    publisher.close();
    publisher = new SyntheticPublisher(root.resolve("gb"), new Ruleset.GbBalancing(4, 0, 30));
    publisher.journals.appendBooking("a", START_SECOND * 1000, 5000, 10, 16_000_000);
    publisher.publishPeriods(PERIOD);
    assertEquals(0, publisher.runAudit().exitCode());
    var restatement =
        new PriceRestatement(
            new BidOfferPrices(CALLER, PERIOD, List.of(new BidOfferPrices.RegionPrices(0, 1, 1)))
                .toLadders());
    publisher.journals.appendEntry(restatement);
    publisher.publishPeriods(PERIOD + 1);

    AuditResult result = publisher.runAudit();

    assertTrue(result.output().contains("ALARM correction: the final bid"), result.output());
    String option = "--accept-correction=" + Digest.compute(restatement.encode());
    assertEquals(0, publisher.runAudit(option).exitCode());
  }

  @Test
  void reportsAMeterCorrectionThatOnlySomeOfItsPeriodsHave() throws IOException {
    var rows =
        List.of(
            new MeterCorrectionProposal.Row("battery-0", START_SECOND, START_SECOND + 3600, 0, 5));
    publisher.publishPeriods(PERIOD + 1);
    String option =
        "--accept-correction="
            + publisher.journals.appendMeterCorrection(PERIOD, "c1", rows).computeDigest();
    publisher.publishPeriods(PERIOD + 2);
    assertEquals(0, publisher.runAudit(option).exitCode());

    publisher.publishPeriods(PERIOD + 4);
    AuditResult result = publisher.runAudit(option);
    assertTrue(result.output().contains("but not to period " + (PERIOD + 1)), result.output());
    assertEquals(1, result.exitCode());

    publisher.journals.appendMeterCorrection(PERIOD + 1, "c1", rows);
    publisher.publishPeriods(PERIOD + 5);
    assertEquals(0, publisher.runAudit(option).exitCode());
  }

  @Test
  void reportsAMeterCorrectionThatIsAppliedAgainAfterItsUndo() throws IOException {
    var options = new ArrayList<String>();
    for (int scalePpm : new int[] {2_000_000, 1_000_000, 2_000_000}) {
      var row =
          new MeterCorrectionProposal.Row("battery-0", START_SECOND, START_SECOND + 9, scalePpm, 0);
      MeterCorrectionProposal proposal =
          publisher.journals.appendMeterCorrection(PERIOD, "c" + scalePpm, List.of(row));
      options.add("--accept-correction=" + proposal.computeDigest());
    }
    publisher.publishPeriods(PERIOD);

    AuditResult result = publisher.runAudit(options.toArray(String[]::new));

    assertTrue(result.output().contains("again after a later one"), result.output());
    assertEquals(1, result.exitCode());
  }

  private void publishMeasurement(long watts) throws IOException {
    SyntheticJournals journals = publisher.journals;
    for (int second = 0; second < 40; second++) {
      var batch = new ReadingBatchBuilder();
      batch.addReading(0, second, 1000, 0);
      journals.advanceTime((START_SECOND + second) * 1000 + 1500);
      journals.appendReadings(0, PERIOD, batch.encode());
    }
    journals.appendEntry(
        new MeasuredBaseline(
            CALLER,
            PERIOD + 1,
            List.of(new Measurement(0, watts, START_SECOND + 20, START_SECOND + 30))));
    journals.appendBooking("a", (START_SECOND + 2000) * 1000, 5000, 10, 16_000_000);
    publisher.publishPeriods(PERIOD);
    publisher.publishPeriods(PERIOD + 1);
  }
}
