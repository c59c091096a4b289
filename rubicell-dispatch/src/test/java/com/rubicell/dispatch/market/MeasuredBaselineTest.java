package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The baselines that a leader journals under {@code pay-as-instructed/4}, with periods of 100 s.
 */
class MeasuredBaselineTest {
  private final FixedOutput output = new FixedOutput();
  private final MarketLedger appliedLedger =
      new MarketLedger(
          100_000,
          List.of(new RulesetEntry("test", 0, Ruleset.createDefault(4, 10).toCanonicalJson())),
          MarketLedger.Snapshot.createEmpty(List.of()));
  private final List<MeasuredBaseline> entries = new ArrayList<>();
  private MarketLeader leader = electLeader();
  private long timeMillis;

  @Test
  void journalsTheMeanOutputOnceForEachCoveredPeriod() {
    runFor(20, 40_000, 1000);
    runFor(5, 40_000, 3000);
    acceptInstruction(100);
    acceptInstruction(100);

    var expected = new Measurement(0, 2200, 14, 24);
    assertEquals(List.of(createEntry(0, expected), createEntry(1, expected)), entries);
  }

  /** Six homes of 400 W, whose meters all step in the same second. */
  @ParameterizedTest
  @CsvSource({"3600, 1", "36000, 20"})
  void averagesOverManyStepsOfAFewCoarseMeters(int stepJoules, int tolerancePercent) {
    runMeters(stepJoules, 400);
    acceptInstruction(10);

    assertEquals(2400, (double) getLastMeasurement().watts(), 24 * tolerancePercent);
  }

  @Test
  void keepsALongMeasurementThroughAShortPauseUntilItIsStale() {
    runMeters(3600, 400);
    acceptInstruction(10);
    Measurement first = getLastMeasurement();
    for (int count = 1; count <= 40; count++) {
      runFor(60, 6, 0);
      acceptInstruction(10);
      if (count <= 29) {
        assertEquals(first, getLastMeasurement());
      }
    }

    assertEquals(0, getLastMeasurement().watts());
  }

  @Test
  void replacesALongMeasurementOfAPartOfTheFleet() {
    runFor(300, 6, 600);
    runFor(5, 60, 6000);
    acceptInstruction(10);

    assertEquals(6000, getLastMeasurement().watts());
  }

  @Test
  void measuresABookingsBaselineLaterIfTheRegionHasNotBeenIdle() {
    output.lastSetpointMillis = 100_000;
    runFor(10, 100, 0);
    acceptInstruction(1_000_000, 100);
    output.lastSetpointMillis = 100_000;
    runFor(500, 100, 1000);

    assertEquals(
        List.of(1000L),
        entries.stream()
            .filter(entry -> entry.period() == 10)
            .map(entry -> entry.regions().getFirst().watts())
            .toList());
  }

  @Test
  void journalsTheReleasedOutputIfTheRegionIsNeverIdleBeforeABooking() {
    output.lastSetpointMillis = 1_000_000;
    acceptInstruction(1_000_000, 100);
    runFor(1000, 100, 700);

    assertEquals(List.of(createEntry(10, new Measurement(0, 700, 898, 899))), entries);
  }

  @Test
  void leavesOutTheSecondsInWhichFewerBatteriesReported() {
    runFor(20, 10, 100);
    runFor(3, 100, 1000);
    acceptInstruction(10);

    assertEquals(List.of(createEntry(0, new Measurement(0, 1000, 18, 22))), entries);
  }

  @Test
  void keepsTheMeasurementFromBeforeTheInstructionsThroughAnElection() {
    runFor(20, 100, 1000);
    acceptInstruction(70);
    runFor(80, 100, 0);
    leader = electLeader();
    runFor(30, 100, 0);
    acceptInstruction(10);

    var expected = new Measurement(0, 1000, 0, 19);
    assertEquals(List.of(createEntry(0, expected), createEntry(1, expected)), entries);
  }

