package com.rubicell.dispatch.fleet;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.FleetImportEnd;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.ReserveChange;
import com.rubicell.model.dispatch.ZoneChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The leader's progress in turning a fully staged import into fleet entries. Each step compares
 * rows with the committed fleet, so a new leader starts again from the first part and skips what is
 * done.
 */
public final class StagedImport {
  private final List<ImportLedger.StagedPart> parts;
  private int partIndex;

  public StagedImport(List<ImportLedger.StagedPart> parts) {
    this.parts = parts;
  }

  /**
   * Returns {@code part} with the hub that each enrolled battery has. Only another import changes a
   * hub, and that discards the staged parts.
   */
  public static FleetImportPart copyEnrolledHubs(Fleet fleet, FleetImportPart part) {
    return new FleetImportPart(
        part.caller(),
        part.importId(),
        part.partIndex(),
        part.partCount(),
        part.enrolledFromSecond(),
        part.allowChanges(),
        part.rows().stream().map(row -> copyEnrolledHub(fleet, row)).toList());
  }

  private static Row copyEnrolledHub(Fleet fleet, Row row) {
    int index = fleet.findBatteryIndex(row.batteryId());
    if (index < 0) {
      return row;
    }
    var rating =
        new BatteryRating(
            row.rating().maxChargeWatts(),
            row.rating().maxDischargeWatts(),
            row.rating().capacityWattHours(),
            fleet.getBattery(index).rating().hubId());
    return new Row(
        row.batteryId(),
        row.regionId(),
        rating,
        row.reserveWattHours(),
        row.zoneId(),
        row.householdId());
  }

  /** Returns the reason why a row cannot be imported, if there is one. */
  public static Optional<String> findRowError(Fleet fleet, Row row, boolean allowChanges) {
    int index = fleet.findBatteryIndex(row.batteryId());
    if (index < 0) {
      return Optional.empty();
    }
    Battery battery = fleet.getBattery(index);
    if (battery.plannedRegionIndex() == Battery.NO_REGION) {
      // Its readings from before the retirement may wait for the right hub.
      boolean mayMatch = changesHub(battery, row) ? allowChanges : !battery.retired();
      return mayMatch
              && matchesBattery(fleet, index, battery.regionIndex(), copyEnrolledHub(fleet, row))
          ? Optional.empty()
          : Optional.of(
              "the battery is retired, and an id is never reused; only its hub_id can change");
    }
    int reserveWattHours = row.reserveWattHours().orElse(fleet.getReserveWattHours(index));
    if (reserveWattHours > row.rating().capacityWattHours()) {
      return Optional.of(
          "capacity_wh "
              + row.rating().capacityWattHours()
              + " is below the battery's reserve_wh of "
              + reserveWattHours);
    }
    String regionId = fleet.getRegion(battery.plannedRegionIndex()).getRegionId();
    BatteryRating rating = battery.rating();
    if (allowChanges || matchesBattery(fleet, index, battery.plannedRegionIndex(), row)) {
      return Optional.empty();
    }
    return Optional.of(
        "the battery is already enrolled with region_id "
            + regionId
            + ", max_charge_w "
            + rating.maxChargeWatts()
            + ", max_discharge_w "
            + rating.maxDischargeWatts()
            + ", capacity_wh "
            + rating.capacityWattHours()
            + ", reserve_wh "
            + fleet.getReserveWattHours(index)
            + ", zone_id '"
            + fleet.getZones().getZoneId(index)
            + "', household_id '"
            + fleet.getHouseholds().getHouseholdId(index)
            + "' and hub_id '"
            + rating.hubId()
            + "', and this import allows no changes");
  }

  private static boolean matchesBattery(Fleet fleet, int index, int regionIndex, Row row) {
    return fleet.getRegion(regionIndex).getRegionId().equals(row.regionId())
        && fleet.getBattery(index).rating().equals(row.rating())
        && !changesReserve(fleet, index, row)
        && !changesZone(fleet, index, row)
        && !changesHousehold(fleet, index, row);
  }

