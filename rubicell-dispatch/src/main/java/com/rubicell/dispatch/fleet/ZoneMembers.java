package com.rubicell.dispatch.fleet;

import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the {@link ZoneTable} by region, in constant time for each change of a battery. It is not
 * replicated state. A zone has several regions only until its planned moves take effect.
 */
public final class ZoneMembers {
  private final RegionTable<Column> columnByRegion = new RegionTable<>();
  private final Int2ObjectOpenHashMap<Int2IntArrayMap> countByRegionByZone =
      new Int2ObjectOpenHashMap<>();

  /** The batteries of one zone in one region, in ascending order of battery index. */
  public record Group(int zoneNumber, int[] offsets, int[] batteryIndexes) {}

  private static final class Column {
    /** It ends after the last offset that has had a zone. */
    private final IntArrayList zoneNumberByOffset = new IntArrayList();

    private @Nullable List<Group> groups;
  }

  /** {@code zoneNumber} is 0 for a vacated offset, and for a battery without a zone. */
  void setZone(int regionIndex, int offset, int zoneNumber) {
    Column column = columnByRegion.computeIfAbsent(regionIndex, _ -> new Column());
    IntArrayList numbers = column.zoneNumberByOffset;
    if (zoneNumber != (offset < numbers.size() ? numbers.getInt(offset) : 0)) {
      while (numbers.size() <= offset) {
        numbers.add(0);
      }
      addCount(numbers.set(offset, zoneNumber), regionIndex, -1);
      addCount(zoneNumber, regionIndex, 1);
      column.groups = null;
    }
  }

  /** Returns the regions that have a battery of the zone, in ascending order. */
  int[] listRegionIndexes(int zoneNumber) {
    Int2IntArrayMap counts = countByRegionByZone.get(zoneNumber);
    int[] indexes = counts == null ? new int[0] : counts.keySet().toIntArray();
    Arrays.sort(indexes);
    return indexes;
  }

  /** The result is reused until a battery joins or leaves one of the region's zones. */
  List<Group> getGroups(int regionIndex, IntUnaryOperator batteryIndexByOffset) {
    Column column = columnByRegion.computeIfAbsent(regionIndex, _ -> new Column());
    if (column.groups == null) {
      column.groups = computeGroups(column.zoneNumberByOffset, batteryIndexByOffset);
    }
    return column.groups;
  }

  private void addCount(int zoneNumber, int regionIndex, int increment) {
    if (zoneNumber != 0) {
      Int2IntArrayMap counts =
          countByRegionByZone.computeIfAbsent(zoneNumber, _ -> new Int2IntArrayMap(1));
      if (counts.mergeInt(regionIndex, increment, Integer::sum) == 0) {
        counts.remove(regionIndex);
      }
    }
  }

  private static List<Group> computeGroups(
      IntArrayList zoneNumberByOffset, IntUnaryOperator batteryIndexByOffset) {
    // A member is its battery index, followed by its offset.
    var membersByZone = new Int2ObjectLinkedOpenHashMap<LongArrayList>();
    for (int offset = 0; offset < zoneNumberByOffset.size(); offset++) {
      int zoneNumber = zoneNumberByOffset.getInt(offset);
      if (zoneNumber != 0) {
        membersByZone
            .computeIfAbsent(zoneNumber, _ -> new LongArrayList())
            .add(((long) batteryIndexByOffset.applyAsInt(offset) << Integer.SIZE) | offset);
      }
    }
    List<Group> groups = new ArrayList<>(membersByZone.size());
    for (var entry : membersByZone.int2ObjectEntrySet()) {
      long[] members = entry.getValue().elements();
      int count = entry.getValue().size();
      Arrays.sort(members, 0, count);
      var group = new Group(entry.getIntKey(), new int[count], new int[count]);
      for (int i = 0; i < count; i++) {
        group.offsets()[i] = (int) members[i];
        group.batteryIndexes()[i] = (int) (members[i] >>> Integer.SIZE);
      }
      groups.add(group);
    }
    return groups;
  }
}
