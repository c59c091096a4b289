package com.rubicell.dispatch.delivery.leader;

import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Groups changes of batteries' availability or power limits into entries of bounded size. */
final class StateChanges {
  /** Every replica applies an entry in one task of its node thread. */
  static final int MAX_CHANGES_PER_ENTRY = 5_000;

  private final List<List<RegionAvailability>> groups = new ArrayList<>();
  private final IntArrayList offsets = new IntArrayList();
  private final ByteArrayOutputStream values = new ByteArrayOutputStream();
  private int regionIndex;
  private long changeCount;

  /** Calls must ascend by region, and then by offset. */
  void addChange(int changedRegionIndex, int offset, byte value) {
    boolean startsGroup = changeCount++ % MAX_CHANGES_PER_ENTRY == 0;
    if (startsGroup || changedRegionIndex != regionIndex) {
      finishRegion();
    }
    if (startsGroup) {
      groups.add(new ArrayList<>());
    }
    regionIndex = changedRegionIndex;
    offsets.add(offset);
    values.write(value);
  }

  <E> List<E> createEntries(Function<List<RegionAvailability>, E> entryFactory) {
    finishRegion();
    return groups.stream().map(entryFactory).toList();
  }

  private void finishRegion() {
    if (!offsets.isEmpty()) {
      groups
          .getLast()
          .add(new RegionAvailability(regionIndex, offsets.toIntArray(), values.toByteArray()));
      offsets.clear();
      values.reset();
    }
  }
}
