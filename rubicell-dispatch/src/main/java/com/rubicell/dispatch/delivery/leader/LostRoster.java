package com.rubicell.dispatch.delivery.leader;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One region's batteries that only a lost gateway has, and whose leases have not ended. See
 * journal/changing-gateway.md.
 *
 * @param setpoints those that the batteries still follow
 */
public record LostRoster(BitSet offsets, Optional<RegionSetpoints> setpoints) {
  /** Returns none if every gateway is lost, which {@link StallDetector} covers. */
  static List<LostRoster> listRosters(
      Collection<GatewayFeed> feeds, DeliveryHost host, int regionIndex) {
    List<GatewayFeed> lostFeeds = feeds.stream().filter(GatewayFeed::isLost).toList();
    if (lostFeeds.isEmpty() || lostFeeds.size() == feeds.size()) {
      return List.of();
    }
    byte[] states = host.getAvailability(regionIndex);
    var skippedOffsets = (BitSet) host.getVacatedOffsets(regionIndex).clone();
    for (GatewayFeed feed : feeds) {
      // Such a gateway can still send, although its batteries are deprioritized too.
      if (!feed.isLost() && !feed.getService().equals(Service.NORMAL)) {
        Arrays.stream(feed.getRoster(regionIndex).offsets()).forEach(skippedOffsets::set);
      }
    }
    List<LostRoster> rosters = new ArrayList<>();
    for (GatewayFeed feed : lostFeeds) {
      BitSet offsets =
          selectDeprioritized(
              feed.hasReported()
                  ? feed.getRoster(regionIndex).offsets()
                  : IntStream.range(0, host.getBatteryCount(regionIndex)).toArray(),
              states);
      offsets.andNot(skippedOffsets);
      skippedOffsets.or(offsets);
      if (!offsets.isEmpty()) {
        rosters.add(new LostRoster(offsets, feed.findAppliedSetpoints(regionIndex)));
      }
      // A gateway that was lost with the previous leader may have had any battery.
      if (!feed.hasReported()) {
        break;
      }
    }
    return rosters;
  }

  private static BitSet selectDeprioritized(int[] offsets, byte[] states) {
    var selectedOffsets = new BitSet(states.length);
    for (int offset : offsets) {
      if (RegionAvailability.getLinkClass(states[offset])
          == RegionAvailability.DEPRIORITIZED_LINK_CLASS) {
        selectedOffsets.set(offset);
      }
    }
    return selectedOffsets;
  }
}
