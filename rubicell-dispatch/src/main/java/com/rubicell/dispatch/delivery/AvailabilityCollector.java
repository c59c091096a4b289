package com.rubicell.dispatch.delivery;

import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Finds the differences between the gateways' rosters and the journaled availability.
 *
 * <p>A battery's state is the best that any gateway reports, so the order of reports does not
 * matter when it moves between gateways.
 */
final class AvailabilityCollector {
  /**
   * Bounds the time that one tick takes on the node thread. Remaining regions wait for the next.
   */
  private static final int MAX_BATTERIES_PER_TICK = 300_000;

  private final DeliveryHost host;
  private final BitSet changedRegions = new BitSet();
  private int nextRegionIndex;

  AvailabilityCollector(DeliveryHost host) {
    this.host = host;
    invalidateAllRegions();
  }

  void invalidateRegion(int regionIndex) {
    changedRegions.set(regionIndex);
  }

  void invalidateAllRegions() {
    changedRegions.set(0, host.getRegionCount());
  }

  /** Returns the next changes to journal. The previous entry must have been applied. */
  Optional<AvailabilityEntry> createEntry(Collection<GatewayFeed> feeds) {
    boolean areRostersComplete = feeds.stream().allMatch(GatewayFeed::hasReported);
    List<RegionAvailability> changes = new ArrayList<>();
    int regionCount = host.getRegionCount();
    int comparedCount = 0;
    for (int i = 0; i < regionCount && comparedCount < MAX_BATTERIES_PER_TICK; i++) {
      int regionIndex = nextRegionIndex;
      nextRegionIndex = (regionIndex + 1) % regionCount;
      if (changedRegions.get(regionIndex)) {
        changedRegions.set(regionIndex, !areRostersComplete);
        comparedCount += host.getBatteryCount(regionIndex);
        findChanges(regionIndex, mergeRosters(regionIndex, feeds), areRostersComplete)
            .ifPresent(changes::add);
      }
    }
    return changes.isEmpty() ? Optional.empty() : Optional.of(new AvailabilityEntry(changes));
  }

  private byte[] mergeRosters(int regionIndex, Collection<GatewayFeed> feeds) {
    byte[] states = new byte[host.getBatteryCount(regionIndex)];
    for (GatewayFeed feed : feeds) {
      GatewayFeed.RegionRoster roster = feed.getRoster(regionIndex);
      int[] offsets = roster.offsets();
      for (int i = 0; i < offsets.length && offsets[i] < states.length; i++) {
        states[offsets[i]] = (byte) Math.max(states[offsets[i]], roster.states()[i]);
      }
    }
    return states;
  }

  /** A battery that no roster lists is offline only if every gateway's roster is known. */
  private Optional<RegionAvailability> findChanges(
      int regionIndex, byte[] states, boolean areRostersComplete) {
    byte[] journaledStates = host.getAvailability(regionIndex);
    BitSet changed = new BitSet();
    for (int offset = 0; offset < states.length; offset++) {
      if (states[offset] != journaledStates[offset]
          && (areRostersComplete || states[offset] != RegionAvailability.OFFLINE)) {
        changed.set(offset);
      }
    }
    int[] offsets = changed.stream().toArray();
    byte[] changedStates = new byte[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      changedStates[i] = states[offsets[i]];
    }
    return offsets.length == 0
        ? Optional.empty()
        : Optional.of(new RegionAvailability(regionIndex, offsets, changedStates));
  }
}
