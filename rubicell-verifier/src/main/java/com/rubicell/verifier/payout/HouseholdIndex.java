package com.rubicell.verifier.payout;

import com.rubicell.settlement.Registry;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.PeriodFleet;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Numbers households in the order of their ids, and batteries in the order of {@code
 * batteries.csv}. Immutable.
 */
final class HouseholdIndex {
  /** The number of the empty id, which stands for the batteries without a household. */
  static final int UNASSIGNED = 0;

  private final List<String> householdIds;
  private final List<Change> changes;
  private final byte[] batteryIdBytes;
  private final int[] batteryIdOffsets;

  private record Change(long effectivePeriod, int[] batteries, int[] households) {}

  HouseholdIndex(Registry registry, long period) {
    PeriodFleet fleet =
        registry.createFleet(new PeriodInterval(period, registry.getGenesis().periodSeconds()));
    int[] numberByBatteryIndex = new int[fleet.getBatteryCount()];
    batteryIdOffsets = new int[fleet.getBatteryCount() + 1];
    var ids = new StringBuilder();
    for (int number = 0; number < fleet.getBatteryCount(); number++) {
      int batteryIndex = fleet.indexesSortedById()[number];
      numberByBatteryIndex[batteryIndex] = number;
      batteryIdOffsets[number + 1] = ids.append(fleet.batteryIds().get(batteryIndex)).length();
    }
    batteryIdBytes = ids.toString().getBytes(StandardCharsets.US_ASCII);
    householdIds =
        Stream.concat(
                Stream.of(""),
                registry.getHouseholdChanges().stream()
                    .flatMap(change -> change.householdIds().stream()))
            .sorted()
            .distinct()
            .toList();
    changes =
        registry.getHouseholdChanges().stream()
            .map(
                change ->
                    new Change(
                        change.effectivePeriod(),
                        Arrays.stream(change.batteryIndexes())
                            .map(index -> numberByBatteryIndex[index])
                            .toArray(),
                        change.householdIds().stream().mapToInt(this::findHousehold).toArray()))
            .toList();
  }

  List<String> getHouseholdIds() {
    return householdIds;
  }

  int getBatteryCount() {
    return batteryIdOffsets.length - 1;
  }

  /** Returns a negative number for an unknown id. */
  int findHousehold(String householdId) {
    return Collections.binarySearch(householdIds, householdId);
  }

  /** Sets each battery's element of {@code households} to its household in {@code period}. */
  void fillHouseholds(long period, int[] households) {
    Arrays.fill(households, UNASSIGNED);
    for (Change change : changes) {
      for (int i = 0; change.effectivePeriod() <= period && i < change.batteries().length; i++) {
        households[change.batteries()[i]] = change.households()[i];
      }
    }
  }

  /** Returns the battery from {@code firstBattery} on whose id is in {@code bytes}. */
  int findBattery(byte[] bytes, int start, int end, int firstBattery) {
    for (int battery = firstBattery; battery < getBatteryCount(); battery++) {
      if (Arrays.equals(
          bytes,
          start,
          end,
          batteryIdBytes,
          batteryIdOffsets[battery],
          batteryIdOffsets[battery + 1])) {
        return battery;
      }
    }
    throw new IllegalArgumentException(
        "battery_id "
            + new String(bytes, start, end - start, StandardCharsets.US_ASCII)
            + " is not in the registry of the latest bundle");
  }

  String getBatteryId(int battery) {
    int offset = batteryIdOffsets[battery];
    return new String(
        batteryIdBytes, offset, batteryIdOffsets[battery + 1] - offset, StandardCharsets.US_ASCII);
  }
}
