package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares offers and bookings with {@link ReferenceBattery}, on seeded random fleets with unequal
 * homes, reserves, zones, opt-outs, moves and exclusions. {@code -Drubicell.referenceSeeds=N} runs
 * more seeds.
 */
class ReferenceFleetTest {
  private static final String CALLER = "administrator:test";
  private static final String REGION_ID = "west";
  private static final int SEED_COUNT = Integer.getInteger("rubicell.referenceSeeds", 12);
  private static final int END_SECOND = 100_000;

  private record Booking(long index, int startSecond, int endSecond, long watts) {}

  /** What changes in the region while it has bookings. */
  private enum Change {
    OFFLINE,
    EXCLUSION,
    OPT_OUT,
    ZONE_LIMIT,
    STORM_RESERVE,
    DEPARTURE,
    ARRIVAL,
    HOME_USE
  }

  /** Batteries of about an hour, so that homes empty them within minutes. */
  private static final class Scenario {
    final DispatchFixture cluster = new DispatchFixture(3);
    final Random random;
    final List<ReferenceBattery> batteries = new ArrayList<>();
    final List<String> changes = new ArrayList<>();
    final BookingFixture fixture;

    /** The region's output in each second so far. */
    final List<Long> outputWatts = new ArrayList<>();

    /** The batteries that count towards the region's output. */
    private List<ReferenceBattery> members;

    Scenario(int seed, int batteryCount) {
      random = new Random(new SplittableRandom(seed).nextLong());
      for (int i = 0; i < batteryCount + 2; i++) {
        int watts = random.nextInt(3_000, 7_000);
        int wattHours = (int) (watts * random.nextDouble(0.4, 1.6));
        int homeWatts = random.nextInt(4) == 0 ? 0 : random.nextInt(100, 2_900);
        batteries.add(
            new ReferenceBattery(
                "battery-" + (1000 + i),
                i < batteryCount ? REGION_ID : "east",
                new BatteryRating(watts, watts, wattHours, ""),
                random.nextBoolean() ? wattHours / 5 : 0,
                /* isInZone= */ i < batteryCount / 3,
                random.nextInt(6) == 0 ? -homeWatts : homeWatts,
                random.nextDouble(0.25, 0.8)));
      }
      importRows(batteries);
      members = listMembers();
      batteries.forEach(battery -> cluster.connectInverter(battery.batteryId, battery.inverter));
      cluster.runForMillis(60_000);
      long periodMillis = 1000L * DispatchFixture.PERIOD_SECONDS;
      long nowMillis = cluster.simulation.getTimeMillis();
      fixture = new BookingFixture(cluster, Math.ceilDiv(nowMillis, periodMillis) * periodMillis);
      fixture.runUntil(0);
    }

    void runUntil(int endSecond) {
      for (int second = outputWatts.size(); second < endSecond; second++) {
        if (second % DispatchFixture.PERIOD_SECONDS == 0) {
          members = listMembers();
        }
        cluster.runForMillis(
            Math.max(0, fixture.originMillis + 1000L * second + 500 - fixture.getNowMillis()));
        long watts = 0;
        for (ReferenceBattery battery : batteries) {
          int batteryWatts = battery.advanceSecond(cluster.getUptimeMillis());
          watts += members.contains(battery) ? batteryWatts : 0;
        }
        outputWatts.add(watts);
      }
    }

    long fetchOfferWatts(int sign, int startSecond, int endSecond) {
      DispatchReply.RegionStatus region =
          cluster
              .runQuery(
                  new DispatchRequest.GetFleet(
                      endSecond - startSecond,
                      Optional.of(fixture.originMillis + 1000L * startSecond)),
                  DispatchReply.FleetStatus.class)
              .regions()
              .stream()
              .filter(status -> status.regionId().equals(REGION_ID))
              .findAny()
              .orElseThrow();
      return sign > 0 ? region.exportCapacityWatts() : region.importCapacityWatts();
    }

    /** Books up to three spans, half of them at their whole offers. */
    List<Booking> bookSpans() {
      List<Booking> bookings = new ArrayList<>();
      for (int i = 0, second = 90; i < 3; i++) {
        int startSecond = second + 60 * random.nextInt(7);
        second = startSecond + 60 * random.nextInt(5, 9);
        int sign = random.nextInt(3) == 0 ? -1 : 1;
        long watts =
            fetchOfferWatts(sign, startSecond, second)
                * Math.min(100, random.nextInt(40, 160))
                / 100;
        if (watts >= 5_000) {
          var request =
              fixture.createBooking("span-" + i, startSecond, second, sign * watts, REGION_ID);
          bookings.add(
              new Booking(
                  cluster.requireAccepted(request).index(), startSecond, second, sign * watts));
        }
      }
      return bookings;
    }

    void applyChange(Change change) {
      int second = outputWatts.size();
      int startSecond = second + random.nextInt(2) * random.nextInt(900);
      int endSecond = startSecond + random.nextInt(60, 1_200);
      ReferenceBattery battery = members.get(random.nextInt(members.size()));
      changes.add(
          change + " " + battery.batteryId + " at " + List.of(second, startSecond, endSecond));
      switch (change) {
        case OFFLINE -> {
          battery.disconnect();
          cluster.disconnectBattery(battery.batteryId);
        }
        case EXCLUSION -> exclude(battery);
        case OPT_OUT -> addOptOut(battery, startSecond, endSecond);
        case ZONE_LIMIT -> addZoneLimit(random.nextInt(200, 10_000), startSecond, endSecond);
        case STORM_RESERVE ->
            addRestriction(
                battery.batteryId,
                startSecond,
                endSecond,
                Optional.empty(),
                Optional.of(battery.rating.capacityWattHours() / 2));
        case DEPARTURE -> move(members.getLast(), "east");
        case ARRIVAL -> move(batteries.getLast(), REGION_ID);
        case HOME_USE -> battery.changeHomeUse(random.nextInt(100, 2_900));
      }
    }

