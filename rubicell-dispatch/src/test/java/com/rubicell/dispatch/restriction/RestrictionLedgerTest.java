package com.rubicell.dispatch.restriction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneChange;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.protocol.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the ledger's indexes, which change in place, with a search of all restrictions. */
final class RestrictionLedgerTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int REGION_COUNT = 3;
  private static final int MAX_BATTERY_COUNT = 40;

  private final SplittableRandom random = new SplittableRandom(1);
  private Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);
  private RestrictionLedger ledger = new RestrictionLedger(fleet, RestrictionLedger.Snapshot.EMPTY);
  private long entryIndex;

  /** One battery's limits. */
  private record Row(int exportWatts, int reserveWattHours, boolean isReleased) {}

  @Test
  void givesEachBatteryTheTightestLimitsThroughEveryKindOfChange() {
    enrolBattery(List.of("a", "b", "c"));
    for (entryIndex = 1; entryIndex < 3_000; entryIndex++) {
      ledger.advanceTime(getTimeMillis());
      applyRandomChange();
      long startMillis = getTimeMillis() + random.nextInt(20) * HOUR_MILLIS;
      var span = new Span(startMillis, startMillis + random.nextInt(1, 4) * HOUR_MILLIS);
      for (int index = 0; index < fleet.getBatteryCount(); index++) {
        Battery battery = fleet.getBattery(index);
        assertEquals(
            battery.retired() ? new Row(BatteryLimits.UNLIMITED, 0, false) : searchRow(index, span),
            findRow(ledger.getLimits(battery.regionIndex(), span), battery.regionOffset()),
            "battery " + index + " after entry " + entryIndex);
      }
    }
  }

  @Test
  void derivesNoRegionThatAChangeDoesNotName() {
    enrolBattery(List.of("a", "b", "c"));
    int otherIndex = (fleet.getBattery(0).regionIndex() + 1) % REGION_COUNT;
    RegionRestrictions expected = ledger.getRegion(otherIndex);
    for (entryIndex = 1; entryIndex < 20; entryIndex++) {
      addRestriction();
      assertSame(expected, ledger.getRegion(otherIndex));
    }
  }

  private void applyRandomChange() {
    int[] indexes = {random.nextInt(fleet.getBatteryCount())};
    switch (random.nextInt(10)) {
      case 0 -> {
        if (fleet.getBatteryCount() < MAX_BATTERY_COUNT && random.nextInt(4) == 0) {
          enrolBattery(List.of());
        }
      }
      case 1 -> {
        fleet.applyZoneChange(
            new ZoneChange("", indexes, List.of(random.nextInt(4) == 0 ? "" : drawZoneId())));
        ledger.handleZoneChange(indexes);
      }
      case 2 -> {
        if (random.nextInt(30) == 0) {
          fleet.planRetirement(new BatteryRetirement("", entryIndex, indexes));
        } else {
          int[] regionIndexes = {random.nextInt(REGION_COUNT)};
          fleet.planMove(new BatteryMove("", entryIndex, List.of(), indexes, regionIndexes));
        }
        ledger.handleDepartures(fleet.applyDueChanges(entryIndex, entryIndex, _ -> new BitSet()));
      }
      case 3 -> ledger.applyEnd(createHeader(), new RestrictionEnd("", List.of(drawId())));
      case 4, 5 -> {
        int[] members = IntStream.range(0, fleet.getBatteryCount()).toArray();
        long[] shares = random.longs(members.length, 0, ZoneShares.WHOLE / 64).toArray();
        ledger
            .getShares()
            .applyShares(
                new ZoneShares(
                    drawZoneId(), random.nextInt(REGION_COUNT), members, shares, shares));
      }
      case 6 -> {
        if (random.nextInt(10) == 0) {
          fleet = new Fleet(fleet.captureSnapshot());
          ledger = new RestrictionLedger(fleet, ledger.captureSnapshot());
        }
      }
      default -> addRestriction();
    }
  }

  private void enrolBattery(List<String> newRegionIds) {
    int index = fleet.getBatteryCount();
    var battery =
        new Enrolment.Battery(
            "b" + index, random.nextInt(REGION_COUNT), 0, new BatteryRating(1, 1, 1, ""));
    var enrolment = new Enrolment("", 0, newRegionIds, index, List.of(battery));
    fleet.applyEnrolment(enrolment);
    ledger.handleEnrolment(enrolment);
  }

  /** It may name a battery that is not enrolled, as after a restore. */
  private void addRestriction() {
    boolean namesZone = random.nextBoolean();
    long startMillis = getTimeMillis() + random.nextInt(10) * HOUR_MILLIS;
    int watts = random.nextInt(4) * 10_000;
    var restriction =
        new Restriction(
            drawId(),
            namesZone ? drawZoneId() : "",
            random
                .ints(namesZone ? 0 : random.nextInt(1, 4), 0, fleet.getBatteryCount() + 2)
                .mapToObj(index -> "b" + index)
                .toList(),
            Optional.of(startMillis),
            startMillis + random.nextInt(1, 20) * HOUR_MILLIS,
            Optional.of(watts),
            Optional.of(watts),
            Optional.of(random.nextInt(3)));
    ledger.applyAddition(createHeader(), new RestrictionAddition("", List.of(restriction)));
  }

  private Row searchRow(int batteryIndex, Span span) {
    Battery battery = fleet.getBattery(batteryIndex);
    String zoneId = fleet.getZones().getZoneId(batteryIndex);
    var row = new Row(BatteryLimits.UNLIMITED, 0, false);
    for (StoredRestriction stored : ledger.streamRestrictions("").toList()) {
      Restriction restriction = stored.restriction();
      boolean namesZone = !zoneId.isEmpty() && restriction.zoneId().equals(zoneId);
      if ((namesZone || restriction.batteryIds().contains(battery.batteryId()))
          && Math.max(stored.startMillis(), span.startMillis())
              < Math.min(stored.endMillis(), span.endMillis())) {
        int watts = stored.getLimitWatts(Direction.EXPORT);
        row =
            new Row(
                Math.min(row.exportWatts, namesZone ? computeShare(batteryIndex, watts) : watts),
                Math.max(row.reserveWattHours, restriction.reserveWattHours().orElseThrow()),
                row.isReleased || restriction.isOptOut());
      }
    }
    return row;
  }

  private int computeShare(int batteryIndex, int limitWatts) {
    return ledger
        .getShares()
        .findShares(fleet.getZones().getZoneId(batteryIndex))
        .map(
            shares ->
                shares.regionIndex() == fleet.getBattery(batteryIndex).regionIndex()
                        && batteryIndex < shares.exportShares().length
                    ? ZoneShares.computeWatts(shares.exportShares()[batteryIndex], limitWatts)
                    : 0)
        .orElse(BatteryLimits.UNLIMITED);
  }

  private static Row findRow(BatteryLimits limits, int offset) {
    int row = Arrays.binarySearch(limits.offsets(), offset);
    return new Row(
        row < 0 ? BatteryLimits.UNLIMITED : limits.exportWatts()[row],
        row < 0 ? 0 : limits.reserveWattHours()[row],
        limits.releasedOffsets().get(offset));
  }

  private String drawId() {
    return "r" + random.nextInt(60);
  }

  private String drawZoneId() {
    return "z" + random.nextInt(4);
  }

  private long getTimeMillis() {
    return entryIndex * HOUR_MILLIS / 2;
  }

  private EntryHeader createHeader() {
    return new EntryHeader(
        0, 1, entryIndex, getTimeMillis(), 0, EntryHeader.NO_PERIOD, 0, Digest.ZERO, Digest.ZERO);
  }
}
