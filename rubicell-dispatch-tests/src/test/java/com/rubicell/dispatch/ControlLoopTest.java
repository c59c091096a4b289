package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each battery can export 5 kW and import 4 kW. */
class ControlLoopTest {
  private DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"10, 14, 18", "18, 18, 18", "1, 12, 30", "30, 30, 30"})
  void reachesAndHoldsLevelWithLateBatteries(
      int firstSeconds, int secondSeconds, int thirdSeconds) {
    connectFleet(3);
    inverters.get(0).delaySeconds = firstSeconds;
    inverters.get(1).delaySeconds = secondSeconds;
    inverters.get(2).delaySeconds = thirdSeconds;
    instructPower(9_000);
    assertOutputHolds(9_000, thirdSeconds + 2);
  }

  @Test
  void reversesBatteriesThatRampSlowly() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.rampWattsPerSecond = 500);
    instructPower(-15_000);
    assertOutputHolds(-15_000, 11);
    instructPower(18_000);
    assertOutputHolds(18_000, 21);
  }

  @ParameterizedTest
  @CsvSource({"92, 1, 35", "60, 1, 35", "60, 12, 35", "80, 30, 70"})
  void coversBatteriesThatDeliverPartOfTheirSetpoints(
      int percent, int delaySeconds, int expectedSeconds) {
    connectFleet(4);
    for (TestInverter inverter : inverters) {
      inverter.response = watts -> watts * percent / 100;
      inverter.delaySeconds = delaySeconds;
    }
    instructPower(10_000);
    assertOutputHolds(10_000, expectedSeconds);
    assertEquals(0, fixture.listEvents().getFirst().maxShortfallWatts());
  }

  @ParameterizedTest
  @ValueSource(ints = {92, 60})
  void coversLossWithBatteriesThatWereIdle(int percent) {
    connectFleet(20);
    inverters.forEach(inverter -> inverter.response = watts -> watts * percent / 100);
    instructPower(10_000);
    assertOutputHolds(10_000, 35);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void coversBatteryWithUndeclaredLimit(int index) {
    connectFleet(3);
    inverters.get(index).response = watts -> Math.min(1_800, watts);
    instructPower(9_000);
    assertOutputHolds(9_000, 35);
  }

  /** A slow ramp shows no battery's response time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3_600})
  void coversALossSoonAfterAFirstRamp(int stepJoules) {
    connectFleet(60);
    for (TestInverter inverter : inverters) {
      inverter.response = watts -> watts * 94 / 100;
      inverter.meterStepJoules = stepJoules;
      inverter.uncountedJoules = fixture.simulation.getRandom().nextInt(stepJoules);
    }
    fixture.requireAccepted(
        new InstructionRequest(
            "ramp",
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, 40_000, 300_000},
            new long[] {0, 140_000, 140_000}));
    fixture.runForMillis(80_000);
    assertEquals(140_000, sumOutputWatts(), 2_800.0);
  }

  @Test
  void splitsWithinDeclaredLimit() {
    connectFleet(3);
    inverters.getFirst().extension = new StatusExtension(4_000, 1_800, 0);
    inverters.getFirst().response = watts -> Math.min(1_800, watts);
    fixture.runForMillis(4_000);
    instructPower(9_000);
    assertOutputHolds(9_000, 3);
  }

  @Test
  void showsLossThatCannotBeCoveredAsShortfall() {
    connectFleet(3);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 3 / 5);
    instructPower(12_000);
    assertOutputHolds(9_000, 35);
    assertEquals(3_000, fixture.listRegions().getFirst().shortfallWatts());
  }

  @Test
  void keepsTrimThroughFailover() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 4 / 5);
    instructPower(10_000);
    fixture.runForMillis(35_000);
    fixture.awaitLeader().environment().crash();
    assertOutputHolds(10_000, 0);
  }

  /** The first step is at the capacity, so its setpoints show only 11% of the trim of 25%. */
  @Test
  void keepsTrimThatTheCapacityHidesThroughFailover() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 4 / 5);
    fixture.requireAccepted(
        new InstructionRequest(
            "steps",
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, 40_000, 40_000, 80_000},
            new long[] {18_000, 18_000, 10_000, 10_000}));
    fixture.runForMillis(39_000);
    fixture.awaitLeader().environment().crash();
    fixture.runForMillis(1_100);
    assertEquals(12_500, (double) fixture.sumPowerWatts("north"), 125);
  }

  @Test
  void takesMissingReadingsAsUnknown() {
    connectFleet(3);
    inverters.getFirst().sendsReadings = false;
    instructPower(9_000);
    assertOutputHolds(9_000, 3);
    assertEquals(0, fixture.listRegions().getFirst().shortfallWatts());
  }

  @Test
  void chargesBatteryThatCannotExport() {
    connectFleet(1);
    inverters.getFirst().response = watts -> Math.min(0, watts);
    instructPower(3_000);
    fixture.runForMillis(60_000);
    assertEquals(1, fixture.listRegions().getFirst().notDeliveringCount());
    assertEquals(3_000, fixture.listRegions().getFirst().shortfallWatts());
    instructPower(-3_000);
    assertOutputHolds(-3_000, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -15, 7})
  void keepsFailedBatteryOutAcrossReconnectionAndFailoverUntilItsRetry(int standbyWatts) {
    connectFleet(3);
    TestInverter failed = inverters.getFirst();
    failed.response = _ -> standbyWatts;
    // This level needs all three, so the battery gets a setpoint again after its reconnection.
    instructPower(13_000);
    for (int seconds = 30; seconds <= 240; seconds += 30) {
      fixture.runForMillis(30_000);
      assertEquals(seconds < 60 ? 0 : 1, fixture.listRegions().getFirst().notDeliveringCount());
      fixture.connectInverter("north-0", failed);
    }
    instructPower(9_000);
    fixture.runForMillis(3_000);
    fixture.awaitLeader().environment().crash();
    assertOutputHolds(9_000, 0);
    assertEquals(1, fixture.listRegions().getFirst().notDeliveringCount());

    fixture.runForMillis(200_000);
    assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount());
  }

  @Test
  void rotatesSteadyLevelToIdleBatteries() {
    connectFleet(8);
    instructPower(5_000);
    fixture.runForMillis(3_000);
    Set<TestInverter> used = new HashSet<>();
    for (int minute = 0; minute < 90; minute++) {
      inverters.stream().filter(inverter -> inverter.outputWatts > 0).forEach(used::add);
      assertTrue(minute > 0 || used.size() == 3);
      fixture.runForMillis(60_000);
      assertEquals(5_000, fixture.sumPowerWatts("north"));
    }
    assertTrue(used.size() >= 5, used.size() + " batteries were used");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void gapBetweenInstructionsIsNoLoss(int delaySeconds) {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.delaySeconds = delaySeconds);
    for (int cycle = 0; cycle < 8; cycle++) {
      fixture.requireAccepted(
          InstructionRequest.createConstant(
              "cycle-" + cycle,
              fixture.simulation.getTimeMillis(),
              List.of("north"),
              0,
              10_000,
              12));
      inverters.forEach(inverter -> inverter.idlePercent = 40);
      for (int millis = 0; millis < 12_400; millis += 100) {
        fixture.runForMillis(100);
        long watts = fixture.sumPowerWatts("north");
        assertTrue(watts <= 10_000, "cycle=" + cycle + " watts=" + watts);
      }
    }
  }

  @Test
  void holdsLevelWhileBatteriesReturnAfterAnOutageOfAllGateways() {
    List<Integer> activeIndexes = startSparseLevel();
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    activeIndexes.forEach(index -> fixture.disconnectBattery("north-" + index));
    fixture.runForMillis(6_500);
    fixture.simulation.getNetwork().unblockAllLinks();
    assertNoExcessUntilReturn(activeIndexes);
  }

  @Test
  void resplitOfUnconfirmedSetpointsDoesNotEndTheWaitForTheirBatteries() {
    connectFleet(8);
    instructPower(5_000);
    fixture.simulation.runUntil(() -> fixture.sumPowerWatts("") == 5_000, Duration.ofSeconds(1));
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    List<Integer> activeIndexes =
        IntStream.range(0, 8)
            .filter(index -> fixture.sumPowerWatts("north-" + index) > 0)
            .boxed()
            .toList();
    activeIndexes.forEach(index -> fixture.disconnectBattery("north-" + index));
    fixture.runForMillis(6_500);
    fixture.simulation.getNetwork().unblockAllLinks();
    assertNoExcessUntilReturn(activeIndexes);
  }

  @Test
  void idleBatteryThatCannotDeliverIsNotAvailable() {
    connectFleet(2);
    inverters.getFirst().response = _ -> 0;
    fixture.runForMillis(600_000);
    byte availability =
        fixture
            .runQuery(
                new DispatchRequest.FindBatteries(List.of("north-0")),
                DispatchReply.Batteries.class)
            .batteries()
            .getFirst()
            .availability();
    KnownIssue.expectFailure(
        "a dead battery stays available while it is idle",
        () -> assertEquals(RegionAvailability.NOT_DELIVERING, availability));
  }

  @Test
  void trimsALevelWhoseSetpointsChangeEveryTwoSeconds() {
    assertEquals(10_526, (double) alternateLevels(95), 100);
  }

  @Test
  void trimsALargeLossWhileSetpointsChangeEveryTwoSeconds() {
    assertEquals(12_500, (double) alternateLevels(80), 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 60, 78, 95})
  void limitIsNoLossAtALowerFrequentLevel(int highLevelCount) {
    connectFleet(1);
    inverters.getFirst().response = watts -> Math.min(2_400, watts);
    inverters.getFirst().delaySeconds = 2;
    instructFrequentLevels(4_000, highLevelCount);
    assertEquals(0, instructFrequentLevels(1_200, 150), 0.01);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "2, 1", "8, 1", "2, -1"})
  void limitIsNoLossOnAFallingRampBelowIt(int delaySeconds, int sign) {
    connectFleet(2);
    for (TestInverter inverter : inverters) {
      inverter.response = watts -> Math.clamp(watts, -3_000, 3_000);
      inverter.delaySeconds = delaySeconds;
    }
    fixture.requireAccepted(
        new InstructionRequest(
            "ramp",
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, 20_000, 20_000, 80_000},
            new long[] {sign * 8_000L, sign * 8_000L, sign * 5_500L, sign * 1_500L}));
    fixture.runForMillis(50_000);
    assertEquals(sign * 3_500, (double) fixture.sumPowerWatts("north"), 35);
  }

  @Test
  void coversUndeclaredLimitsWithIdleBatteriesUnderFrequentLevels() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> Math.min(2_000, watts));
    instructFrequentLevels(6_000, 100);
    int outputWatts = inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
    assertEquals(6_000, outputWatts, 600.0);
  }

  @ParameterizedTest
  @CsvSource({"10000, 150", "10000, 1200", "10000, 5000", "-8500, 1200"})
  void coversUndeclaredLimitsUnderFrequentLevelsThroughFailover(int meanWatts, int intervalMillis) {
    connectFleet(4);
    inverters
        .subList(0, 2)
        .forEach(inverter -> inverter.response = watts -> Math.clamp(watts, -1_500, 1_500));
    measureOutputRatio(meanWatts, intervalMillis);
    double ratio = measureOutputRatio(meanWatts, intervalMillis);
    fixture.awaitLeader().environment().crash();
    fixture.runForMillis(2_000);
    double laterRatio = measureOutputRatio(meanWatts, intervalMillis);
    assertEquals(1, ratio, 0.01);
    assertEquals(1, laterRatio, 0.02);
  }

  /** Two of the four limits end, and only the other two show that they are still in force. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void outdatedLimitsDoNotWithholdCapacity(int firstRecoveredIndex) {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> Math.min(2_000, watts));
    measureOutputRatio(9_000, 1_200);
    inverters
        .subList(firstRecoveredIndex, firstRecoveredIndex + 2)
        .forEach(inverter -> inverter.response = watts -> watts);
    assertEquals(1, measureOutputRatio(12_000, 1_200), 0.03);
  }

  /** The limit is 5% below the first level, so it looks like an ordinary loss. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80})
  void smallLossEndsWhenReadingsDisproveIt(int highLevelCount) {
    connectFleet(1);
    inverters.getFirst().response = watts -> Math.min(3_000, watts);
    inverters.getFirst().delaySeconds = 2;
    instructPower(3_150);
    fixture.runForMillis(8_000);
    instructFrequentLevels(3_150, highLevelCount);
    instructFrequentLevels(1_500, 25);
    assertEquals(0, instructFrequentLevels(1_500, 150), 0.01);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "8, 2", "12, 2"})
  void lossThatEndedIsNotCarriedToFrequentLevels(int batteryCount, int deratedCount) {
    connectFleet(batteryCount);
    inverters.forEach(inverter -> inverter.delaySeconds = 4);
    instructPower(2_800L * batteryCount);
    fixture.runForMillis(20_000);
    List<TestInverter> derated = inverters.subList(0, deratedCount);
    derated.forEach(inverter -> inverter.response = watts -> watts * 3 / 5);
    fixture.runForMillis(11_000);
    instructFrequentLevels(3_600 * batteryCount, 2);
    derated.forEach(inverter -> inverter.response = watts -> watts);
    instructFrequentLevels(3_500 * batteryCount, 8);
    assertEquals(0, instructFrequentLevels(3_400 * batteryCount, 9), 0.01);
    assertEquals(0, instructFrequentLevels(3_400 * batteryCount, 150), 0.01);
  }

  @Test
  void deratingThatEndsUnderFrequentLevelsLeavesNoTrim() {
    connectFleet(4);
    for (TestInverter inverter : inverters) {
      inverter.response = watts -> watts * 3 / 5;
      inverter.delaySeconds = 5;
    }
    instructFrequentLevels(10_000, 80);
    inverters.forEach(inverter -> inverter.response = watts -> watts);
    // The inverters' delay, two readings and a report take 9 s.
    instructFrequentLevels(10_000, 8);
    assertEquals(0, instructFrequentLevels(10_000, 150), 0.01);
  }

  @Test
  void trimsALevelWhoseInstructionsAreCloserThanAResplit() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 95 / 100);
    for (int index = 0; index <= 600; index++) {
      instructPower(9_400 + index);
      fixture.runForMillis(150);
    }
    assertEquals(10_526, (double) fixture.sumPowerWatts("north"), 100);
  }

  /**
   * The mean output of inverters that ramp slowly varies by 1% with the order of the levels, even
   * without a trim. Their setpoints show whether the trim is right.
   */
  @ParameterizedTest
  @CsvSource({"100, 1, 10000", "100, 3, 500", "100, 30, 1000", "95, 1, 10000", "95, 3, 1000"})
  void holdsMeanOfRandomLevelsAtTheStressRate(
      int percent, int maxDelaySeconds, int rampWattsPerSecond) {
    double outputSum = 0;
    for (int seed = 1; seed <= 3; seed++) {
      fixture = new DispatchFixture(seed);
      inverters.clear();
      MeanRatios ratios = measureMeanRatios(percent, maxDelaySeconds, rampWattsPerSecond, seed);
      assertEquals(1, ratios.setpointRatio() * percent / 100, 0.002, "seed " + seed);
      outputSum += ratios.outputRatio();
    }
    assertEquals(1, outputSum / 3, maxDelaySeconds == 30 ? 0.005 : 0.003);
  }

  private record MeanRatios(double setpointRatio, double outputRatio) {}

  /** Returns the means under random levels 1.2 s apart, divided by the mean level. */
  private MeanRatios measureMeanRatios(
      int percent, int maxDelaySeconds, int rampWattsPerSecond, long seed) {
    connectFleet(30);
    var random = new SplittableRandom(seed);
    for (TestInverter inverter : inverters) {
      inverter.response = watts -> watts * percent / 100;
      inverter.delaySeconds = random.nextInt(maxDelaySeconds + 1);
      inverter.rampWattsPerSecond = rampWattsPerSecond;
    }
    long levelSum = 0;
    long setpointSum = 0;
    long outputSum = 0;
    for (int index = 0; index < 500; index++) {
      int watts = 40_000 + 500 * random.nextInt(100) + index;
      instructPower(watts);
      for (int sample = 0; sample < 6; sample++) {
        fixture.runForMillis(200);
        if (index >= 100) {
          levelSum += watts;
          setpointSum += fixture.sumPowerWatts("north");
          outputSum += inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
        }
      }
    }
    return new MeanRatios((double) setpointSum / levelSum, (double) outputSum / levelSum);
  }

  @ParameterizedTest
  @CsvSource({"0, 10000, 1", "3, 500, 1", "12, 500, 1", "3, 500, -1"})
  void givesNoTrimToLosslessBatteriesUnderRisingOrReversingLevels(
      int delaySeconds, int rampWattsPerSecond, int alternateSign) {
    connectFleet(4);
    for (TestInverter inverter : inverters) {
      inverter.delaySeconds = delaySeconds;
      inverter.rampWattsPerSecond = rampWattsPerSecond;
    }
    for (int index = 0; index < 120; index++) {
      int watts = (1_000 + 121 * index) * (index % 2 == 0 ? 1 : alternateSign);
      instructPower(watts);
      fixture.runForMillis(1_900);
      assertEquals(watts, (double) fixture.sumPowerWatts("north"), Math.abs(watts) / 100.0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {40_000, -3_000})
  void lossOfOneBatteryIsNotCarriedToAHigherOrOppositeLevel(int watts) {
    connectFleet(20);
    instructPower(2_500);
    fixture.runForMillis(3_000);
    inverters.stream()
        .filter(inverter -> inverter.outputWatts > 0)
        .forEach(inverter -> inverter.response = setpoint -> Math.min(setpoint, setpoint * 3 / 5));
    fixture.runForMillis(20_000);
    assertTrue(fixture.sumPowerWatts("north") > 3_000);
    instructPower(watts);
    fixture.runForMillis(1_000);
    assertEquals(watts, (double) fixture.sumPowerWatts("north"), Math.abs(watts) * 0.09);
  }

  @ParameterizedTest
  @CsvSource({"3600, 3000", "3600, 16000", "3600, -3000", "36000, 3000", "36000, 16000"})
  void takesTheStepsOfAMeterForNoLoss(int stepJoules, int watts) {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.meterStepJoules = stepJoules);
    instructPower(watts);
    assertOutputHolds(watts, 3);
  }

  @Test
  void reportsNoErrorForTheStepsOfMeters() {
    connectFleet(30);
    for (TestInverter inverter : inverters) {
      inverter.meterStepJoules = 3_600;
      inverter.uncountedJoules = fixture.simulation.getRandom().nextInt(3_600);
    }
    instructPower(40_000);
    fixture.runForMillis(15_000);
    for (int second = 15; second < 75; second++) {
      DispatchReply.RegionStatus region = fixture.listRegions().getFirst();
      assertEquals(
          0, (double) (region.excessWatts() + region.shortfallWatts()), 200, "second " + second);
      fixture.runForMillis(1_000);
    }
  }

  @Test
  void coversALossThatCoarseMetersShow() {
    connectFleet(4);
    for (TestInverter inverter : inverters) {
      inverter.meterStepJoules = 3_600;
      inverter.response = watts -> watts * 93 / 100;
    }
    instructPower(12_000);
    assertOutputHolds(12_000, 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {-8_000, -2_250, -300, 300, 3_000})
  void noSingleReadingMovesTheTrim(int errorJoules) {
    connectFleet(4);
    instructPower(9_000);
    fixture.runForMillis(20_000);
    inverters.getFirst().readingErrorJoules = errorJoules;
    assertOutputHolds(9_000, 0);
    assertEquals(9_000, fixture.sumPowerWatts("north"));
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, -6_000, 0})
  void compensatesAndFlagsAnInverterThatKeepsItsOutput(int watts) {
    connectFleet(4);
    instructPower(20_000);
    fixture.runForMillis(6_000);
    inverters.getLast().response = _ -> 5_000;
    instructPower(watts);
    fixture.runForMillis(4_000);
    DispatchReply.RegionStatus region = fixture.listRegions().getFirst();
    assertEquals(sumOutputWatts() - watts, region.excessWatts() - region.shortfallWatts());
    assertTrue(sumOutputWatts() > watts);

    fixture.runForMillis(56_000);
    assertEquals(1, fixture.listRegions().getFirst().notDeliveringCount());
    assertOutputHolds(watts, 0);
  }

  /** The replacement of the flagged battery takes two re-splits, which one second may show. */
  @ParameterizedTest
  @CsvSource({"6000, 0", "-6000, 0", "-6000, 3", "0, 3", "12000, 3"})
  void compensatesAStuckInverterBeforeItIsFlaggedAndWithoutASwing(int watts, int index) {
    connectFleet(4);
    instructPower(20_000);
    fixture.runForMillis(6_000);
    inverters.get(index).response = _ -> 5_000;
    instructPower(watts);
    fixture.runForMillis(10_000);
    int wrongSeconds = 0;
    for (int second = 10; second < 100; second++) {
      assertEquals(watts, sumOutputWatts(), 2_500.0, "second " + second);
      wrongSeconds += Math.abs(sumOutputWatts() - watts) > 60 ? 1 : 0;
      fixture.runForMillis(1_000);
    }
    assertTrue(wrongSeconds <= 1, "the output was wrong for " + wrongSeconds + " s");
  }

  @Test
  void reportsAndRemovesTheExcessOfInvertersThatDeliverTooMuch() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 5 / 4);
    instructPower(9_000);
    fixture.runForMillis(5_000);
    assertEquals(2_250, fixture.listRegions().getFirst().excessWatts());
    assertOutputHolds(9_000, 15);
  }

  @ParameterizedTest
  @CsvSource({"4, 100, 1", "4, 80, 1", "30, 95, 1", "30, 95, 3600", "4, 125, 1"})
  void staysStableWith45SecondsOfDeadTime(int batteryCount, int percent, int stepJoules) {
    connectFleet(batteryCount);
    for (TestInverter inverter : inverters) {
      inverter.delaySeconds = 45;
      inverter.uncountedJoules = fixture.simulation.getRandom().nextInt(stepJoules);
      inverter.meterStepJoules = stepJoules;
      inverter.response = watts -> watts * percent / 100;
    }
    for (int sign : new int[] {1, -1}) {
      int watts = sign * 2_000 * batteryCount;
      instructPower(watts);
      for (int second = 0; second < 240; second++) {
        fixture.runForMillis(1_000);
        assertTrue(
            second < 48
                || sign * sumOutputWatts() <= Math.abs(watts) * Math.max(102, percent) / 100,
            "second " + second + " has " + sumOutputWatts() + " W");
      }
      assertEquals(watts, sumOutputWatts(), Math.abs(watts) / 50.0);
    }
    assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount());
  }

  @Test
  void putsTheTrimInTheInstructionsOwnEntry() {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * 95 / 100);
    instructPower(9_500);
    fixture.runForMillis(30_000);
    long index = fixture.requireAccepted(fixture.createRequest("next", 5_700, "north")).index();
    fixture.runForMillis(20_000);

    assertEquals(6_000, (double) fixture.sumPowerWatts("north"), 6);
    for (TestInverter inverter : inverters) {
      assertTrue(inverter.state.getSetpointIndex() <= index);
    }
  }

  @ParameterizedTest
  @CsvSource({"50000, 1000", "150000, 1000", "0, 1000", "-50000, 1000", "50000, -700"})
  void holdsTheTotalOfHomes(int watts, int homeWatts) {
    connectFleet(100);
    inverters.forEach(inverter -> inverter.homeWatts = homeWatts);
    fixture.runForMillis(10_000);
    fixture.requireAccepted(fixture.createRequest("homes", watts, "north"));
    fixture.runForMillis(30_000);
    for (int second = 30; second < 200; second++) {
      assertEquals(watts, sumOutputWatts(), 2_500.0, "second " + second);
      fixture.runForMillis(1_000);
    }
  }

  @Test
  void takesTheMissingReadingsOfHomesAsUnknown() {
    connectFleet(20);
    inverters.forEach(inverter -> inverter.homeWatts = 1_000);
    fixture.runForMillis(10_000);
    fixture.requireAccepted(fixture.createRequest("homes", 26_000, "north"));
    fixture.runForMillis(70_000);
    long setpointWatts = fixture.sumPowerWatts("north");
    inverters.forEach(inverter -> inverter.sendsReadings = inverter.outputWatts != 1_000);
    fixture.runForMillis(25_000);
    assertEquals(setpointWatts, fixture.sumPowerWatts("north"));
  }

  @Test
  void leavesHomesOutUnderTheThirdVersion() {
    fixture = new DispatchFixture(1, 3);
    connectFleet(10);
    inverters.forEach(inverter -> inverter.homeWatts = 1_000);
    fixture.runForMillis(10_000);
    instructPower(5_000);
    fixture.runForMillis(10_000);
    assertEquals(5_000, fixture.sumPowerWatts("north"));
    assertEquals(0, fixture.listRegions().getFirst().excessWatts());
  }

  private int sumOutputWatts() {
    return inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
  }

  /** Returns the sum of the setpoints at the last level, which is 10,000 W. */
  private long alternateLevels(int outputPercent) {
    connectFleet(4);
    inverters.forEach(inverter -> inverter.response = watts -> watts * outputPercent / 100);
    for (int index = 0; index <= 60; index++) {
      instructPower(9_940 + index + index % 2 * 4_000);
      fixture.runForMillis(1_900);
    }
    return fixture.sumPowerWatts("north");
  }

  /**
   * Instructs a level within 10% of {@code meanWatts} every 1.2 s, and returns the largest trim as
   * a fraction of its level.
   */
  private double instructFrequentLevels(int meanWatts, int levelCount) {
    var random = new SplittableRandom(1);
    double maxTrim = 0;
    for (int index = 0; index < levelCount; index++) {
      long watts = Math.round(meanWatts * random.nextDouble(0.9, 1.1));
      instructForOneMinute(watts);
      fixture.runForMillis(1_200);
      maxTrim = Math.max(maxTrim, (double) fixture.sumPowerWatts("north") / watts - 1);
    }
    return maxTrim;
  }

  /**
   * Instructs levels within 10% of {@code meanWatts} for a minute, and returns the mean ratio of
   * the inverters' responses to the level, without their delay.
   */
  private double measureOutputRatio(int meanWatts, int intervalMillis) {
    var random = new SplittableRandom(1);
    int levelCount = 60_000 / intervalMillis;
    double ratioSum = 0;
    for (int index = 0; index < levelCount; index++) {
      long watts = Math.round(meanWatts * random.nextDouble(0.9, 1.1));
      instructForOneMinute(watts);
      fixture.runForMillis(intervalMillis);
      for (int offset = 0; offset < inverters.size(); offset++) {
        int setpointWatts = (int) fixture.sumPowerWatts("north-" + offset);
        ratioSum += (double) inverters.get(offset).response.applyAsInt(setpointWatts) / watts;
      }
    }
    return ratioSum / levelCount;
  }

  private void instructForOneMinute(long watts) {
    long nowMillis = fixture.simulation.getTimeMillis();
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "frequent-" + nowMillis, nowMillis, List.of("north"), 0, watts, 60));
  }

  private List<Integer> startSparseLevel() {
    connectFleet(8);
    instructPower(5_000);
    fixture.runForMillis(2_500);
    return IntStream.range(0, 8)
        .filter(index -> inverters.get(index).outputWatts > 0)
        .boxed()
        .toList();
  }

  /** All but the first of the batteries return after 3 s. */
  private void assertNoExcessUntilReturn(List<Integer> absentIndexes) {
    fixture.runForMillis(3_000);
    assertEquals(0, fixture.sumPowerWatts("north"), "the absent batteries hold the level");
    absentIndexes.stream()
        .skip(1)
        .forEach(index -> fixture.connectInverter("north-" + index, inverters.get(index)));
    fixture.runForMillis(5_500);
    assertEquals(5_000, fixture.sumPowerWatts("north"));
  }

  private void connectFleet(int batteryCount) {
    fixture.importRows(DispatchFixture.createRows("north", batteryCount), false);
    for (int index = 0; index < batteryCount; index++) {
      inverters.add(new TestInverter());
      fixture.connectInverter("north-" + index, inverters.getLast());
    }
    fixture.runForMillis(5_000);
  }

  private void instructPower(long watts) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            "power" + watts,
            fixture.simulation.getTimeMillis(),
            List.of("north"),
            0,
            watts,
            inverters.size() > 4 ? 6_000 : 1_200));
  }

  /** Requires the output to be within 1% for two minutes, from {@code delaySeconds} on. */
  private void assertOutputHolds(int expectedWatts, int delaySeconds) {
    fixture.runForMillis(delaySeconds * 1000L);
    for (int second = delaySeconds; second < delaySeconds + 120; second++) {
      assertEquals(
          expectedWatts,
          inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum(),
          Math.abs(expectedWatts) / 100.0,
          "second " + second);
      fixture.runForMillis(1000);
    }
  }
}