  /**
   * Examines one part. Returns an entry that must be applied before the next call, or nothing if
   * that part needs none.
   */
  public Optional<DispatchEntry> createNextEntry(DispatchState state, long timeMillis) {
    if (partIndex == parts.size()) {
      return Optional.of(new FleetImportEnd(parts.getFirst().importId()));
    }
    FleetImportPart part = parts.get(partIndex).decode();
    Fleet fleet = state.getFleet();
    List<Row> newRows = new ArrayList<>();
    List<Row> changedRows = new ArrayList<>();
    List<Row> movedRows = new ArrayList<>();
    List<Row> reserveRows = new ArrayList<>();
    List<Row> zoneRows = new ArrayList<>();
    List<Row> householdRows = new ArrayList<>();
    for (Row row : part.rows()) {
      int index = fleet.findBatteryIndex(row.batteryId());
      if (index < 0) {
        newRows.add(row);
      } else if (fleet.getBattery(index).plannedRegionIndex() == Battery.NO_REGION) {
        // Any other change was staged before the battery's retirement, and has no effect.
        Battery battery = fleet.getBattery(index);
        if (changesHub(battery, row)
            && copyEnrolledHub(fleet, row).rating().equals(battery.rating())) {
          changedRows.add(row);
        }
      } else if (!fleet.getBattery(index).rating().equals(row.rating())) {
        changedRows.add(row);
      } else if (changesReserve(fleet, index, row)) {
        reserveRows.add(row);
      } else if (fleet.getBattery(index).plannedRegionIndex()
          != fleet.findRegionIndex(row.regionId())) {
        movedRows.add(row);
      } else if (changesZone(fleet, index, row)) {
        zoneRows.add(row);
      } else if (changesHousehold(fleet, index, row)) {
        householdRows.add(row);
      }
    }
    if (!newRows.isEmpty()) {
      if (Stream.of(changedRows, movedRows, reserveRows, zoneRows, householdRows)
              .allMatch(List::isEmpty)
          && newRows.stream().allMatch(StagedImport::needsOnlyEnrolment)) {
        partIndex++;
      }
      return Optional.of(createEnrolment(state, part, newRows, timeMillis));
    }
    if (!changedRows.isEmpty()) {
      return Optional.of(
          new RatingChange(
              part.caller(),
              findBatteryIndexes(fleet, changedRows),
              changedRows.stream().map(Row::rating).toList()));
    }
    if (!reserveRows.isEmpty()) {
      return Optional.of(
          new ReserveChange(
              part.caller(),
              findBatteryIndexes(fleet, reserveRows),
              reserveRows.stream()
                  .mapToInt(row -> row.reserveWattHours().orElseThrow())
                  .toArray()));
    }
    if (!movedRows.isEmpty()) {
      List<String> newRegionIds = new ArrayList<>();
      int[] regionIndexes = assignRegionIndexes(fleet, movedRows, newRegionIds);
      return Optional.of(
          new BatteryMove(
              part.caller(),
              state.getPeriod(timeMillis) + 1,
              newRegionIds,
              findBatteryIndexes(fleet, movedRows),
              regionIndexes));
    }
    if (!zoneRows.isEmpty()) {
      return Optional.of(
          new ZoneChange(
              part.caller(),
              findBatteryIndexes(fleet, zoneRows),
              zoneRows.stream().map(row -> row.zoneId().orElseThrow()).toList()));
    }
    if (!householdRows.isEmpty()) {
      return Optional.of(
          createHouseholdChange(fleet, part, householdRows, state.getPeriod(timeMillis)));
    }
    partIndex++;
    return Optional.empty();
  }

  private static boolean needsOnlyEnrolment(Row row) {
    return row.reserveWattHours().orElse(0) == 0
        && row.zoneId().orElse("").isEmpty()
        && row.householdId().orElse("").isEmpty();
  }

