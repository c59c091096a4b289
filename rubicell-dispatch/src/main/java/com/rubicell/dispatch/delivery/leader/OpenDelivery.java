package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.protocol.Since;

/**
 * One region's setpoints of one entry, whose outcomes are not yet final.
 *
 * @param finishMillis the journal time at which the setpoints end or were superseded
 * @param isSuperseded whether newer setpoints replaced these before their end
 * @param applied the last journaled bitmap of applied setpoints, and likewise the others
 */
public record OpenDelivery(
    DeliveryKey key,
    long instructionIndex,
    int batteryCount,
    long finishMillis,
    boolean isSuperseded,
    byte[] applied,
    byte[] unconfirmed,
    @Since(2) byte[] idle,
    @Since(2) byte[] continued) {}
