package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Books random schedules on fleets whose ratios of power to energy differ by a factor of 64. */
class RandomBookingTest {
  private static final int BLOCK_COUNT = 6;
  private static final int FIRST_SECOND = 900;

  record Booking(int startSecond, int endSecond, long watts, long index) {
    Booking(int startSecond, int endSecond, long watts) {
      this(startSecond, endSecond, watts, 0);
    }

    ExactOffer.Block toBlock() {
      return new ExactOffer.Block((endSecond - startSecond) / 3600.0, watts);
    }
  }

  /** One region of random batteries, with adjacent blocks that are booked in random order. */
  static final class Scenario {
    final BookingFixture fixture = new BookingFixture(new DispatchFixture(3), 0);
    final Random random;
    final List<BatteryRating> ratings = new ArrayList<>();
    final List<TestInverter> inverters = new ArrayList<>();
    final TreeMap<Integer, Booking> bookingByStart = new TreeMap<>();

    /** For each booking, the offer over that of the exact solver. */
    final List<Double> offerRatios = new ArrayList<>();

    /** The bookings that were refused although they were within the offer. */
    int refusalCount;

    final Set<Long> atRiskIndexes = new TreeSet<>();
    final long originMillis;
    int leaderCrashSecond = -1;

    Scenario(int seed, int minBatteryCount, int maxBatteryCount, boolean reverses) {
      this(seed, minBatteryCount, maxBatteryCount, reverses, BLOCK_COUNT);
    }

    Scenario(int seed, int minBatteryCount, int maxBatteryCount, boolean reverses, int blockCount) {
      random = new Random(new SplittableRandom(seed).nextLong());
      enrolBatteries(random.nextInt(minBatteryCount, maxBatteryCount + 1));
      originMillis = fixture.getNowMillis() / 1000 * 1000;
      int sign = random.nextBoolean() ? 1 : -1;
      List<Booking> blocks = new ArrayList<>();
      for (int i = 0, second = FIRST_SECOND; i < blockCount; i++) {
        int endSecond = second + 300 * random.nextInt(1, 9);
        blocks.add(new Booking(second, endSecond, reverses && random.nextBoolean() ? -sign : sign));
        second = endSecond;
      }
      Collections.shuffle(blocks, random);
      blocks.forEach(this::bookPartOfOffer);
    }

    private void enrolBatteries(int batteryCount) {
      for (int i = 0; i < batteryCount; i++) {
        int watts = random.nextInt(2_000, 10_000);
        ratings.add(
            new BatteryRating(
                random.nextBoolean() ? watts : (int) (watts * random.nextDouble(0.5, 1.5)),
                watts,
                (int) (watts * Math.pow(2, random.nextDouble(-1.5, 4.5))),
                ""));
      }
      fixture.cluster.importRows(
          IntStream.range(0, batteryCount)
              .mapToObj(i -> new FleetImportPart.Row(getBatteryId(i), "west", ratings.get(i)))
              .toList(),
          false);
      for (int i = 0; i < batteryCount; i++) {
        var inverter = new TestInverter();
        inverter.delaySeconds = 0;
        // At the lower end of its charge level, a battery has nothing that the journal omits.
        inverter.chargeWattHours =
            (ratings.get(i).capacityWattHours() * random.nextInt(1, 15) + 15) / 16;
        inverters.add(inverter);
        fixture.cluster.connectInverter(getBatteryId(i), inverter);
      }
      fixture.cluster.runForMillis(35_000);
    }

