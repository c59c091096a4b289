package com.rubicell.dispatch.delivery;

import com.rubicell.dispatch.delivery.GatewayFeed.RegionRoster;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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

  /** Finding one battery in one roster takes about as long as merging this many. */
  private static final int SEARCH_COST = 30;

  private final DeliveryHost host;
  private final BitSet changedRegions = new BitSet();

  /** In regions that are not in {@link #changedRegions}, only these offsets can differ. */
  private final Map<Integer, BitSet> changedOffsetsByRegion = new TreeMap<>();

  private int nextRegionIndex;

  AvailabilityCollector(DeliveryHost host) {
    this.host = host;
    invalidateAllRegions();
  }

  void handleRosterChange(int regionIndex, RegionRoster previous, RegionRoster current) {
    if (!Arrays.equals(previous.packedOffsets(), current.packedOffsets())) {
      changedRegions.set(regionIndex);
      return;
    }
    BitSet offsets = changedOffsetsByRegion.computeIfAbsent(regionIndex, _ -> new BitSet());
    int rowCount = current.states().length;
    for (int row = 0; row < rowCount; row++) {
      int equalCount =
          Arrays.mismatch(previous.states(), row, rowCount, current.states(), row, rowCount);
      if (equalCount < 0) {
        return;
      }
      row += equalCount;
      offsets.set(current.offsets()[row]);
    }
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
      BitSet offsets = changedOffsetsByRegion.remove(regionIndex);
      if (offsets == null && !changedRegions.get(regionIndex)) {
        continue;
      }
      int batteryCount = host.getBatteryCount(regionIndex);
      long searchCost =
          offsets == null ? 0 : (long) SEARCH_COST * offsets.cardinality() * feeds.size();
      byte[] states;
      if (offsets == null || changedRegions.get(regionIndex) || searchCost > batteryCount) {
        comparedCount += batteryCount;
        states = mergeRosters(regionIndex, feeds);
      } else {
        comparedCount += (int) searchCost;
        states = searchRosters(regionIndex, offsets, feeds);
      }
      changedRegions.set(regionIndex, !areRostersComplete);
      findChanges(regionIndex, states, areRostersComplete).ifPresent(changes::add);
    }
    return changes.isEmpty() ? Optional.empty() : Optional.of(new AvailabilityEntry(changes));
  }

  private byte[] mergeRosters(int regionIndex, Collection<GatewayFeed> feeds) {
    byte[] states = new byte[host.getBatteryCount(regionIndex)];
    for (GatewayFeed feed : feeds) {
      RegionRoster roster = feed.getRoster(regionIndex);
      int[] offsets = roster.offsets();
      for (int i = 0; i < offsets.length && offsets[i] < states.length; i++) {
        states[offsets[i]] = (byte) Math.max(states[offsets[i]], roster.states()[i]);
      }
    }
    return states;
  }

  /** Returns the journaled states, with the best reported state at each of {@code offsets}. */
  private byte[] searchRosters(int regionIndex, BitSet offsets, Collection<GatewayFeed> feeds) {
    byte[] states =
        Arrays.copyOf(host.getAvailability(regionIndex), host.getBatteryCount(regionIndex));
    for (int offset = offsets.previousSetBit(states.length - 1);
        offset >= 0;
        offset = offsets.previousSetBit(offset - 1)) {
      states[offset] = RegionAvailability.OFFLINE;
      for (GatewayFeed feed : feeds) {
        RegionRoster roster = feed.getRoster(regionIndex);
        int row = Arrays.binarySearch(roster.offsets(), offset);
        if (row >= 0) {
          states[offset] = (byte) Math.max(states[offset], roster.states()[row]);
        }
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
      int equalCount =
          Arrays.mismatch(states, offset, states.length, journaledStates, offset, states.length);
      if (equalCount < 0) {
        break;
      }
      offset += equalCount;
      if (areRostersComplete || states[offset] != RegionAvailability.OFFLINE) {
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