  /**
   * A battery without a household gets one from the present period. Any other change waits for the
   * next period, and for a later entry if {@code rows} has both kinds.
   */
  private static HouseholdChange createHouseholdChange(
      Fleet fleet, FleetImportPart part, List<Row> rows, long period) {
    List<Row> unownedRows =
        rows.stream()
            .filter(
                row ->
                    fleet
                        .getHouseholds()
                        .isUnownedFrom(fleet.findBatteryIndex(row.batteryId()), period))
            .toList();
    List<Row> changedRows = unownedRows.isEmpty() ? rows : unownedRows;
    return new HouseholdChange(
        part.caller(),
        unownedRows.isEmpty() ? period + 1 : period,
        findBatteryIndexes(fleet, changedRows),
        changedRows.stream().map(row -> row.householdId().orElseThrow()).toList());
  }

  private static boolean changesHub(Battery battery, Row row) {
    return !battery.rating().hubId().equals(row.rating().hubId());
  }

  private static boolean changesZone(Fleet fleet, int batteryIndex, Row row) {
    return row.zoneId()
        .filter(id -> !id.equals(fleet.getZones().getZoneId(batteryIndex)))
        .isPresent();
  }

  private static boolean changesHousehold(Fleet fleet, int batteryIndex, Row row) {
    return row.householdId()
        .filter(id -> !id.equals(fleet.getHouseholds().getHouseholdId(batteryIndex)))
        .isPresent();
  }

  /**
   * Gives runs of consecutive batteries to the least loaded shard, because a run makes a reading's
   * battery column nearly free.
   */
  private static Enrolment createEnrolment(
      DispatchState state, FleetImportPart part, List<Row> rows, long timeMillis) {
    List<String> newRegionIds = new ArrayList<>();
    int[] regionIndexes = assignRegionIndexes(state.getFleet(), rows, newRegionIds);
    int[] shardSizes = state.getRegistry().copyShardSizes();
    int runLength = Math.ceilDiv(rows.size(), shardSizes.length);
    List<Enrolment.Battery> batteries = new ArrayList<>();
    int shard = 0;
    for (int i = 0; i < rows.size(); i++) {
      if (i % runLength == 0) {
        shard =
            IntStream.range(0, shardSizes.length)
                .reduce((best, next) -> shardSizes[next] < shardSizes[best] ? next : best)
                .orElseThrow();
      }
      shardSizes[shard]++;
      batteries.add(
          new Enrolment.Battery(
              rows.get(i).batteryId(), regionIndexes[i], shard, rows.get(i).rating()));
    }
    return new Enrolment(
        part.caller(),
        part.enrolledFromSecond().orElse(timeMillis / 1000),
        newRegionIds,
        state.getFleet().getBatteryCount(),
        batteries);
  }

  private static boolean changesReserve(Fleet fleet, int batteryIndex, Row row) {
    return row.reserveWattHours()
        .filter(reserve -> reserve != fleet.getReserveWattHours(batteryIndex))
        .isPresent();
  }

  private static int[] findBatteryIndexes(Fleet fleet, List<Row> rows) {
    return rows.stream().mapToInt(row -> fleet.findBatteryIndex(row.batteryId())).toArray();
  }

  /**
   * Returns each row's region index, and adds regions that do not exist yet to {@code
   * newRegionIds}.
   */
  private static int[] assignRegionIndexes(Fleet fleet, List<Row> rows, List<String> newRegionIds) {
    Map<String, Integer> indexByRegionId = new TreeMap<>();
    return rows.stream()
        .mapToInt(
            row ->
                indexByRegionId.computeIfAbsent(
                    row.regionId(),
                    regionId -> {
                      int index = fleet.findRegionIndex(regionId);
                      if (index >= 0) {
                        return index;
                      }
                      newRegionIds.add(regionId);
                      return fleet.getRegionCount() + newRegionIds.size() - 1;
                    }))
        .toArray();
  }
}
