package com.rubicell.dispatch.delivery;

import java.util.List;

/**
 * The replicated state of {@link DeliveryCoordinator}.
 *
 * @param revocationIndex the last entry that changed the revoked certificates
 * @param fleetChangeIndex the last entry that changed an existing enrolment
 */
public record DeliverySnapshot(
    long appliedIndex,
    long revocationIndex,
    long fleetChangeIndex,
    List<GatewayKey> gateways,
    List<OpenDelivery> openDeliveries) {}
