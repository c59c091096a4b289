package com.rubicell.gateway;

import com.rubicell.metering.ReadingColumns;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A message of which some readings could not be submitted when it arrived. */
final class HeldMessage {
  final DeviceConnection connection;
  final int packetId;
  final boolean isBacklog;

  /** The readings that still wait, each with its slot in place of its battery index. */
  ReadingColumns readings = new ReadingColumns();

  /** The slots that the message itself attaches. */
  final BitSet attachedSlots = new BitSet(0);

  /** Whether a hub may have composed the message on an earlier connection. */
  boolean isResend;

  /** Whether the message has timed out, and stays held because its client cannot be told. */
  boolean isOverdue;

  long waitStartMillis;

  /** The answer if the waiting readings time out. */
  @Nullable Rejection timeoutRejection;

  /** Set once a reading has been dropped. */
  @Nullable Rejection rejection;

  /** The submissions of this message's readings that are not yet committed. */
  int pendingSubmissionCount = 1;

  private final Int2ObjectMap<String> batteryIdBySlot = new Int2ObjectOpenHashMap<>();

  HeldMessage(DeviceConnection connection, int packetId, boolean isBacklog, long nowMillis) {
    this.connection = connection;
    this.packetId = packetId;
    this.isBacklog = isBacklog;
    this.waitStartMillis = nowMillis;
  }

  /**
   * Ties the slot's waiting readings to the first battery that is known for it, so that they never
   * count for one that gets the slot later. Returns false, and rejects the message, if {@code
   * batteryId} is another battery.
   */
  boolean bindSlot(int slot, @Nullable String batteryId) {
    String boundId = batteryId == null ? null : batteryIdBySlot.putIfAbsent(slot, batteryId);
    if (boundId == null || boundId.equals(batteryId)) {
      return true;
    }
    rejection =
        new Rejection(
            PubAck.NOT_AUTHORIZED,
            "slot "
                + slot
                + " changed from battery_id "
                + boundId
                + " to "
                + batteryId
                + " with unacknowledged readings");
    return false;
  }

  boolean isFinished() {
    return pendingSubmissionCount == 0 && readings.getReadingCount() == 0;
  }
}