    private void bookPartOfOffer(Booking block) {
      long startMillis = originMillis + 1000L * block.startSecond();
      int seconds = block.endSecond() - block.startSecond();
      DispatchReply.RegionStatus region =
          fixture
              .cluster
              .runQuery(
                  new DispatchRequest.GetFleet(seconds, Optional.of(startMillis)),
                  DispatchReply.FleetStatus.class)
              .regions()
              .getFirst();
      long offerWatts =
          block.watts() > 0 ? region.exportCapacityWatts() : region.importCapacityWatts();
      double exactWatts = computeExactWatts(block);
      if (exactWatts >= 1_000) {
        offerRatios.add(offerWatts / exactWatts);
      }
      long watts = offerWatts * Math.min(100, random.nextInt(30, 130)) / 100;
      int startSecond = (int) (startMillis / 1000);
      if (watts >= 1_000
          && fixture.cluster.submitRequest(
                  fixture.createBooking(
                      "block-" + startSecond,
                      startSecond,
                      startSecond + seconds,
                      block.watts() * watts))
              instanceof DispatchReply.Accepted accepted) {
        bookingByStart.put(
            block.startSecond(),
            new Booking(
                block.startSecond(), block.endSecond(), block.watts() * watts, accepted.index()));
      } else if (watts >= 1_000) {
        refusalCount++;
      }
    }

    private double computeExactWatts(Booking block) {
      var bookings = new TreeMap<>(bookingByStart);
      bookings.put(
          block.startSecond(),
          new Booking(block.startSecond(), block.endSecond(), block.watts() * 1_000_000));
      return ExactOffer.computeWatts(
          IntStream.range(0, ratings.size())
              .mapToObj(
                  i ->
                      new ExactOffer.Battery(
                          ratings.get(i),
                          16
                              * inverters.get(i).chargeWattHours
                              / ratings.get(i).capacityWattHours()))
              .toList(),
          bookings.values().stream().map(Booking::toBlock).toList(),
          bookings.headMap(block.startSecond()).size());
    }

    /** Takes a part of the present capacity until the first block. */
    void dispatchNow() {
      int sign = random.nextBoolean() ? 1 : -1;
      int seconds = FIRST_SECOND - 30;
      DispatchReply.RegionStatus region =
          fixture
              .cluster
              .runQuery(new DispatchRequest.GetFleet(seconds), DispatchReply.FleetStatus.class)
              .regions()
              .getFirst();
      long watts = sign > 0 ? region.exportCapacityWatts() : region.importCapacityWatts();
      fixture
          .dispatchNow("now", seconds, sign * watts * random.nextInt(5, 60) / 100)
          .change()
          .atRisk()
          .forEach(deficit -> atRiskIndexes.add(deficit.instructionIndex()));
    }

    /**
     * Runs the batteries through the schedule, and returns the least part that they moved of a
     * booking that is not at risk.
     */
    double deliverBookings() {
      double[] joules =
          inverters.stream().mapToDouble(inverter -> 3600.0 * inverter.chargeWattHours).toArray();
      double minPart = 1;
      int second = (int) ((fixture.getNowMillis() - originMillis) / 1000) + 1;
      for (Booking booking : bookingByStart.values()) {
        double movedJoules = 0;
        for (; second < booking.endSecond(); second++) {
          fixture.cluster.runForMillis(
              originMillis + 1000L * second + 500 - fixture.getNowMillis());
          if (second == leaderCrashSecond) {
            DispatchFixture.Replica leader = fixture.cluster.awaitLeader();
            leader.environment().crash();
            fixture.cluster.startReplica(leader.environment().getNodeId(), leader.disk());
          }
          long watts = advanceSecond(joules);
          movedJoules += second >= booking.startSecond() ? watts : 0;
        }
        double part = movedJoules / booking.watts() / (booking.endSecond() - booking.startSecond());
        minPart = atRiskIndexes.contains(booking.index()) ? minPart : Math.min(minPart, part);
      }
      return minPart;
    }

    /** Returns the power that the inverters deliver. Charging loses 10%. */
    private long advanceSecond(double[] joules) {
      long totalWatts = 0;
      for (int i = 0; i < joules.length; i++) {
        long watts = fixture.cluster.sumPowerWatts(getBatteryId(i));
        joules[i] -= watts > 0 ? watts : 0.9 * watts;
        assertTrue(joules[i] >= 0 && joules[i] <= 3600.0 * ratings.get(i).capacityWattHours());
        inverters.get(i).chargeWattHours = (int) (joules[i] / 3600);
        totalWatts += Math.abs(watts) < 100 ? 0 : watts;
      }
      return totalWatts;
    }

