package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.protocol.RemovedIn;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * The replicated state of {@link DeliveryCoordinator}.
 *
 * @param fleetChangeIndex the last entry that changed an existing enrolment
 */
public record DeliverySnapshot(
    long appliedIndex,
    @RemovedIn(2) long revocationIndex,
    long fleetChangeIndex,
    List<GatewayKey> gateways,
    List<OpenDelivery> openDeliveries,
    @Since(6) List<ClosedDelivery> lastClosedDeliveries) {
  /** The final counts of one region's setpoints of one entry. */
  public record ClosedDelivery(DeliveryKey key, DeliveryCounts counts) {}
}
