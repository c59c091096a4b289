package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the differences between the gateways' rosters and the journaled availability.
 *
 * <p>A battery's state is the best that any gateway reports, so the order of reports does not
 * matter when it moves between gateways.
 */
final class AvailabilityCollector {
  /**
   * What becomes of a battery that no roster lists as online.
   *
   * @param unreported the best service of the gateways whose rosters are unknown
   * @param former see {@link LastOutage}
   */
  private record AbsenceRule(Service unreported, Service former) {
    byte computeState(int offset, byte journaledState) {
      boolean isDeprioritized =
          RegionAvailability.getLinkClass(journaledState)
              == RegionAvailability.DEPRIORITIZED_LINK_CLASS;
      return (isDeprioritized && unreported.equals(Service.FAILED) ? former : unreported)
          .limitState(offset, journaledState);
    }

    boolean isAlwaysOffline() {
      return unreported.equals(Service.FAILED) && former.equals(Service.FAILED);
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
    updateRegion(
        regionIndex,
        merged -> merged.applyDelta(delta, gateway.getRegion(regionIndex).states, gateway.service));
  }

  /** Changes the service of {@code gateway}. One that is about to be removed counts as failed. */
  void setService(ReportedGateway gateway, Service service) {
    Service oldService = gateway.service;
    gateway.service = service;
    for (int regionIndex : mergedByRegion.keySet().toIntArray()) {
      updateRegion(
          regionIndex,
          merged ->
              merged.changeService(gateway.getRegion(regionIndex).states, oldService, service));
    }
    recheckAllRegions();
  }

  /** Compares every region with the journal again. */
  void recheckAllRegions() {
    journaledRegions.clear();
  }

  List<AvailabilityEntry> createEntries(
      List<ReportedGateway> gateways, JournaledStates journaled, Service formerService) {
    var rule =
        new AbsenceRule(
            gateways.stream()
                .filter(gateway -> !gateway.hasReported)
                .map(gateway -> gateway.service)
                .min(Comparator.comparingInt(Service::level))
                .orElse(Service.FAILED),
            formerService);
    var changes = new StateChanges();
    for (int regionIndex = 0; regionIndex < journaled.getRegionCount(); regionIndex++) {
      if (!journaledRegions.get(regionIndex)) {
        journaledRegions.set(regionIndex, rule.isAlwaysOffline());
        byte[] journaledStates = journaled.getAvailability(regionIndex);
        MergedRosters merged = mergedByRegion.get(regionIndex);
        if (merged == null || merged.getBestStates().length != journaledStates.length) {
          merged = mergeRosters(regionIndex, journaledStates.length, gateways);
          mergedByRegion.put(regionIndex, merged);
        }
        findChanges(regionIndex, merged.getBestStates(), journaledStates, rule, changes);
      }
    }
    return changes.createEntries(AvailabilityEntry::new);
  }

  private void updateRegion(int regionIndex, Consumer<MergedRosters> update) {
    MergedRosters merged = mergedByRegion.get(regionIndex);
    if (merged != null && merged.isUpdatable()) {
      update.accept(merged);
    } else {
      mergedByRegion.remove(regionIndex);
    }
  }

  private static MergedRosters mergeRosters(
      int regionIndex, int batteryCount, List<ReportedGateway> gateways) {
    var merged = new MergedRosters(batteryCount);
    for (ReportedGateway gateway : gateways) {
      merged.changeService(gateway.getRegion(regionIndex).states, Service.FAILED, gateway.service);
    }
    return merged;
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
              ? rule.computeState(offset, journaledStates[offset])
              : states[offset];
      if (state != journaledStates[offset]) {
        changes.addChange(regionIndex, offset, state);
      }
    }
  }
}
