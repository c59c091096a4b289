package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one hub connection, or the single slot of a battery that connects itself.
 *
 * <p>All connections of such a battery share one device, because command-line MQTT clients
 * subscribe and publish on separate connections. Commands go to the latest subscriber.
 */
final class Device {
  /**
   * A battery that left the hub during {@code lastSecond}. The hub may upload its readings up to
   * then. {@code enrolment} was requested in {@code lookupSecond}, which is also the {@code
   * lastSecond} of a battery that has returned.
   */
  record FormerBattery(
      String batteryId, BatteryEnrolment enrolment, long lastSecond, long lookupSecond) {}

  final int index;
  final Identity identity;
  final boolean isHub;

  // Owned by InputLimiter. A battery may answer on another connection than its subscriber's.
  long allowanceBytes;
  int creditedReadingCount;

  /** Null unless this is a hub. */
  @Nullable SlotHistory slotHistory;

  private final Gateway gateway;
  private final Int2IntMap slotsByBatteryIndex;
  private final Int2ObjectMap<FormerBattery> formerBatteryBySlot;
  private final BitSet refreshingSlots = new BitSet(0);
  private @Nullable BatterySession[] sessions = new BatterySession[1];

  /** The battery id of each of a hub's slots that is attached or being looked up. */
  private @Nullable String[] batteryIds = new String[1];

  private @Nullable DeviceConnection subscriber;
  private int sessionCount;

  Device(Gateway gateway, int index, Identity identity) {
    this.gateway = gateway;
    this.index = index;
    this.identity = identity;
    isHub = identity.role() == AccessRole.HUB;
    slotsByBatteryIndex = isHub ? new Int2IntOpenHashMap() : Int2IntMaps.EMPTY_MAP;
    formerBatteryBySlot = isHub ? new Int2ObjectOpenHashMap<>() : Int2ObjectMaps.emptyMap();
  }

  @Nullable BatterySession findSession(int slot) {
    return slot < sessions.length ? sessions[slot] : null;
  }

  boolean isAttaching(int slot) {
    return slot < sessions.length && sessions[slot] == null && batteryIds[slot] != null;
  }

  /** Returns whether a slot is being looked up, and none is attached. */
  boolean isAwaitingFirstSession() {
    return sessionCount == 0 && IntStream.range(0, sessions.length).anyMatch(this::isAttaching);
  }

  /** Returns the battery id of an attached slot. */
  String getBatteryId(int slot) {
    return isHub ? Objects.requireNonNull(batteryIds[slot]) : identity.name();
  }

  /**
   * Returns the battery id of a hub's slot that is attached, being looked up or a former battery's.
   */
  @Nullable String findBatteryId(int slot) {
    FormerBattery former = findFormerBattery(slot);
    if (former != null) {
      return former.batteryId();
    }
    return slot < batteryIds.length ? batteryIds[slot] : null;
  }

  /** Returns the battery of the slot's refused attachment, if it was once enrolled to this hub. */
  @Nullable FormerBattery findFormerBattery(int slot) {
    return formerBatteryBySlot.get(slot);
  }

  /** Looks a former battery up again, at most once a second, because it may have returned. */
  void refreshFormerBattery(int slot, FormerBattery former) {
    long lookupSecond = gateway.delivery.getJournalTimeMillis() / 1000;
    if (lookupSecond <= former.lookupSecond() || refreshingSlots.get(slot)) {
      return;
    }
    boolean isRequested =
        gateway.delivery.lookUpBattery(
            former.batteryId(),
            enrolment -> {
              refreshingSlots.clear(slot);
              if (enrolment.isPresent() && former.equals(findFormerBattery(slot))) {
                recordFormerBattery(slot, former.batteryId(), enrolment.get(), lookupSecond);
              }
            });
    refreshingSlots.set(slot, isRequested);
  }

  /** Returns the slot that the battery has, or last had. */
  int getSlot(int batteryIndex) {
    return slotsByBatteryIndex.getOrDefault(batteryIndex, 0);
  }

  /** Returns a view of the aligned block of at most {@code blockSize} slots around {@code slot}. */
  List<@Nullable BatterySession> listSlotBlock(int slot, int blockSize) {
    int firstSlot = slot - slot % blockSize;
    return Arrays.asList(sessions)
        .subList(firstSlot, Math.min(sessions.length, firstSlot + blockSize));
  }

