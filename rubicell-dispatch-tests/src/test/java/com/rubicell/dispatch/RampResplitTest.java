package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RefusalReason;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RampResplitTest {
  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @Test
  void followsAFallingRampWhosePeakHasPassed() {
    Profile level = bookProfile(new int[] {0, 100_000}, 50_000, 0);
    fixture.runUntil(65);
    excludeHalfOfNorth();
    assertPowerFollows(level, 67, 105, 0, 25_000);
    assertEquals(0, fixture.fetchStatus("ramp").maxShortfallWatts());
  }

  @Test
  void reportsOnlyTheShortfallThatRemains() {
    Profile level = bookProfile(new int[] {0, 100_000}, 50_000, 0);
    fixture.runUntil(50);
    excludeHalfOfNorth();
    assertPowerFollows(level, 52, 105, 0, 25_000);
    assertEquals(5_000, (double) fixture.fetchStatus("ramp").maxShortfallWatts(), 200);
  }

  @Test
  void followsARisingRampUpToTheCapacity() {
    Profile level = bookProfile(new int[] {0, 100_000}, 0, 50_000);
    excludeHalfOfNorth();
    assertPowerFollows(level, 11, 105, 0, 25_000);
  }

  @Test
  void staysIdleWhileFullBatteriesShouldImport() {
    Profile level = bookProfile(new int[] {0, 100_000}, -40_000, 40_000);
    IntStream.range(0, 10).forEach(i -> cluster.connectBattery("north-" + i, 16_000));
    assertPowerFollows(level, 11, 105, 0, 50_000);
  }

  @Test
  void continuesALimitedProfileThatExceedsThePointsOfOneSetpoint() {
    Profile level =
        bookProfile(
            IntStream.range(0, 8).map(i -> i * 100_000).toArray(),
            -40_000,
            40_000,
            -40_000,
            40_000,
            -40_000,
            40_000,
            -40_000,
            40_000);
    excludeHalfOfNorth();
    assertPowerFollows(level, 11, 709, -20_000, 25_000);
    DeliveryCounts counts = fixture.fetchStatus("ramp").delivery();
    assertTrue(counts.applied() + counts.superseded() <= 50, counts::toString);
  }

  @Test
  void acceptsARampThroughZeroThatFitsTheEnergy() {
    // 40 kW for 1.5 hours in each direction.
    cluster.requireAccepted(createImmediateRamp("fits", 6 * 3_600_000, 40_000));
    fixture.requireRefused(
        RefusalReason.INSUFFICIENT_CAPACITY, createImmediateRamp("exceeds", 8 * 3_600_000, 40_000));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void followsARandomProfileWithFewResplits(long seed) {
    var random = new SplittableRandom(seed);
    int[] offsetsMillis =
        IntStream.concat(
                IntStream.of(0, 60_500),
                random.ints(random.nextInt(7), 0, 12).map(i -> 500 + 5_000 * i))
            .sorted()
            .toArray();
    Profile level =
        bookProfile(offsetsMillis, random.longs(offsetsMillis.length, -40_000, 50_000).toArray());
    int second = random.nextInt(5, 50);
    fixture.runUntil(second);
    excludeHalfOfNorth();
    assertPowerFollows(level, Math.max(11, second + 1), 72, -20_000, 25_000);
    DeliveryCounts counts = fixture.fetchStatus("ramp").delivery();
    assertTrue(counts.applied() + counts.superseded() <= 50, counts::toString);
  }

  @Test
  void keepsEveryBatteryInTheDirectionOfARampThroughZero() {
    IntStream.range(0, 10).forEach(i -> cluster.connectBattery("north-" + i, i < 5 ? 16_000 : 0));
    cluster.runForMillis(3_000);
    cluster.requireAccepted(createImmediateRamp("ramp", 100_000, 20_000));
    cluster.runForMillis(25_000);
    assertEquals(10_000, (double) cluster.sumPowerWatts("north"), 200);
    IntStream.range(5, 10).forEach(i -> assertEquals(0, cluster.sumPowerWatts("north-" + i)));
  }

  @Test
  void followsALimitedRampThroughFailovers() {
    Profile level = bookProfile(new int[] {0, 100_000}, -40_000, 40_000);
    excludeHalfOfNorth();
    for (int second = 14; second < 105; second += 5) {
      fixture.runUntil(second);
      cluster.runForMillis(500);
      cluster.restartReplica(cluster.awaitLeader());
      assertPowerFollows(level, second + 2, second + 4, -20_000, 25_000);
    }
  }

  private InstructionRequest createImmediateRamp(String id, int durationMillis, long firstWatts) {
    return new InstructionRequest(
        id,
        fixture.getNowMillis(),
        List.of("north"),
        0,
        Optional.empty(),
        new int[] {0, durationMillis},
        new long[] {firstWatts, -firstWatts});
  }

  private Profile bookProfile(int[] offsetsMillis, long... watts) {
    var points = new ProfilePoints(offsetsMillis, watts);
    return new Profile(
        cluster.requireAccepted(fixture.createRequest("ramp", 10, points, "north")).startMillis(),
        offsetsMillis,
        watts);
  }

  private void excludeHalfOfNorth() {
    cluster.runCommand(
        new DispatchRequest.ChangeBatteries(
            "administrator:test",
            DispatchRequest.BatteryAction.EXCLUDE,
            IntStream.range(0, 5).mapToObj(i -> "north-" + i).toList()));
  }

  private void assertPowerFollows(
      Profile level, int firstSecond, int lastSecond, long minWatts, long maxWatts) {
    for (int second = firstSecond; second <= lastSecond; second++) {
      fixture.runUntil(second);
      long expectedWatts =
          Math.clamp(level.computeWatts(fixture.getNowMillis()), minWatts, maxWatts);
      // A battery's time is known only to within a round trip.
      long toleranceWatts =
          20
              + Math.abs(
                  level.computeWatts(fixture.getNowMillis() + 20)
                      - level.computeWatts(fixture.getNowMillis()));
      assertEquals(
          (double) expectedWatts,
          (double) cluster.sumPowerWatts("north"),
          (double) toleranceWatts,
          "second " + second);
    }
  }
}
