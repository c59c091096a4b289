package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.ZoneChange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The network zone of each battery. A zone is created by its first battery, and never removed. */
public final class ZoneTable {
  /** Number 0 stands for no zone. */
  private final List<String> zoneIds = new ArrayList<>(List.of(""));

  private final List<IntArrayList> batteryIndexesByNumber =
      new ArrayList<>(List.of(new IntArrayList()));
  private final Map<String, Integer> numberByZoneId = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** It ends after the last battery that has had a zone, or later. */
  private int[] numberByBatteryIndex;

  record Snapshot(List<String> zoneIds, int[] numberByBatteryIndex) {
    static final Snapshot EMPTY = new Snapshot(List.of(), new int[0]);
  }

  ZoneTable(Snapshot snapshot) {
    snapshot.zoneIds().forEach(this::addZone);
    numberByBatteryIndex = snapshot.numberByBatteryIndex().clone();
    for (int index = 0; index < numberByBatteryIndex.length; index++) {
      if (numberByBatteryIndex[index] != 0) {
        batteryIndexesByNumber.get(numberByBatteryIndex[index]).add(index);
      }
    }
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        List.copyOf(zoneIds.subList(1, zoneIds.size())), numberByBatteryIndex.clone());
  }

  long computeSnapshotBytes() {
    return (long) Integer.BYTES * numberByBatteryIndex.length;
  }

  /** Returns the battery's zone, or an empty string. */
  public String getZoneId(int batteryIndex) {
    return zoneIds.get(getNumber(batteryIndex));
  }

  public String getZoneIdByNumber(int number) {
    return zoneIds.get(number);
  }

  /** Returns the id of the zone that equals {@code zoneId}, ignoring letter case. */
  public Optional<String> findSpelling(String zoneId) {
    return Optional.ofNullable(numberByZoneId.get(zoneId)).map(zoneIds::get);
  }

  /** Returns the zone's batteries, including retired ones, in no specified order. */
  public IntStream streamBatteryIndexes(String zoneId) {
    return batteryIndexesByNumber.get(findNumber(zoneId)).intStream();
  }

  void applyChange(ZoneChange change) {
    var formerNumbers = new IntRBTreeSet();
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      int index = change.batteryIndexes()[i];
      String zoneId = change.zoneIds().get(i);
      int number = zoneId.isEmpty() ? 0 : addZone(zoneId);
      if (number != getNumber(index)) {
        formerNumbers.add(getNumber(index));
        numberByBatteryIndex = IntArrays.grow(numberByBatteryIndex, index + 1);
        numberByBatteryIndex[index] = number;
        if (number != 0) {
          batteryIndexesByNumber.get(number).add(index);
        }
      }
    }
    formerNumbers.forEach(
        number -> batteryIndexesByNumber.get(number).removeIf(index -> getNumber(index) != number));
  }

  /** Returns the zone's number, or 0 if it does not exist. */
  public int findNumber(String zoneId) {
    return numberByZoneId.getOrDefault(zoneId, 0);
  }

  /** Returns the number of the battery's zone, or 0. */
  public int getNumber(int batteryIndex) {
    return batteryIndex < numberByBatteryIndex.length ? numberByBatteryIndex[batteryIndex] : 0;
  }

  /** Returns the number of the zone, which may exist already. */
  private int addZone(String zoneId) {
    return numberByZoneId.computeIfAbsent(
        zoneId,
        _ -> {
          zoneIds.add(zoneId);
          batteryIndexesByNumber.add(new IntArrayList());
          return zoneIds.size() - 1;
        });
  }
}