  @Test
  void measuresAgainOnceTheBatteriesHaveRecovered() {
    runFor(20, 100, 1000);
    acceptInstruction(10);
    runFor(81, 100, 4000);
    leader = electLeader();
    output.reportingCount = 0;
    acceptInstruction(10);

    assertEquals(createEntry(1, new Measurement(0, 4000, 73, 99)), entries.getLast());
  }

  @Test
  void journalsTheLaterPeriodsOfALongInstructionFiftyPeriodsAhead() {
    runFor(20, 100, 1000);
    acceptInstruction(5200);
    assertEquals(51, entries.size());
    leader = electLeader();
    runFor(500, 100, 0);

    var expected = new Measurement(0, 1000, 0, 19);
    assertEquals(
        LongStream.rangeClosed(0, 52).mapToObj(period -> createEntry(period, expected)).toList(),
        entries);
  }

  @Test
  void journalsOneEntryForADistantBookingAndLeavesEarlierPeriodsOpen() {
    runFor(20, 100, 1000);
    acceptInstruction(10_000_000, 3000);
    acceptInstruction(10_500_000, 100);

    assertEquals(List.of(100L, 105L), entries.stream().map(MeasuredBaseline::period).toList());
    for (long period : new long[] {99, 100, 106, 129, 130}) {
      assertEquals(
          period == 99 || period == 130
              ? MarketImport.Result.ADDED
              : MarketImport.Result.FIXED_BY_INSTRUCTION,
          previewImport(
              new Baseline("test", period, List.of(new Baseline.Segment(0, 0, 9, 5, 5)))));
    }
  }

  @Test
  void refusesABaselineOnceAnInstructionHasFixedIt() {
    var baseline = new Baseline("test", 1, List.of(new Baseline.Segment(0, 0, 100, 5, 5)));
    assertEquals(MarketImport.Result.ADDED, previewImport(baseline));
    acceptInstruction(150);
    assertEquals(MarketImport.Result.FIXED_BY_INSTRUCTION, previewImport(baseline));
  }

  private MarketImport.Result previewImport(Baseline baseline) {
    return leader.planImport(baseline, timeMillis).createReply(0).values().getFirst().result();
  }

  private Measurement getLastMeasurement() {
    return entries.getLast().regions().getFirst();
  }

  private void runMeters(int stepJoules, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      runFor(1, 6, 6L * stepJoules * (400 * (second + 1) / stepJoules - 400 * second / stepJoules));
    }
  }

  private void runFor(int durationSeconds, int reportingCount, long releasedWatts) {
    output.reportingCount = reportingCount;
    output.releasedWatts = releasedWatts;
    for (long endMillis = timeMillis + durationSeconds * 1000L;
        timeMillis < endMillis;
        timeMillis += 20) {
      leader.prepareNextPeriod(timeMillis);
    }
  }

  private void acceptInstruction(int durationSeconds) {
    acceptInstruction(timeMillis, durationSeconds);
  }

  private void acceptInstruction(long startMillis, int durationSeconds) {
    long[] watts = {5000, 5000};
    var instruction =
        new Instruction(
            "i",
            "test",
            Digest.ZERO,
            timeMillis,
            0,
            false,
            Optional.empty(),
            startMillis,
            new int[] {0, durationSeconds * 1000},
            watts,
            List.of(new RegionSplit(0, watts, new byte[2], List.of(new byte[0]))));
    leader.prepareDecision(instruction, timeMillis);
    appliedLedger.applyEntry(instruction);
    output.lastSetpointMillis = instruction.getEndMillis();
  }

  private MarketLeader electLeader() {
    return new MarketLeader(
        appliedLedger,
        new BaselineMeter(output),
        (entry, _) -> {
          appliedLedger.applyEntry(entry);
          entries.add((MeasuredBaseline) entry);
          return entries.size();
        });
  }

  private static MeasuredBaseline createEntry(long period, Measurement measurement) {
    return new MeasuredBaseline("node:dispatch", period, List.of(measurement));
  }
}