    private static String getBatteryId(int index) {
      return "west-" + (100 + index);
    }
  }

  @Test
  void offersWhatAnExactSolverFindsInOneDirection() {
    for (double ratio : listOfferRatios(/* reverses= */ false)) {
      assertTrue(ratio >= 0.999 && ratio <= 1.000_001, "ratio=" + ratio);
    }
  }

  @Test
  void offersMostOfWhatAnExactSolverFindsThroughReversals() {
    for (double ratio : listOfferRatios(/* reverses= */ true)) {
      assertTrue(ratio >= 0.9 && ratio <= 1.000_001, "ratio=" + ratio);
    }
  }

  /** Most of these bookings are divided in the background. */
  @Test
  void offersMostOfWhatAnExactSolverFindsBesideDozensOfBookings() {
    List<Double> ratios = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      var scenario = new Scenario(seed, 5, 6, /* reverses= */ true, 40);
      assertEquals(0, scenario.refusalCount);
      ratios.addAll(scenario.offerRatios);
    }
    var summary = ratios.stream().mapToDouble(Double::doubleValue).summaryStatistics();
    assertTrue(summary.getCount() > 140 && summary.getMax() <= 1.000_001, summary.toString());
    assertTrue(summary.getAverage() >= 0.98, summary.toString());
    assertTrue(summary.getMin() >= 0.9, summary.toString());
  }

  @ParameterizedTest
  @CsvSource({"16, false", "12, true"})
  void deliversEveryAcceptedBooking(int seed, boolean reverses) {
    var scenario = new Scenario(seed, 3, 16, reverses);
    assertTrue(scenario.bookingByStart.size() >= 2, "bookings=" + scenario.bookingByStart);
    double part = scenario.deliverBookings();
    assertTrue(part >= 0.99, "part=" + part);
  }

  @Test
  void deliversEveryAcceptedBookingAfterAChangeOfLeader() {
    var scenario = new Scenario(16, 3, 16, /* reverses= */ false);
    scenario.leaderCrashSecond = 3_000;
    double part = scenario.deliverBookings();
    assertTrue(part >= 0.99, "part=" + part);
  }

  /** Over 64 classes of batteries are projected by their histogram. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void offersMostOfWhatAnExactSolverFindsForManyModels(int seed) {
    var scenario = new Scenario(seed, 70, 100, /* reverses= */ false);
    assertTrue(scenario.offerRatios.size() >= 4, "ratios=" + scenario.offerRatios);
    for (double ratio : scenario.offerRatios) {
      assertTrue(ratio >= 0.9 && ratio <= 1.000_001, "ratio=" + ratio);
    }
  }

  @ParameterizedTest
  @CsvSource({"14, false", "39, false", "11, true"})
  void deliversEveryBookingThatAnInstructionForNowDoesNotPutAtRisk(int seed, boolean reverses) {
    var scenario = new Scenario(seed, 3, 16, reverses);
    scenario.dispatchNow();
    assertTrue(scenario.bookingByStart.size() - scenario.atRiskIndexes.size() >= 2);
    double part = scenario.deliverBookings();
    assertTrue(part >= 0.99, "part=" + part);
  }

  private static List<Double> listOfferRatios(boolean reverses) {
    List<Double> ratios =
        IntStream.range(0, 60)
            .mapToObj(seed -> new Scenario(seed, 3, 16, reverses))
            .flatMap(
                scenario -> {
                  assertEquals(0, scenario.refusalCount, "refusalCount");
                  return scenario.offerRatios.stream();
                })
            .toList();
    assertTrue(ratios.size() > 300, "ratioCount=" + ratios.size());
    return ratios;
  }
}
