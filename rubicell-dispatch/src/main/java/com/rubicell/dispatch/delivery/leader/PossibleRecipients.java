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
  private final List<ReportedGateway> gateways;

  /** The union of the rosters of {@link #addedGateways} in the region {@link #regionIndex}. */
  private final BitSet rosterOffsets = new BitSet();

  private final List<ReportedGateway> addedGateways = new ArrayList<>();
  private final List<ReportedGateway> remainingGateways = new ArrayList<>();
  private int regionIndex = -1;

  PossibleRecipients(List<ReportedGateway> gateways) {
    this.gateways = gateways;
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
      addedGateways.clear();
      remainingGateways.clear();
      remainingGateways.addAll(gateways);
    }
    for (var iterator = remainingGateways.iterator(); iterator.hasNext(); ) {
      ReportedGateway gateway = iterator.next();
      if (!gateway.hasFinalResult(key)) {
        iterator.remove();
        addedGateways.add(gateway);
        for (int offset : gateway.getRegion(regionIndex).states.offsets()) {
          rosterOffsets.set(offset);
        }
      }
    }
    var offsets = (BitSet) rosterOffsets.clone();
    addedGateways.forEach(gateway -> gateway.addFormerRecipients(delivery, offsets));
    offsets.clear(delivery.batteryCount(), Integer.MAX_VALUE);
    return offsets;
  }
}
