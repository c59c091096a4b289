package com.rubicell.client.battery;

import com.rubicell.model.battery.ProtocolLimits;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client's readings until the gateway has committed or refused them. A reading is live, in
 * the backlog, or in an unacknowledged message; a lost or rejected message returns to the backlog.
 */
final class ReadingStore {
  private static final int MAX_PACKET_ID = 0xFFFF;

  private record ReadingKey(int slot, long second) {}

  private final List<? extends BatteryDevice> devices;
  private final ReadingQueue liveReadings = new ReadingQueue();
  private final @Nullable ReadingQueue[] backlogsBySlot;
  private final Int2ObjectArrayMap<ReadingQueue> messagesByPacketId = new Int2ObjectArrayMap<>();
  private @Nullable Map<ReadingKey, Queue<String>> refusalReasons;
  private long backlogCount;
  private int lastPacketId;
  private int nextBacklogSlot;

  ReadingStore(List<? extends BatteryDevice> devices) {
    this.devices = devices;
    backlogsBySlot = new ReadingQueue[devices.size()];
  }

  void addLiveReading(int slot, long second, int energyJoules, long instructionIndex) {
    liveReadings.addReading(slot, second, energyJoules, instructionIndex);
  }

  void addBacklog(int slot, ReadingQueue readings) {
    backlogCount += readings.getReadingCount();
    readings.moveReadings(getBacklog(slot), readings.getReadingCount());
  }

  boolean hasLiveReadings() {
    return liveReadings.getReadingCount() > 0;
  }

  int getUnacknowledgedMessageCount() {
    return messagesByPacketId.size();
  }

  int countBacklog(int slot) {
    ReadingQueue backlog = backlogCount == 0 ? null : backlogsBySlot[slot];
    return backlog == null ? 0 : backlog.getReadingCount();
  }

  /** Counts the backlog of the attached slots, up to the size of one credit. */
  int countSendableBacklog(BitSet attachedSlots) {
    int count = 0;
    for (int slot = backlogCount == 0 ? -1 : attachedSlots.nextSetBit(0);
        slot >= 0 && count < ProtocolLimits.MAX_CREDIT;
        slot = attachedSlots.nextSetBit(slot + 1)) {
      count += countBacklog(slot);
    }
    return count;
  }

  /** Removes one message of live readings. Those of detached slots go to the backlog. */
  ReadingQueue takeLiveReadings(BitSet attachedSlots) {
    var message = new ReadingQueue();
    while (hasLiveReadings() && message.getReadingCount() < ProtocolLimits.MESSAGE_READING_COUNT) {
      if (attachedSlots.get(liveReadings.getSlot(0))) {
        liveReadings.moveFirst(message);
      } else {
        moveFirstToBacklog(liveReadings);
      }
    }
    return message;
  }

  void moveLiveReadingsToBacklog() {
    moveAllToBacklog(liveReadings);
  }

  /** Slots take turns, so that those of an unavailable shard cannot use up every credit. */
  ReadingQueue takeBacklog(BitSet attachedSlots, int maxCount) {
    var message = new ReadingQueue();
    for (int turn = 0;
        turn < backlogsBySlot.length && message.getReadingCount() < maxCount;
        turn++) {
      int slot = nextBacklogSlot;
      nextBacklogSlot = (slot + 1) % backlogsBySlot.length;
      if (!attachedSlots.get(slot)) {
        continue;
      }
      int count = Math.min(countBacklog(slot), maxCount - message.getReadingCount());
      if (count > 0) {
        getBacklog(slot).moveReadings(message, count);
        backlogCount -= count;
      }
      if (countBacklog(slot) == 0) {
        backlogsBySlot[slot] = null;
      }
    }
    return message;
  }

  /** Keeps a sent message until its PUBACK, and returns its packet id. */
  int registerMessage(ReadingQueue message) {
    do {
      lastPacketId = lastPacketId % MAX_PACKET_ID + 1;
    } while (messagesByPacketId.containsKey(lastPacketId));
    messagesByPacketId.put(lastPacketId, message);
    return lastPacketId;
  }

  /** Notes a refusal, which the device learns of with the PUBACK that follows. */
  void recordRefusal(int slot, long second, String reason) {
    if (refusalReasons == null) {
      refusalReasons = new HashMap<>();
    }
    refusalReasons
        .computeIfAbsent(new ReadingKey(slot, second), _ -> new ArrayDeque<>(1))
        .add(reason);
  }

  void completeMessage(int packetId, byte reasonCode) {
    ReadingQueue message = messagesByPacketId.remove(packetId);
    if (message == null) {
      return;
    }
    boolean hasRefusals = reasonCode == PubAck.IMPLEMENTATION_SPECIFIC_ERROR.byteValue();
    if (!hasRefusals && reasonCode != PubAck.SUCCESS.byteValue()) {
      for (int row = 0; refusalReasons != null && row < message.getReadingCount(); row++) {
        takeRefusal(new ReadingKey(message.getSlot(row), message.getSecond(row)));
      }
      moveAllToBacklog(message);
      return;
    }
    for (int row = 0; row < message.getReadingCount(); row++) {
      int slot = message.getSlot(row);
      long second = message.getSecond(row);
      String reason = hasRefusals ? takeRefusal(new ReadingKey(slot, second)) : null;
      if (reason == null) {
        devices.get(slot).handleReadingAcknowledged(second, message.getEnergyJoules(row));
      } else {
        devices.get(slot).handleReadingRefused(second, message.getEnergyJoules(row), reason);
      }
    }
  }

  /** Returns the unacknowledged messages of a closed connection to the backlog. */
  void requeueMessages() {
    messagesByPacketId.values().forEach(this::moveAllToBacklog);
    messagesByPacketId.clear();
    refusalReasons = null;
  }

  private @Nullable String takeRefusal(ReadingKey key) {
    Queue<String> reasons = refusalReasons == null ? null : refusalReasons.get(key);
    if (refusalReasons == null || reasons == null) {
      return null;
    }
    if (reasons.size() == 1) {
      refusalReasons.remove(key);
    }
    return reasons.remove();
  }

  private void moveAllToBacklog(ReadingQueue readings) {
    while (readings.getReadingCount() > 0) {
      moveFirstToBacklog(readings);
    }
  }

  private void moveFirstToBacklog(ReadingQueue readings) {
    readings.moveFirst(getBacklog(readings.getSlot(0)));
    backlogCount++;
  }

  private ReadingQueue getBacklog(int slot) {
    ReadingQueue backlog = backlogsBySlot[slot];
    if (backlog == null) {
      backlog = new ReadingQueue();
      backlogsBySlot[slot] = backlog;
    }
    return backlog;
  }
}
