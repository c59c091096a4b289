package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Submits random profiles to random fleets, and scales each refused one to its available power. */
class RandomAcceptanceTest {
  private static final List<String> REGION_IDS = List.of("east", "middle", "west");

  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;
  private List<FleetImportPart.Row> rows;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("acceptance.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void levelsSumToEveryAcceptedInstruction(int seed) {
    var random = new SplittableRandom(seed);
    int maxRating = new int[] {10_000, 10_000, 200, BatteryRating.MAX_VALUE}[seed % 4];
    enrolBatteries(random, maxRating);
    DispatchFixture.Replica leader = cluster.awaitLeader();
    int acceptedCount = 0;
    for (int round = 0; round < 40; round++) {
      acceptedCount += submitProfile(random, "round-" + round, maxRating) ? 1 : 0;
      connectBattery(random, rows.get(random.nextInt(rows.size())));
      if (random.nextInt(4) == 0) {
        cluster.disconnectBattery(rows.get(random.nextInt(rows.size())).batteryId());
      }
      cluster.runForMillis(random.nextInt(1_500));
    }
    assertSame(leader, cluster.awaitLeader());
    assertTrue(acceptedCount > 0, "acceptedCount is 0");
  }

  private void enrolBatteries(SplittableRandom random, int maxRating) {
    rows =
        IntStream.range(0, random.nextInt(6, 20))
            .mapToObj(
                i -> {
                  int capacityWattHours = 1 + random.nextInt(maxRating);
                  return new FleetImportPart.Row(
                      "random-" + i,
                      REGION_IDS.get(i < REGION_IDS.size() ? i : random.nextInt(REGION_IDS.size())),
                      new BatteryRating(
                          random.nextInt(8) == 0 ? 0 : random.nextInt(maxRating),
                          random.nextInt(8) == 0 ? 0 : random.nextInt(maxRating),
                          capacityWattHours,
                          ""),
                      Optional.of(random.nextBoolean() ? 0 : random.nextInt(capacityWattHours)));
                })
            .toList();
    assertInstanceOf(DispatchReply.Imported.class, cluster.importRows(rows, false));
    rows.forEach(row -> connectBattery(random, row));
    cluster.runForMillis(3_000);
  }

  private void connectBattery(SplittableRandom random, FleetImportPart.Row row) {
    cluster.connectBattery(
        row.batteryId(), (int) (row.rating().capacityWattHours() * random.nextDouble(1.2)));
  }

  /** Returns whether the profile was accepted at any scale. */
  private boolean submitProfile(SplittableRandom random, String id, int maxRating) {
    int[] offsetsMillis = new int[random.nextInt(2, InstructionRequest.MAX_POINT_COUNT + 1)];
    long[] watts = random.longs(offsetsMillis.length, -10L * maxRating, 10L * maxRating).toArray();
    for (int point = 1; point < offsetsMillis.length; point++) {
      offsetsMillis[point] =
          offsetsMillis[point - 1] + 1000 * random.nextInt(1, random.nextBoolean() ? 20 : 7_200);
      switch (random.nextInt(5)) {
        case 0 -> watts[point] = 0;
        case 1 -> watts[point] = watts[point - 1] + random.nextInt(-1, 2);
        default -> {}
      }
    }
    Optional<Long> startMillis =
        random.nextInt(4) == 0
            ? Optional.empty()
            : Optional.of(
                1000
                    * (fixture.getNowMillis() / 1000
                        + random.nextInt(5, random.nextInt(4) == 0 ? 20 : 150_000)));
    List<String> regionIds = REGION_IDS.subList(random.nextInt(4) == 0 ? random.nextInt(3) : 0, 3);
    for (int attempt = 0; attempt < 6; attempt++) {
      var request =
          new InstructionRequest(
              id + "-" + attempt,
              fixture.getNowMillis(),
              regionIds,
              0,
              startMillis,
              offsetsMillis,
              watts.clone());
      DispatchReply.Outcome outcome = cluster.submitRequest(request);
      if (outcome instanceof DispatchReply.Accepted accepted) {
        assertLevelsSum(request, accepted);
        return Arrays.stream(watts).anyMatch(value -> value != 0);
      }
      long availableWatts = assertInstanceOf(DispatchReply.Refused.class, outcome).availableWatts();
      if (availableWatts == 0) {
        return false;
      }
      int sign = Long.signum(availableWatts);
      long peakWatts = Arrays.stream(watts).map(value -> sign * value).max().orElseThrow();
      assertTrue(peakWatts > sign * availableWatts, outcome::toString);
      Arrays.setAll(
          watts,
          point ->
              sign * watts[point] > 0
                  ? Math.min(sign * watts[point], sign * availableWatts) * sign
                  : watts[point]);
    }
    return false;
  }

  private void assertLevelsSum(InstructionRequest request, DispatchReply.Accepted accepted) {
    long[] totalWatts = new long[request.totalWatts().length];
    for (String regionId : request.regionIds()) {
      for (DispatchReply.ScheduledSpan span :
          cluster
              .runQuery(
                  new DispatchRequest.GetSchedule(regionId), DispatchReply.RegionSchedule.class)
              .spans()) {
        if (span.instructionIndex() == accepted.index()) {
          long[] levelWatts = span.level().watts();
          assertEquals(totalWatts.length, levelWatts.length, regionId);
          Arrays.setAll(totalWatts, point -> totalWatts[point] + levelWatts[point]);
        }
      }
    }
    assertArrayEquals(request.totalWatts(), totalWatts, request::toString);
  }
}
