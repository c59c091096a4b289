package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeasuredBaseline;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The baselines that a leader journals for region 0, with periods of 100 s. */
class MeasuredBaselineTest {
  private final FixedOutput output = new FixedOutput();
  private final Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);
  private final MarketLedger appliedLedger =
      new MarketLedger(100_000, List.of(), MarketLedger.Snapshot.createEmpty(List.of()));
  private final List<MeasuredBaseline> entries = new ArrayList<>();
  private MarketLeader leader;
  private long timeMillis;

  @BeforeEach
  void startLeader() {
    fleet.applyEnrolment(new Enrolment("test", 0, List.of("north", "south"), 0, List.of()));
    enrolBatteries(6);
    selectVersion(5);
  }

  @Test
  void journalsTheMeanOutputOnceForEachCoveredPeriod() {
    enrolBatteries(39_994);
    measureOwnUse(0, 40_000, 0);
    runFor(20, 1000);
    runFor(5, 3000);
    acceptInstruction(100);
    acceptInstruction(100);
    runFor(110, 0);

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
  void measuresCoarseMetersInAShortFirstPause() {
    runMeters(36_000, 10);
    acceptInstruction(10);
    long watts = getLastMeasurement().watts();

    KnownIssue.expectFailure(
        "meters of 10 Wh show nothing of 400 W in 10 s",
        () -> assertEquals(2400, (double) watts, 480));
  }

  @Test
  void continuesTheMeanOfThePreviousLeader() {
    runMeters(3600, 400);
    leader = electLeader();
    runFor(5, 0);
    acceptInstruction(10);

    assertEquals(2400, (double) getLastMeasurement().watts(), 120);
  }

  @Test
  void keepsALongMeasurementThroughAShortPauseUntilItIsStale() {
    runMeters(3600, 400);
    acceptInstruction(10);
    Measurement first = getLastMeasurement();
    for (int count = 1; count <= 40; count++) {
      runFor(60, 0);
      acceptInstruction(10);
      if (count <= 29) {
        assertEquals(first, getLastMeasurement());
      }
    }

    assertEquals(0, getLastMeasurement().watts());
  }

  /** The first values arrive two seconds after the batteries begin to report. */
  @Test
  void addsNewBatteriesToALongMeasurementOnce() {
    measureOwnUse(0, 6, 100);
    runFor(300, 600);
    enrolBatteries(54);
    runFor(2, 6000);
    measureOwnUse(6, 60, 100);
    runFor(3, 6000);
    acceptInstruction(10);

    assertEquals(6000, getLastMeasurement().watts());
  }

  @Test
  void measuresABookingsBaselineShortlyBeforeItStarts() {
    runFor(20, 0);
    acceptInstruction(450_000, 10);
    runFor(431, 1000);

    assertEquals(createEntry(4, new Measurement(0, 1000, 148, 448)), entries.getLast());
  }

  /** The move is planned during the instruction, and no leader runs when it takes effect. */
  @ParameterizedTest
  @CsvSource({"2, 410", "6, 0"})
  void subtractsTheBatteriesThatWillLeave(int movedCount, long expectedWatts) {
    measureOwnUse(0, 6, 100);
    runFor(20, 610);
    acceptInstruction(250);
    runFor(20, 0);
    int[] regionIndexes = new int[movedCount];
    Arrays.fill(regionIndexes, 1);
    fleet.planMove(
        new BatteryMove(
            "test", 1, List.of(), IntStream.range(0, movedCount).toArray(), regionIndexes));
    runFor(2, 0);
    assertEquals(List.of(610L, expectedWatts), List.of(getWatts(0), getWatts(1)));

    timeMillis = 110_000;
    var _ = fleet.applyDueChanges(1, 5, _ -> new BitSet());
    leader = electLeader();
    runFor(100, 0);
    assertEquals(List.of(expectedWatts, expectedWatts), List.of(getWatts(1), getWatts(2)));
  }

  /** The first battery also leaves, if {@code isMoved}, and must not be subtracted twice. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsAnExpiredOwnUseFromTheStartOfItsPeriod(boolean isMoved) {
    measureOwnUse(0, 6, 100);
    runFor(20, 610);
    acceptInstruction(250);
    if (isMoved) {
      fleet.planMove(new BatteryMove("test", 1, List.of(), new int[] {0}, new int[] {1}));
    }
    runFor(72, 0);
    fleet.applyOwnUse(
        new OwnUseEntry(List.of(), List.of(new OwnUseEntry.Expiry(0, 1, new int[] {0, 1}))));
    runFor(8, 0);
    assertEquals(List.of(610L, 410L), List.of(getWatts(0), getWatts(1)));

    var _ = fleet.applyDueChanges(1, 5, _ -> new BitSet());
    leader = electLeader();
    runFor(2, 0);
    assertEquals(410, getWatts(1));
    assertEquals(0, leader.findMeasurement(1, 1, timeMillis).orElseThrow().watts());
    measureOwnUse(0, 2, OwnUseTable.UNKNOWN);
    runFor(100, 0);
    assertEquals(List.of(410L, 410L), List.of(getWatts(1), getWatts(2)));
  }

  /** A battery that has been held since before own use was journaled has no value. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void countsABatteryAtItsReserveAsZeroInARegionThatHasNoSamples(int unknownCount) {
    connectBatteries();
    measureOwnUse(unknownCount, 6, 100);
    output.reserveHeldOffsets.set(0, 2);
    output.releasedWatts = OptionalLong.empty();
    acceptInstruction(10);

    assertEquals(400, getWatts(0));
  }

  @Test
  void measuresABookingsBaselineLaterIfItCannotBeReplacedAndTheRegionHasNotBeenIdle() {
    selectVersion(4);
    measureOwnUse(0, 6, 0);
    output.spans.add(new Span(0, 100_000));
    timeMillis = 1000;
    runFor(10, 0);
    acceptInstruction(1_000_000, 100);
    runFor(500, 1000);

    assertEquals(
        List.of(1000L),
        entries.stream()
            .filter(entry -> entry.period() == 10)
            .map(entry -> entry.regions().getFirst().watts())
            .toList());
  }

  /**
   * All six batteries are connected, and one battery's released output says nothing of the rest.
   */
  @ParameterizedTest
  @CsvSource({"4, 6", "5, 6", "4, 5", "5, 5"})
  void usesTheStoredOwnUseOfARegionThatWasNeverIdleOnlyIfItIsComplete(int version, int knownCount) {
    selectVersion(version);
    connectBatteries();
    measureOwnUse(0, knownCount, 700);
    output.spans.add(new Span(0, 1_000_000));
    timeMillis = 1000;
    runFor(5, 700);
    acceptInstruction(1_000_000, 100);
    runFor(1000, 700);

    assertEquals(
        knownCount == 6 ? List.of(4200L) : List.of(),
        entries.stream().map(entry -> entry.regions().getFirst().watts()).toList());
  }

  @Test
  void keepsAMeasurementFromBeforeTheBaselineRuleThroughAnElection() {
    selectVersion(3);
    appliedLedger.applyEntry(
        new RulesetEntry("test", 2, Ruleset.createDefault(5, 10).toCanonicalJson()));
    leader = electLeader();
    runFor(70, 1000);
    acceptInstruction(130);
    runFor(40, 0);
    leader = electLeader();
    acceptInstruction(200_000, 10);

    assertEquals(1000, getWatts(2));
  }

  @Test
  void keepsTheMeasurementFromBeforeTheInstructionsThroughAnElection() {
    runFor(20, 1000);
    acceptInstruction(70);
    runFor(80, 0);
    leader = electLeader();
    runFor(30, 0);
    acceptInstruction(10);

    var expected = new Measurement(0, 1000, 0, 19);
    assertEquals(List.of(createEntry(0, expected), createEntry(1, expected)), entries);
  }

  @Test
  void measuresAgainOnceTheBatteriesHaveRecovered() {
    runFor(20, 1000);
    acceptInstruction(10);
    runFor(81, 4000);
    leader = electLeader();
    output.releasedWatts = OptionalLong.empty();
    acceptInstruction(10);

    assertEquals(createEntry(1, new Measurement(0, 4000, 73, 99)), entries.getLast());
  }

  @Test
  void journalsTheLaterPeriodsOfALongInstructionFiftyPeriodsAhead() {
    runFor(20, 1000);
    acceptInstruction(5200);
    assertEquals(51, entries.size());
    leader = electLeader();
    runFor(500, 0);

    var expected = new Measurement(0, 1000, 0, 19);
    assertEquals(
        LongStream.rangeClosed(0, 52).mapToObj(period -> createEntry(period, expected)).toList(),
        entries);
  }

  @Test
  void journalsOneEntryForADistantBookingAndLeavesEarlierPeriodsOpen() {
    runFor(20, 1000);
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

  private long getWatts(long period) {
    return appliedLedger.getRegion(0).findFixedMeasurement(period).orElseThrow().watts();
  }

  private void selectVersion(int version) {
    appliedLedger.applyEntry(
        new RulesetEntry("test", 0, Ruleset.createDefault(version, 10).toCanonicalJson()));
    leader = electLeader();
  }

  private void enrolBatteries(int count) {
    int firstIndex = fleet.getBatteryCount();
    var rating = new BatteryRating(5000, 5000, 13_500, "");
    fleet.applyEnrolment(
        new Enrolment(
            "test",
            0,
            List.of(),
            firstIndex,
            IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> new Enrolment.Battery("b" + index, 0, 0, rating))
                .toList()));
  }

  private void connectBatteries() {
    byte[] states = new byte[6];
    Arrays.fill(states, RegionAvailability.AVAILABLE);
    fleet
        .getRegion(0)
        .applyAvailability(new RegionAvailability(0, IntStream.range(0, 6).toArray(), states));
  }

  private void measureOwnUse(int startOffset, int endOffset, int watts) {
    int[] offsets = IntStream.range(startOffset, endOffset).toArray();
    int[] values = new int[offsets.length];
    Arrays.fill(values, watts);
    fleet.applyOwnUse(
        new OwnUseEntry(
            List.of(OwnUseEntry.Region.encodeRows(0, offsets, values, offsets.length))));
  }

  private void runMeters(int stepJoules, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      runFor(1, 6L * stepJoules * (400 * (second + 1) / stepJoules - 400 * second / stepJoules));
    }
  }

  private void runFor(int durationSeconds, long releasedWatts) {
    output.releasedWatts = OptionalLong.of(releasedWatts);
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
    output.spans.add(instruction.getSpan());
  }

  private MarketLeader electLeader() {
    return new MarketLeader(
        appliedLedger,
        fleet,
        output,
        (entry, _) -> {
          appliedLedger.applyEntry(entry);
          if (entry instanceof MeasuredBaseline baseline) {
            entries.add(baseline);
          }
          return entries.size();
        });
  }

  private static MeasuredBaseline createEntry(long period, Measurement measurement) {
    return new MeasuredBaseline("node:dispatch", period, List.of(measurement));
  }
}
