/**
 * The gateway's half of delivery. {@code GatewayDelivery} receives updates, {@code FanOutQueue}
 * orders their rows, {@code SetpointSender} passes each to a {@code BatterySink}, {@code
 * InFlightSetpoints} awaits the answer, and {@code BarrierReporter} tells the leader. See
 * docs/delivery.md.
 */
package com.rubicell.gateway.delivery;
