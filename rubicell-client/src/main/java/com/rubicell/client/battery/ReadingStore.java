package com.rubicell.client.battery;

import com.rubicell.model.battery.ProtocolLimits;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client's readings until the gateway has committed or refused them. A reading is live, in
 * the backlog, or in an unacknowledged message; a lost or rejected message returns to the backlog.
 */
final class ReadingStore {
  private static final int MAX_PACKET_ID = 0xFFFF;

  /** The most deferred slots that get a live message of their own in one report. */
  private static final int MAX_PROBE_COUNT = 32;

  private record ReadingKey(int slot, long second) {}

  private final List<? extends BatteryDevice> devices;
  private final ReadingQueue liveReadings = new ReadingQueue();
  private final int maxMessageSize;

  /** It may have more slots than there are devices; see {@link BatteryIds}. */
  private @Nullable ReadingQueue[] backlogsBySlot;

  private final Int2ObjectArrayMap<ReadingQueue> messagesByPacketId = new Int2ObjectArrayMap<>();

  /**
   * The slots whose last answered message must be sent again. One reading of an unavailable shard
   * causes that for a whole message, so these do not share one with other slots.
   */
  private final BitSet deferredSlots = new BitSet(0);

  private @Nullable Map<ReadingKey, Queue<String>> refusalReasons;
  private long backlogCount;
  private int lastPacketId;
  private int nextBacklogSlot;
  private int nextProbeSlot;

  ReadingStore(List<? extends BatteryDevice> devices, int maxMessageSize) {
    this.devices = devices;
    this.maxMessageSize = maxMessageSize;
    backlogsBySlot = new ReadingQueue[devices.size()];
  }

  void addLiveReading(int slot, long second, int energyJoules, long instructionIndex) {
    liveReadings.addReading(slot, second, energyJoules, instructionIndex);
  }

  void addBacklog(int slot, ReadingQueue readings) {
    if (slot >= backlogsBySlot.length) {
      backlogsBySlot = Arrays.copyOf(backlogsBySlot, slot + 1);
    }
    backlogCount += readings.getReadingCount();
    readings.moveReadings(getBacklog(slot), readings.getReadingCount());
  }

  /** Counts the readings that are live, in the backlog or unacknowledged. */
  long countReadings() {
    return liveReadings.getReadingCount()
        + backlogCount
        + messagesByPacketId.values().stream().mapToLong(ReadingQueue::getReadingCount).sum();
  }

