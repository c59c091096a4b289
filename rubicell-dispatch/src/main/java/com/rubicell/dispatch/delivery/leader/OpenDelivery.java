package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.Since;

/**
 * One region's setpoints of one entry, whose outcomes are not yet final.
 *
 * @param finishMillis the journal time at which the setpoints end or were superseded
 * @param isSuperseded whether newer setpoints replaced these before their end
 * @param applied the last journaled bitmap of applied setpoints, and likewise the others
 * @param departed the bitmap of the offsets that batteries have left since the entry
 * @param isReserveHold whether it holds batteries between spans. It then has the index of the last
 *     instruction, since batteries follow no older one, but is not among that one's setpoints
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
    @Since(2) byte[] continued,
    @Since(6) byte[] departed,
    @Since(7) boolean isReserveHold) {
  OpenDelivery supersedeAt(long timeMillis) {
    return new OpenDelivery(
        key,
        instructionIndex,
        batteryCount,
        timeMillis,
        true,
        applied,
        unconfirmed,
        idle,
        continued,
        departed,
        isReserveHold);
  }

  OpenDelivery withOutcomes(SparseDeliveryEntry.Region record) {
    return new OpenDelivery(
        key,
        instructionIndex,
        batteryCount,
        finishMillis,
        isSuperseded,
        record.delivery().applied(),
        record.delivery().unconfirmed(),
        record.idle(),
        record.continued(),
        departed,
        isReserveHold);
  }

  OpenDelivery withDeparted(byte[] bitmap) {
    return new OpenDelivery(
        key,
        instructionIndex,
        batteryCount,
        finishMillis,
        isSuperseded,
        applied,
        unconfirmed,
        idle,
        continued,
        bitmap,
        isReserveHold);
  }
}