  int getSessionCount() {
    return sessionCount;
  }

  @Nullable DeviceConnection findSubscriber() {
    return subscriber;
  }

  void setSubscriber(DeviceConnection connection) {
    if (subscriber != null && !subscriber.equals(connection)) {
      subscriber.terminate(
          Disconnect.SESSION_TAKEN_OVER, "another connection subscribed to the battery's commands");
    }
    subscriber = connection;
  }

  void removeSubscriber(DeviceConnection connection) {
    if (connection.equals(subscriber)) {
      subscriber = null;
    }
  }

  /** Attaches a battery that connects itself. Call it from the callback of its lookup. */
  void attachSelf(BatteryEnrolment enrolment) {
    if (sessions[0] == null) {
      startSession(0, enrolment);
    }
  }

  /** Starts to attach a hub's battery. The hub gets an attached or a detached record. */
  void requestAttachment(int slot, String batteryId) {
    detachSlot(slot);
    if (slot >= sessions.length) {
      sessions = Arrays.copyOf(sessions, 2 * Integer.highestOneBit(slot));
      batteryIds = Arrays.copyOf(batteryIds, sessions.length);
    }
    batteryIds[slot] = batteryId;
    long lookupSecond = gateway.delivery.getJournalTimeMillis() / 1000;
    if (!gateway.delivery.lookUpBattery(
        batteryId, enrolment -> completeAttachment(slot, batteryId, enrolment, lookupSecond))) {
      closeSlot(slot, "the gateway is overloaded");
    }
  }

  void detachSlot(int slot) {
    if (isHub) {
      formerBatteryBySlot.remove(slot);
    }
    if (slot < sessions.length) {
      BatterySession session = sessions[slot];
      sessions[slot] = null;
      batteryIds[slot] = null;
      if (session != null) {
        sessionCount--;
        gateway.delivery.detach(session);
      }
    }
  }

  void detachAll() {
    for (int slot = 0; slot < sessions.length; slot++) {
      detachSlot(slot);
    }
  }

  /** Detaches a slot and tells the client why. */
  void closeSlot(int slot, String reason) {
    detachSlot(slot);
    if (!isHub) {
      gateway.devices.terminateConnections(identity, reason);
    } else if (subscriber != null) {
      subscriber.prepareCommand().writeDetached(slot, reason);
      gateway.writes.scheduleFlush(subscriber);
    }
  }

  private void completeAttachment(
      int slot, String batteryId, Optional<BatteryEnrolment> enrolment, long lookupSecond) {
    if (!isAttaching(slot) || !batteryId.equals(batteryIds[slot])) {
      return;
    }
    if (enrolment.isEmpty() || !enrolment.get().hubId().equals(identity.name())) {
      closeSlot(slot, "battery_id " + batteryId + " is not enrolled to hub " + identity.name());
      enrolment.ifPresent(present -> recordFormerBattery(slot, batteryId, present, lookupSecond));
      return;
    }
    startSession(slot, enrolment.get());
    slotsByBatteryIndex.put(enrolment.get().batteryIndex(), slot);
    Objects.requireNonNull(slotHistory).recordAttachment(slot, batteryId);
    if (subscriber != null) {
      subscriber.prepareCommand().writeAttached(slot);
      gateway.writes.scheduleFlush(subscriber);
    }
  }

  private void recordFormerBattery(
      int slot, String batteryId, BatteryEnrolment enrolment, long lookupSecond) {
    long lastSecond =
        enrolment.hubId().equals(identity.name())
            ? lookupSecond
            : enrolment.findDepartureSecond(identity.name());
    if (lastSecond >= 0) {
      formerBatteryBySlot.put(
          slot, new FormerBattery(batteryId, enrolment, lastSecond, lookupSecond));
      slotsByBatteryIndex.put(enrolment.batteryIndex(), slot);
      gateway.uploader.trackShard(enrolment.shard());
      Objects.requireNonNull(slotHistory).recordAttachment(slot, batteryId);
    }
  }

  private void startSession(int slot, BatteryEnrolment enrolment) {
    BatterySession session =
        gateway.delivery.attach(enrolment, DeviceRegistry.createHandle(this, slot));
    sessions[slot] = session;
    sessionCount++;
    gateway.uploader.trackShard(enrolment.shard());
  }
}