  /** Adds a copy of each reading that {@link #countReadings} counts to its slot's target. */
  void copyReadings(IntFunction<ReadingQueue> targets) {
    for (int slot = 0; slot < backlogsBySlot.length; slot++) {
      if (countBacklog(slot) > 0) {
        getBacklog(slot).copyReadings(targets.apply(slot));
      }
    }
    Consumer<ReadingQueue> copier =
        readings -> {
          for (int row = 0; row < readings.getReadingCount(); row++) {
            readings.copyRows(row, 1, targets.apply(readings.getSlot(row)));
          }
        };
    messagesByPacketId.values().forEach(copier);
    copier.accept(liveReadings);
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

  /**
   * Returns the slots whose backlog is next. A refused slot's is tried until it is deferred,
   * because the gateway takes the readings from before a battery left the hub.
   */
  BitSet selectBacklogSlots(BitSet attachedSlots, BitSet refusedSlots) {
    if (backlogCount == 0 || (deferredSlots.isEmpty() && refusedSlots.isEmpty())) {
      return attachedSlots;
    }
    var slots = (BitSet) attachedSlots.clone();
    slots.or(refusedSlots);
    slots.andNot(deferredSlots);
    return countSendableBacklog(slots) > 0 ? slots : attachedSlots;
  }

  void clearDeferral(int slot) {
    deferredSlots.clear(slot);
  }

  /** Counts the backlog of {@code slots}, up to the size of one credit. */
  int countSendableBacklog(BitSet slots) {
    int count = 0;
    for (int slot = backlogCount == 0 ? -1 : slots.nextSetBit(0);
        slot >= 0 && count < ProtocolLimits.MAX_CREDIT;
        slot = slots.nextSetBit(slot + 1)) {
      count += countBacklog(slot);
    }
    return count;
  }

  /**
   * Removes the live readings of deferred slots, and passes them to {@code publisher} in messages.
   * The slots take turns at having a message of their own, whose answer shows whether their shard
   * is available.
   */
  void takeDeferredReadings(BitSet attachedSlots, Consumer<ReadingQueue> publisher) {
    if (!deferredSlots.intersects(attachedSlots) || devices.size() == 1) {
      return;
    }
    BitSet probedSlots = selectProbedSlots(attachedSlots);
    var others = new ReadingQueue();
    var shared = new ReadingQueue();
    for (int count = liveReadings.getReadingCount(); count > 0; count--) {
      int slot = liveReadings.getSlot(0);
      if (probedSlots.get(slot)) {
        probedSlots.clear(slot);
        var probe = new ReadingQueue();
        liveReadings.moveFirst(probe);
        publisher.accept(probe);
      } else if (deferredSlots.get(slot) && attachedSlots.get(slot)) {
        liveReadings.moveFirst(shared);
      } else {
        liveReadings.moveFirst(others);
      }
    }
    others.moveReadings(liveReadings, others.getReadingCount());
    while (shared.getReadingCount() > 0
        && getUnacknowledgedMessageCount() < ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT) {
      var message = new ReadingQueue();
      shared.moveReadings(message, Math.min(shared.getReadingCount(), maxMessageSize));
      publisher.accept(message);
    }
    moveAllToBacklog(shared);
  }

  /** Removes one message of live readings. Those of detached slots go to the backlog. */
  ReadingQueue takeLiveReadings(BitSet attachedSlots) {
    var message = new ReadingQueue();
    while (hasLiveReadings() && message.getReadingCount() < maxMessageSize) {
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

  /**
   * Slots take turns, so that those of an unavailable shard cannot use up every credit. A part of a
   * refused slot's backlog gets a message of its own, because a rejection that another slot causes
   * would defer the remainder.
   */
  ReadingQueue takeBacklog(BitSet slots, BitSet attachedSlots, int credit) {
    int maxCount = Math.min(credit, maxMessageSize);
    var message = new ReadingQueue();
    for (int turn = 0;
        turn < backlogsBySlot.length && message.getReadingCount() < maxCount;
        turn++) {
      int slot = nextBacklogSlot;
      nextBacklogSlot = (slot + 1) % backlogsBySlot.length;
      if (!slots.get(slot)) {
        continue;
      }
      int count = Math.min(countBacklog(slot), maxCount - message.getReadingCount());
      if (count < countBacklog(slot) && message.getReadingCount() > 0) {
        // The slot's turn continues. Until its remainder arrives, the shard must store its gaps.
        nextBacklogSlot = slot;
        if (!attachedSlots.get(slot)) {
          break;
        }
      }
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
    boolean isDeferred = !hasRefusals && reasonCode != PubAck.SUCCESS.byteValue();
    for (int row = 0; row < message.getReadingCount(); row++) {
      deferredSlots.set(message.getSlot(row), isDeferred);
    }
    if (isDeferred) {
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
      if (slot >= devices.size()) {
        continue;
      }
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

  private BitSet selectProbedSlots(BitSet attachedSlots) {
    var slots = new BitSet();
    int remainingCount =
        Math.min(
            MAX_PROBE_COUNT,
            (ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT - getUnacknowledgedMessageCount()) / 2);
    for (int turn = 0; turn < devices.size() && remainingCount > 0; turn++) {
      if (deferredSlots.get(nextProbeSlot) && attachedSlots.get(nextProbeSlot)) {
        slots.set(nextProbeSlot);
        remainingCount--;
      }
      nextProbeSlot = (nextProbeSlot + 1) % devices.size();
    }
    return slots;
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
