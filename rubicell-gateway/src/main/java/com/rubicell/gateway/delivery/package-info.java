/**
 * The gateway's half of delivery. {@code GatewayDelivery} receives updates, {@code FanOutScheduler}
 * orders their batteries, {@code SetpointSender} selects each one's command from its {@code
 * SetpointState}, and {@code BarrierReporter} tells the leader what is in flight. See
 * docs/delivery.md.
 */
package com.rubicell.gateway.delivery;
