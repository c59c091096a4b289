package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The batteries to which some gateways may have sent setpoints without reporting the result. It
 * reads each roster at most once, however many deliveries are open.
 */
final class PossibleRecipients {
  private final List<GatewayFeed> feeds;

  /** The union of the rosters of {@link #addedFeeds} in the region {@link #regionIndex}. */
  private final BitSet rosterOffsets = new BitSet();

  private final List<GatewayFeed> addedFeeds = new ArrayList<>();
  private final List<GatewayFeed> remainingFeeds = new ArrayList<>();
  private int regionIndex = -1;

  PossibleRecipients(List<GatewayFeed> feeds) {
    this.feeds = feeds;
  }

  /**
   * Calls must ascend by the delivery's key. A gateway that lacks the final result of one delivery
   * also lacks those of the region's later ones.
   */
  BitSet findOffsets(OpenDelivery delivery) {
    DeliveryKey key = delivery.key();
    if (key.regionIndex() != regionIndex) {
      regionIndex = key.regionIndex();
      rosterOffsets.clear();
      addedFeeds.clear();
      remainingFeeds.clear();
      remainingFeeds.addAll(feeds);
    }
    for (var iterator = remainingFeeds.iterator(); iterator.hasNext(); ) {
      GatewayFeed feed = iterator.next();
      if (!feed.hasFinalResult(key)) {
        iterator.remove();
        addedFeeds.add(feed);
        for (int offset : feed.getRoster(regionIndex).offsets()) {
          rosterOffsets.set(offset);
        }
      }
    }
    var offsets = (BitSet) rosterOffsets.clone();
    addedFeeds.forEach(feed -> feed.addFormerRecipients(delivery, offsets));
    offsets.clear(delivery.batteryCount(), Integer.MAX_VALUE);
    return offsets;
  }
}
