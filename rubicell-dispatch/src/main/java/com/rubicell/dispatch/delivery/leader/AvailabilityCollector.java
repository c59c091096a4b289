package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.leader.GatewayFeed.RegionRoster;
import com.rubicell.dispatch.delivery.leader.GatewayFeed.Service;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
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

  /**
   * A region's best reported states.
   *
   * @param sharedOffsets the batteries that more than one roster lists
   */
  private record MergedRosters(byte[] states, BitSet sharedOffsets) {}

  /** What becomes of a battery that no roster lists as online. */
  private enum AbsenceRule {
    /** A gateway's first roster is on its way. */
    KEEP,
    /** A gateway whose roster is unknown cannot send. */
    DEPRIORITIZE,
    /** The previous leader may have just deregistered the battery's gateway. */
    OFFLINE_UNLESS_DEPRIORITIZED,
    OFFLINE;

    byte computeState(byte journaledState) {
      return switch (this) {
        case KEEP -> journaledState;
        case DEPRIORITIZE -> RegionAvailability.markDeprioritized(journaledState);
        case OFFLINE_UNLESS_DEPRIORITIZED ->
            RegionAvailability.getLinkClass(journaledState)
                    == RegionAvailability.DEPRIORITIZED_LINK_CLASS
                ? journaledState
                : RegionAvailability.OFFLINE;
        case OFFLINE -> RegionAvailability.OFFLINE;
      };
    }
  }

  private final DeliveryHost host;
  private final BitSet changedRegions = new BitSet();

  /** Lacks the regions whose rosters must be merged again. */
  private final Map<Integer, MergedRosters> mergedByRegion = new TreeMap<>();

  private int nextRegionIndex;

  AvailabilityCollector(DeliveryHost host) {
    this.host = host;
    invalidateAllRegions();
  }

  void handleRosterChange(
      int regionIndex, RegionRoster previous, RegionRoster current, Service service) {
    changedRegions.set(regionIndex);
    MergedRosters merged = mergedByRegion.get(regionIndex);
    if (merged == null
        || service != Service.NORMAL
        || !Arrays.equals(previous.packedOffsets(), current.packedOffsets())) {
      mergedByRegion.remove(regionIndex);
      return;
    }
    int rowCount = current.states().length;
    for (int row = 0; row < rowCount; row++) {
      int equalCount =
          Arrays.mismatch(previous.states(), row, rowCount, current.states(), row, rowCount);
      if (equalCount < 0) {
        return;
      }
      row += equalCount;
      int offset = current.offsets()[row];
      if (offset >= merged.states().length || merged.sharedOffsets().get(offset)) {
        mergedByRegion.remove(regionIndex);
        return;
      }
      merged.states()[offset] = current.states()[row];
    }
  }

  void invalidateAllRegions() {
    mergedByRegion.clear();
    changedRegions.set(0, host.getRegionCount());
  }

  /** Returns the next changes to journal. The previous entry must have been applied. */
  Optional<AvailabilityEntry> createEntry(Collection<GatewayFeed> feeds, boolean isNewLeader) {
    AbsenceRule rule = selectAbsenceRule(feeds, isNewLeader);
    List<RegionAvailability> changes = new ArrayList<>();
    int regionCount = host.getRegionCount();
    int comparedCount = 0;
    for (int i = 0; i < regionCount && comparedCount < MAX_BATTERIES_PER_TICK; i++) {
      int regionIndex = nextRegionIndex;
      nextRegionIndex = (regionIndex + 1) % regionCount;
      if (changedRegions.get(regionIndex)) {
        changedRegions.set(regionIndex, rule != AbsenceRule.OFFLINE);
        MergedRosters merged = mergedByRegion.get(regionIndex);
        if (merged == null) {
          merged = mergeRosters(regionIndex, feeds);
          mergedByRegion.put(regionIndex, merged);
          comparedCount += merged.states().length;
        }
        Optional<RegionAvailability> change = findChanges(regionIndex, merged.states(), rule);
        change.ifPresent(changes::add);
        comparedCount += change.map(found -> found.offsets().length).orElse(0);
      }
    }
    return changes.isEmpty() ? Optional.empty() : Optional.of(new AvailabilityEntry(changes));
  }

  private static AbsenceRule selectAbsenceRule(Collection<GatewayFeed> feeds, boolean isNewLeader) {
    List<Service> unreported =
        feeds.stream().filter(feed -> !feed.hasReported()).map(GatewayFeed::getService).toList();
    if (unreported.contains(Service.NORMAL)) {
      return AbsenceRule.KEEP;
    }
    if (unreported.contains(Service.DEPRIORITIZED)) {
      return AbsenceRule.DEPRIORITIZE;
    }
    return isNewLeader ? AbsenceRule.OFFLINE_UNLESS_DEPRIORITIZED : AbsenceRule.OFFLINE;
  }

  private MergedRosters mergeRosters(int regionIndex, Collection<GatewayFeed> feeds) {
    byte[] states = new byte[host.getBatteryCount(regionIndex)];
    boolean[] isListed = new boolean[states.length];
    BitSet sharedOffsets = new BitSet();
    for (GatewayFeed feed : feeds) {
      if (feed.getService() == Service.FAILED) {
        continue;
      }
      boolean isDeprioritized = feed.getService() == Service.DEPRIORITIZED;
      RegionRoster roster = feed.getRoster(regionIndex);
      int[] offsets = roster.offsets();
      for (int i = 0; i < offsets.length && offsets[i] < states.length; i++) {
        int offset = offsets[i];
        if (isListed[offset]) {
          sharedOffsets.set(offset);
        }
        isListed[offset] = true;
        states[offset] =
            RegionAvailability.selectBetter(
                states[offset],
                isDeprioritized
                    ? RegionAvailability.markDeprioritized(roster.states()[i])
                    : roster.states()[i]);
      }
    }
    return new MergedRosters(states, sharedOffsets);
  }

  private Optional<RegionAvailability> findChanges(
      int regionIndex, byte[] states, AbsenceRule rule) {
    byte[] journaledStates = host.getAvailability(regionIndex);
    var offsets = new IntArrayList();
    var changedStates = new ByteArrayOutputStream();
    for (int offset = 0; offset < states.length; offset++) {
      int equalCount =
          Arrays.mismatch(states, offset, states.length, journaledStates, offset, states.length);
      if (equalCount < 0) {
        break;
      }
      offset += equalCount;
      byte state =
          states[offset] == RegionAvailability.OFFLINE
              ? rule.computeState(journaledStates[offset])
              : states[offset];
      if (state != journaledStates[offset]) {
        offsets.add(offset);
        changedStates.write(state);
      }
    }
    return offsets.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RegionAvailability(regionIndex, offsets.toIntArray(), changedStates.toByteArray()));
  }
}