    void exclude(ReferenceBattery battery) {
      cluster.runCommand(
          new DispatchRequest.ChangeBatteries(
              CALLER, DispatchRequest.BatteryAction.EXCLUDE, List.of(battery.batteryId)));
    }

    void move(ReferenceBattery battery, String regionId) {
      battery.regionId = regionId;
      importRows(List.of(battery));
    }

    void addOptOut(ReferenceBattery battery, int startSecond, int endSecond) {
      addRestriction(battery.batteryId, startSecond, endSecond, Optional.of(0), Optional.empty());
    }

    void addZoneLimit(int watts, int startSecond, int endSecond) {
      addRestriction("", startSecond, endSecond, Optional.of(watts), Optional.empty());
    }

    /** Without {@code batteryId}, it restricts the zone. */
    private void addRestriction(
        String batteryId,
        int startSecond,
        int endSecond,
        Optional<Integer> limitWatts,
        Optional<Integer> reserveWattHours) {
      var restriction =
          new Restriction(
              "restriction-" + random.nextInt(Integer.MAX_VALUE),
              batteryId.isEmpty() ? "zone" : "",
              batteryId.isEmpty() ? List.of() : List.of(batteryId),
              Optional.of(fixture.originMillis + 1000L * startSecond),
              fixture.originMillis + 1000L * endSecond,
              limitWatts,
              limitWatts,
              reserveWattHours);
      assertInstanceOf(
          RestrictionsAdded.class,
          cluster.appendEntry(new RestrictionAddition(CALLER, List.of(restriction))));
    }

    private List<ReferenceBattery> listMembers() {
      return batteries.stream().filter(battery -> battery.regionId.equals(REGION_ID)).toList();
    }

    private void importRows(List<ReferenceBattery> imported) {
      List<FleetImportPart.Row> rows =
          imported.stream()
              .map(
                  battery ->
                      new FleetImportPart.Row(
                          battery.batteryId,
                          battery.regionId,
                          battery.rating,
                          Optional.of(battery.reserveWattHours),
                          Optional.of(battery.isInZone ? "zone" : ""),
                          Optional.empty()))
              .toList();
      assertInstanceOf(DispatchReply.Imported.class, cluster.importRows(rows, true));
    }

    boolean isReportedAtRisk(Booking booking) {
      return cluster.listEvents().stream()
          .flatMap(event -> event.getChange().atRisk().stream())
          .anyMatch(deficit -> deficit.instructionIndex() == booking.index());
    }

    double computeDeliveredPart(Booking booking) {
      return outputWatts.subList(booking.startSecond(), booking.endSecond()).stream()
              .mapToLong(Long::longValue)
              .average()
              .orElseThrow()
          / booking.watts();
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  /** Every third fleet has over 64 kinds of battery, so that similar ones are grouped. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void offersWhatTheBatteriesHaveLeftAfterTheirHomes(int seed) {
    boolean isGrouped = seed % 3 == 0;
    var scenario = new Scenario(seed, isGrouped ? 150 : 15);
    ReferenceBattery excluded = scenario.batteries.get(6);
    ReferenceBattery optedOut = scenario.batteries.get(7);
    scenario.exclude(excluded);
    scenario.addOptOut(optedOut, 0, END_SECOND);
    scenario.move(scenario.listMembers().getLast(), "east");
    scenario.move(scenario.batteries.getLast(), REGION_ID);
    scenario.fixture.runUntil(5);

    for (int i = 0; i < 20; i++) {
      int sign = i % 2 == 0 ? 1 : -1;
      int idleSeconds = scenario.random.nextInt(60, 1_800);
      int seconds = scenario.random.nextInt(60, 1_800);
      double bestWatts =
          Math.min(0, sign * (excluded.inverter.homeWatts + optedOut.inverter.homeWatts))
              + scenario.listMembers().stream()
                  .filter(battery -> battery != excluded && battery != optedOut)
                  .mapToDouble(battery -> battery.computeBookableWatts(sign, idleSeconds, seconds))
                  .sum();
      double ratio =
          scenario.fetchOfferWatts(sign, 5 + idleSeconds, 5 + idleSeconds + seconds) / bestWatts;
      assertEquals(1, ratio, isGrouped ? 0.03 : 0.001, "the offer over " + bestWatts + " W");
    }
  }

  @Test
  void deliversEveryBookingThatIsNotReportedAtRisk() {
    List<String> failures = new ArrayList<>();
    int checkedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var scenario = new Scenario(seed, 12);
      Change[] kinds = Change.values();
      for (int i = 0; i < 3; i++) {
        scenario.applyChange(kinds[scenario.random.nextInt(kinds.length)]);
        scenario.runUntil(15 * (i + 1));
      }
      List<Booking> bookings = scenario.bookSpans();
      scenario.runUntil(scenario.random.nextInt(50, 600));
      scenario.applyChange(kinds[seed % kinds.length]);
      for (Booking booking : bookings) {
        scenario.runUntil(booking.endSecond());
        double part = scenario.computeDeliveredPart(booking);
        if (!scenario.isReportedAtRisk(booking)) {
          checkedCount++;
          if (Math.abs(part - 1) > 0.01) {
            failures.add("seed " + seed + ": " + part + " of " + booking + ", " + scenario.changes);
          }
        }
      }
    }
    assertEquals(List.of(), failures);
    assertTrue(checkedCount >= SEED_COUNT, "checkedCount=" + checkedCount);
  }
}
