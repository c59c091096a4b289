package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.leader.GatewayFeed.Service;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the differences between the gateways' rosters and the journaled availability.
 *
 * <p>A battery's state is the best that any gateway reports, so the order of reports does not
 * matter when it moves between gateways.
 */
final class AvailabilityCollector {
  /**
   * A region's best reported states.
   *
   * @param rosterCounts for each offset, the number of rosters that list it
   */
  private record MergedRosters(byte[] states, short[] rosterCounts) {}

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

  /** The regions whose journaled states are known to equal the merged ones. */
  private final BitSet journaledRegions = new BitSet();

  /** Lacks the regions whose rosters must be merged again. */
  private final Int2ObjectOpenHashMap<MergedRosters> mergedByRegion = new Int2ObjectOpenHashMap<>();

  /** Call it before {@code delta} is applied to the roster of {@code gateway}. */
  void applyDelta(OffsetValues.Delta delta, ReportedGateway gateway) {
    int regionIndex = delta.regionIndex();
    journaledRegions.clear(regionIndex);
    MergedRosters merged = mergedByRegion.get(regionIndex);
    if (merged != null
        && (gateway.service != Service.NORMAL
            || !updateStates(merged, delta, gateway.getRegion(regionIndex).states))) {
      mergedByRegion.remove(regionIndex);
    }
  }

  void invalidateAllRegions() {
    mergedByRegion.clear();
    journaledRegions.clear();
  }

  List<AvailabilityEntry> createEntries(
      List<ReportedGateway> gateways, JournaledStates journaled, boolean isNewLeader) {
    AbsenceRule rule = selectAbsenceRule(gateways, isNewLeader);
    var changes = new StateChanges();
    for (int regionIndex = 0; regionIndex < journaled.getRegionCount(); regionIndex++) {
      if (!journaledRegions.get(regionIndex)) {
        journaledRegions.set(regionIndex, rule == AbsenceRule.OFFLINE);
        byte[] journaledStates = journaled.getAvailability(regionIndex);
        MergedRosters merged = mergedByRegion.get(regionIndex);
        if (merged == null || merged.states().length != journaledStates.length) {
          merged = mergeRosters(regionIndex, journaledStates.length, gateways);
          mergedByRegion.put(regionIndex, merged);
        }
        findChanges(regionIndex, merged.states(), journaledStates, rule, changes);
      }
    }
    return changes.createEntries(AvailabilityEntry::new);
  }

  /** Returns false if the result depends on another roster's state, which is not kept here. */
  private static boolean updateStates(
      MergedRosters merged, OffsetValues.Delta delta, OffsetValues previous) {
    byte[] states = merged.states();
    short[] rosterCounts = merged.rosterCounts();
    for (int offset : delta.removedOffsets()) {
      if (offset >= states.length || --rosterCounts[offset] > 0) {
        return false;
      }
      states[offset] = RegionAvailability.OFFLINE;
    }
    OffsetValues changes = delta.addedOrChanged();
    for (int row = 0; row < changes.offsets().length; row++) {
      int offset = changes.offsets()[row];
      if (offset >= states.length) {
        return false;
      } else if (!previous.containsOffset(offset)) {
        rosterCounts[offset]++;
        states[offset] = RegionAvailability.selectBetter(states[offset], changes.values()[row]);
      } else if (rosterCounts[offset] == 1) {
        states[offset] = changes.values()[row];
      } else {
        return false;
      }
    }
    return true;
  }

  private static AbsenceRule selectAbsenceRule(
      List<ReportedGateway> gateways, boolean isNewLeader) {
    List<Service> unreported =
        gateways.stream()
            .filter(gateway -> !gateway.hasReported)
            .map(gateway -> gateway.service)
            .toList();
    if (unreported.contains(Service.NORMAL)) {
      return AbsenceRule.KEEP;
    }
    if (unreported.contains(Service.DEPRIORITIZED)) {
      return AbsenceRule.DEPRIORITIZE;
    }
    return isNewLeader ? AbsenceRule.OFFLINE_UNLESS_DEPRIORITIZED : AbsenceRule.OFFLINE;
  }

  private static MergedRosters mergeRosters(
      int regionIndex, int batteryCount, List<ReportedGateway> gateways) {
    byte[] states = new byte[batteryCount];
    short[] rosterCounts = new short[batteryCount];
    for (ReportedGateway gateway : gateways) {
      if (gateway.service == Service.FAILED) {
        continue;
      }
      boolean isDeprioritized = gateway.service == Service.DEPRIORITIZED;
      OffsetValues roster = gateway.getRegion(regionIndex).states;
      int[] offsets = roster.offsets();
      for (int row = 0; row < offsets.length && offsets[row] < batteryCount; row++) {
        int offset = offsets[row];
        byte state = roster.values()[row];
        rosterCounts[offset]++;
        states[offset] =
            RegionAvailability.selectBetter(
                states[offset],
                isDeprioritized ? RegionAvailability.markDeprioritized(state) : state);
      }
    }
    return new MergedRosters(states, rosterCounts);
  }

  private static void findChanges(
      int regionIndex,
      byte[] states,
      byte[] journaledStates,
      AbsenceRule rule,
      StateChanges changes) {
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
        changes.addChange(regionIndex, offset, state);
      }
    }
  }
}
