package com.rubicell.dispatch.delivery.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/** By region, the last setpoints that one gateway is known to have applied. */
final class AppliedSetpoints {
  private record Update(long index, List<RegionSetpoints> setpoints) {}

  private final ArrayDeque<Update> unacknowledgedUpdates = new ArrayDeque<>();
  private final Int2ObjectMap<RegionSetpoints> setpointsByRegion = new Int2ObjectOpenHashMap<>();

  /** An earlier leader is assumed to have sent {@code currentSetpoints}. */
  AppliedSetpoints(List<RegionSetpoints> currentSetpoints) {
    putSetpoints(currentSetpoints);
  }

  /** Records an update that brings the gateway to the entry {@code index}. */
  void addUpdate(long index, List<RegionSetpoints> setpoints) {
    if (!setpoints.isEmpty()) {
      unacknowledgedUpdates.addLast(new Update(index, setpoints));
    }
  }

  void recordAppliedIndex(long index) {
    while (!unacknowledgedUpdates.isEmpty() && unacknowledgedUpdates.getFirst().index() <= index) {
      putSetpoints(unacknowledgedUpdates.removeFirst().setpoints());
    }
  }

  /** Drops the updates after {@code index}, which the gateway has lost. */
  void discardUpdatesAfter(long index) {
    unacknowledgedUpdates.removeIf(update -> update.index() > index);
  }

  Optional<RegionSetpoints> findSetpoints(int regionIndex) {
    return Optional.ofNullable(setpointsByRegion.get(regionIndex));
  }

  private void putSetpoints(List<RegionSetpoints> setpoints) {
    setpoints.forEach(region -> setpointsByRegion.put(region.regionIndex(), region));
  }
}
