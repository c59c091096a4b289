/**
 * The dispatch node's half of delivery. {@code GatewayFeed} sends committed setpoints with each
 * grant, and {@code AcknowledgementBarrier} decides when the operator is answered. See
 * docs/delivery.md.
 */
package com.rubicell.dispatch.delivery.leader;
