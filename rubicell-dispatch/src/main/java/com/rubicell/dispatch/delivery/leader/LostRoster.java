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
 * @param offsets ascending
 * @param setpoints those that the batteries still follow
 */
public record LostRoster(int[] offsets, Optional<RegionSetpoints> setpoints) {
  /** Returns none if every gateway is lost, which {@link StallDetector} covers. */
  static List<LostRoster> listRosters(
      Collection<GatewayFeed> feeds, DeliveryHost host, int regionIndex) {
    List<GatewayFeed> lostFeeds = feeds.stream().filter(GatewayFeed::isLost).toList();
    if (lostFeeds.isEmpty() || lostFeeds.size() == feeds.size()) {
      return List.of();
    }
    var skippedOffsets = (BitSet) host.getVacatedOffsets(regionIndex).clone();
    for (GatewayFeed feed : feeds) {
      if (!feed.isLost()) {
        Arrays.stream(feed.getRoster(regionIndex).offsets()).forEach(skippedOffsets::set);
      }
    }
    byte[] states = host.getAvailability(regionIndex);
    List<LostRoster> rosters = new ArrayList<>();
    for (GatewayFeed feed : lostFeeds) {
      // A gateway that was lost with the previous leader may have had any battery.
      IntStream candidates =
          feed.hasReported()
              ? Arrays.stream(feed.getRoster(regionIndex).offsets())
              : IntStream.range(0, host.getBatteryCount(regionIndex));
      int[] offsets =
          candidates
              .filter(offset -> !skippedOffsets.get(offset) && isDeprioritized(states[offset]))
              .toArray();
      if (offsets.length > 0) {
        Arrays.stream(offsets).forEach(skippedOffsets::set);
        rosters.add(new LostRoster(offsets, feed.findAppliedSetpoints(regionIndex)));
      }
    }
    return rosters;
  }

  private static boolean isDeprioritized(byte state) {
    return RegionAvailability.getLinkClass(state) == RegionAvailability.DEPRIORITIZED_LINK_CLASS;
  }
}
