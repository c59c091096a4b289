package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.dispatch.OwnUseEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Journals the own use that gateways report, at a bounded rate. Batteries take turns, and a newer
 * value replaces one that is still waiting. It belongs to the worker thread.
 */
final class OwnUseCollector {

  /** One entry in this time is 20,000 values a second; see journal/own-use.md. */
  static final int ENTRY_INTERVAL_MILLIS = 250;

  private static final class PendingValues {
    private final BitSet offsets = new BitSet();
    private int[] wattsByOffset = {};
  }

  private final List<PendingValues> pendingByRegion = new ArrayList<>();
  private long nextEntryMillis;
  private int nextRegionIndex;
  private int nextOffset;

  void addValue(int regionIndex, int offset, int watts) {
    while (pendingByRegion.size() <= regionIndex) {
      pendingByRegion.add(new PendingValues());
    }
    PendingValues pending = pendingByRegion.get(regionIndex);
    pending.wattsByOffset = IntArrays.grow(pending.wattsByOffset, offset + 1);
    pending.wattsByOffset[offset] = watts;
    pending.offsets.set(offset);
  }

  /** {@code tableSource} takes a region index, and must reflect the previous entry. */
  Optional<OwnUseEntry> createEntry(IntFunction<OwnUseTable> tableSource, long timeMillis) {
    if (timeMillis < nextEntryMillis) {
      return Optional.empty();
    }
    Optional<OwnUseEntry> entry = takeEntry(tableSource);
    nextEntryMillis = entry.isPresent() ? timeMillis + ENTRY_INTERVAL_MILLIS : nextEntryMillis;
    return entry;
  }

  /** Returns every waiting value, whatever the rate. */
  List<OwnUseEntry> createAllEntries(IntFunction<OwnUseTable> tableSource) {
    List<OwnUseEntry> entries = new ArrayList<>();
    while (pendingByRegion.stream().anyMatch(pending -> !pending.offsets.isEmpty())) {
      takeEntry(tableSource).ifPresent(entries::add);
    }
    return entries;
  }

  private Optional<OwnUseEntry> takeEntry(IntFunction<OwnUseTable> tableSource) {
    List<OwnUseEntry.Region> regions = new ArrayList<>();
    int remainingCount = OwnUseEntry.MAX_BATTERY_COUNT;
    for (int i = 0; i < pendingByRegion.size() && remainingCount > 0; i++) {
      remainingCount -= takeValues(tableSource.apply(nextRegionIndex), remainingCount, regions);
    }
    return regions.isEmpty() ? Optional.empty() : Optional.of(new OwnUseEntry(regions));
  }

  /** Adds changes of the next region to {@code regions}, and returns their count. */
  private int takeValues(OwnUseTable table, int maxCount, List<OwnUseEntry.Region> regions) {
    PendingValues pending = pendingByRegion.get(nextRegionIndex);
    var offsets = new IntArrayList();
    var watts = new IntArrayList();
    int offset = pending.offsets.nextSetBit(nextOffset);
    for (; offset >= 0 && offsets.size() < maxCount; offset = pending.offsets.nextSetBit(offset)) {
      pending.offsets.clear(offset);
      if (pending.wattsByOffset[offset] != table.getValue(offset)) {
        offsets.add(offset);
        watts.add(pending.wattsByOffset[offset]);
      }
    }
    if (!offsets.isEmpty()) {
      regions.add(
          OwnUseEntry.Region.encodeRows(
              nextRegionIndex, offsets.elements(), watts.elements(), offsets.size()));
    }
    nextOffset = Math.max(0, offset);
    nextRegionIndex = (nextRegionIndex + (offset < 0 ? 1 : 0)) % pendingByRegion.size();
    return offsets.size();
  }
}
