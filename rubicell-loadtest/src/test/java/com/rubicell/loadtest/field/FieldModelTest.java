package com.rubicell.loadtest.field;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.csv.FleetRow;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FieldModelTest {
  private static final FleetRow BATTERY =
      new FleetRow("b", "north", 5_000, 5_000, 1_000, 500, 0, Optional.empty());

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void delaysPacketsByJitterSpikesAndRetransmissions() {
    double[] delaysMillis =
        IntStream.range(0, 500_000)
            .mapToDouble(_ -> LinkModel.FIELD.drawDelayNanos(8, random) / 1e6)
            .sorted()
            .toArray();

    assertEquals(4, delaysMillis[0], 0.001);
    assertEquals(4 + Math.log(2), delaysMillis[250_000], 0.02);
    assertEquals(
        1,
        Arrays.stream(delaysMillis).filter(delay -> delay >= 24 && delay < 212).count() / 5e3,
        0.05);
    assertEquals(
        0.3, Arrays.stream(delaysMillis).filter(delay -> delay >= 212).count() / 5e3, 0.03);
    assertEquals(30_000_000, LinkModel.CONSTANT.drawDelayNanos(60, random));
  }

  @Test
  void followsItsCommandExactlyWhenIdeal() {
    Inverter inverter = createInverter("");

    assertEquals(1_234_567, inverter.advanceTime(333, 1_234_567));
    assertEquals(-7, inverter.advanceTime(1_000, -7));
  }

  @Test
  void rampsUpAndDownAfterItsDeadTime() {
    Inverter inverter = createInverter("dead_time_s=1.5;ramp_s=5");

    assertArrayEquals(
        new long[] {0, 125, 1_000, 1_875, 2_000, 1_875, 1_000, 125, 0},
        IntStream.range(0, 9)
            .mapToLong(second -> inverter.advanceTime(1_000, second < 4 ? 2_000_000 : 0) / 1_000)
            .toArray());
  }

  @ParameterizedTest
  @CsvSource({
    "output_percent=92, 1000, 920",
    "min_output_w=100, 99, 0",
    "min_output_w=100, -100, -100",
    "derated_percent=100;derating_percent=40, -5000, -2000",
    "failed_percent=100, 1000, 0"
  })
  void limitsItsOutput(String parameters, long commandWatts, long expectedWatts) {
    assertEquals(
        expectedWatts * 1_000, createInverter(parameters).advanceTime(1_000, commandWatts * 1_000));
  }

  @Test
  void keepsItsReserveAndLosesEnergyInACycle() {
    Inverter inverter =
        createInverter("efficiency_percent=90;reserve_share_percent=100;reserve_percent=50");

    assertEquals(0, inverter.advanceTime(1_000, 1_000_000));
    assertEquals(-1_000_000, inverter.advanceTime(1_000, -1_000_000));
    assertEquals(900_000, inverter.advanceTime(1_000, 5_000_000));
    assertEquals(500, inverter.getChargeWattHours());
  }

  @Test
  void deliversTheExpectedShareOfFullPowerAsAFleet() {
    double meanWatts =
        IntStream.range(0, 20_000)
            .mapToLong(
                _ -> {
                  var inverter = new Inverter(BatteryModel.FIELD, BATTERY, random);
                  inverter.advanceTime(31_000, 31_000 * 5_000L);
                  return inverter.advanceTime(1, 5_000);
                })
            .average()
            .orElseThrow();

    assertEquals(0.995 * (0.95 * 0.9645 + 0.05 * 0.6), meanWatts / 5_000, 0.003);
  }

  @Test
  void countsWholeStepsAndLosesNoEnergy() {
    Inverter inverter = createInverter("meter_step_j=3600");
    int[] readings = IntStream.range(0, 480).map(_ -> inverter.countEnergy(-750)).toArray();

    assertTrue(IntStream.of(readings).allMatch(joules -> joules == 0 || joules == -3_600));
    assertEquals(-750 * 480, IntStream.of(readings).sum());
  }

  @Test
  void keepsOneOutputWhileStuck() {
    Inverter inverter = createInverter("stuck_percent=100");
    long millijoules = inverter.advanceTime(1_000, 0);

    assertTrue(millijoules != 0);
    assertEquals((double) millijoules, (double) inverter.advanceTime(1_000, 5_000_000), 1);
    assertEquals((double) millijoules, (double) inverter.advanceTime(1_000, -4_000_000), 1);
  }

  @Test
  void givesHomesTheirMeanLoadAndATenthOfThemASurplus() {
    int[] watts =
        IntStream.range(0, 20_000).map(_ -> new Household(random).advanceTime(1)).toArray();

    assertEquals(700, IntStream.of(watts).map(Math::abs).average().orElseThrow(), 15);
    assertEquals(2_000, (double) IntStream.of(watts).filter(value -> value < 0).count(), 150);
    assertTrue(
        IntStream.of(watts).map(Math::abs).allMatch(value -> value >= 200 && value <= 3_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      value = {
        "ramp=1 => ramp_s",
        "ramp_s=3..1 => ramp_s must be a number or an ascending range",
        "failed_percent=101 => within 0..100",
        "failed_percent=1..2 => failed_percent must be one number",
        "efficiency_percent=0 => efficiency_percent must be at least 1"
      })
  void rejectsAnInvalidParameter(String parameters, String expectedMessage) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> createInverter(parameters)).getMessage();

    assertTrue(message.contains(expectedMessage), message);
  }

  private Inverter createInverter(String parameters) {
    return new Inverter(BatteryModel.IDEAL.withParameters(parameters), BATTERY, random);
  }
}
