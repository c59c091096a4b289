package com.rubicell.dispatch.delivery.leader;

import com.rubicell.protocol.RemovedIn;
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
    List<OpenDelivery> openDeliveries) {}
