package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The output of a region whose inverters of 5 kW respond late, gradually or not at all. */
class InverterLagTest {
  private DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @Test
  void holdsALevelThroughRotationsBetweenEqualDeadTimes() {
    connectFleet(20, inverter -> inverter.delaySeconds = 15);

    assertEquals(10_000, measureLeastOutputInRotations(10_000), 100);
  }

  @Test
  void holdsALevelThroughRotationsBetweenUnequalDeadTimes() {
    connectFleet(20, inverter -> inverter.delaySeconds = 8 + inverters.size() % 8);

    double leastWatts = measureLeastOutputInRotations(10_000);

    KnownIssue.expectFailure(
        "a rotation to a battery with a longer dead time leaves the region short",
        () -> assertEquals(10_000, leastWatts, 100, "least mean output of 10 s"));
  }

  /** An inverter that has responded before is compensated within 10 s. */
  @Test
  void compensatesAStuckInverterThatHasNeverResponded() {
    connectFleet(
        5,
        inverter -> {
          inverter.homeWatts = 500;
          if (inverters.isEmpty()) {
            inverter.response = _ -> 5_000;
          }
        });
    fixture.runForMillis(10_000);
    instructPower("level", -6_000);
    fixture.runForMillis(15_000);
    double earlyWatts = measureOutputWatts(30);
    fixture.runForMillis(15_000);

    assertEquals(-6_000, measureOutputWatts(30), 60);
    KnownIssue.expectFailure(
        "a stuck inverter that has never responded leaves the level off for 50 s",
        () -> assertEquals(-6_000, earlyWatts, 60, "mean output from 15 s to 45 s"));
  }

  @Test
  void holdsTheMeanOfLevelsThatChangeFasterThanInvertersRamp() {
    double[] ratios = IntStream.of(3, 8, 9).mapToDouble(this::measureOutputRatio).toArray();

    KnownIssue.expectFailure(
        "the mean output is off when levels change faster than inverters ramp",
        () ->
            assertTrue(
                Arrays.stream(ratios).allMatch(ratio -> Math.abs(ratio - 1) <= 0.01),
                "mean output divided by mean level: " + Arrays.toString(ratios)));
  }

  /** The step takes 90 s, which is twice the longest response time. */
  @Test
  void holdsALevelAfterAVerySlowRampBehindMetersWithSteps() {
    connectFleet(
        20,
        inverter -> {
          inverter.rampWattsPerSecond = 40;
          inverter.meterStepJoules = 3_600;
        });
    instructPower("high", 90_000);
    fixture.runForMillis(200_000);
    instructPower("low", 20_000);
    fixture.runForMillis(120_000);
    double earlyWatts = measureOutputWatts(30);
    fixture.runForMillis(150_000);

    assertEquals(20_000, measureOutputWatts(30), 400);
    KnownIssue.expectFailure(
        "a ramp of over 45 s behind meters with steps is taken for a loss or a home",
        () -> assertEquals(20_000, earlyWatts, 400, "mean output from 120 s to 150 s"));
  }

  /**
   * Holds a level for 36 minutes, and returns the least mean output of 10 s. The first rotation is
   * due after about 30 minutes.
   */
  private double measureLeastOutputInRotations(int watts) {
    fixture.runForMillis(30_000);
    instructPower("level", watts);
    fixture.runForMillis(30_000);
    assertEquals(watts, measureOutputWatts(10), watts / 100.0);
    List<TestInverter> idleInverters =
        inverters.stream().filter(inverter -> inverter.outputWatts == 0).toList();
    double leastWatts = Double.MAX_VALUE;
    for (int window = 0; window < 212; window++) {
      leastWatts = Math.min(leastWatts, measureOutputWatts(10));
    }
    assertTrue(
        idleInverters.stream().anyMatch(inverter -> inverter.outputWatts > 0),
        "no rotation moved power to an idle battery");
    return leastWatts;
  }

  /** Returns the mean output of 8 minutes of random levels 1.2 s apart, over their mean level. */
  private double measureOutputRatio(int seed) {
    fixture = new DispatchFixture(seed);
    inverters.clear();
    var random = new SplittableRandom(seed);
    connectFleet(
        30,
        inverter -> {
          inverter.delaySeconds = random.nextInt(4);
          inverter.rampWattsPerSecond = 500;
        });
    long levelSum = 0;
    long outputSum = 0;
    for (int index = 0; index < 500; index++) {
      int watts = 40_000 + 500 * random.nextInt(100) + index;
      instructPower("level-" + index, watts);
      for (int sample = 0; sample < 6; sample++) {
        fixture.runForMillis(200);
        if (index >= 100) {
          levelSum += watts;
          outputSum += sumOutputWatts();
        }
      }
    }
    double ratio = (double) outputSum / levelSum;
    assertEquals(1, ratio, 0.05, "seed " + seed);
    return ratio;
  }

  private void connectFleet(int batteryCount, Consumer<TestInverter> configurer) {
    fixture.importRows(DispatchFixture.createRows("north", batteryCount), false);
    for (int index = 0; index < batteryCount; index++) {
      var inverter = new TestInverter();
      configurer.accept(inverter);
      inverters.add(inverter);
      fixture.connectInverter("north-" + index, inverter);
    }
    fixture.runForMillis(5_000);
  }

  private void instructPower(String instructionId, long watts) {
    fixture.requireAccepted(
        InstructionRequest.createConstant(
            instructionId, fixture.simulation.getTimeMillis(), List.of("north"), 0, watts, 3_600));
  }

  /** Runs for {@code seconds}, and returns the mean output in them. */
  private double measureOutputWatts(int seconds) {
    long sumWatts = 0;
    for (int second = 0; second < seconds; second++) {
      fixture.runForMillis(1_000);
      sumWatts += sumOutputWatts();
    }
    return (double) sumWatts / seconds;
  }

  private int sumOutputWatts() {
    return inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
  }
}
