package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.SessionPrefetcher;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.Arrays;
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
  final int index;
  final Identity identity;
  final boolean isHub;

  // Owned by InputLimiter. A battery may answer on another connection than its subscriber's.
  long allowanceBytes;
  int creditedReadingCount;

  /** The second whose shard a battery's next backlog message is expected to need, or 0. */
  long backlogSecond;

  /** Null unless this is a hub. */
  final @Nullable HubBatteries hubBatteries;

  private final Gateway gateway;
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
    hubBatteries = isHub ? new HubBatteries(gateway) : null;
  }

  @Nullable BatterySession findSession(int slot) {
    return slot < sessions.length ? sessions[slot] : null;
  }

  long prefetchState() {
    return allowanceBytes + sessions.length;
  }

  long prefetchSession(boolean includesParts) {
    BatterySession session = sessions[0];
    if (session == null) {
      return 0;
    }
    return includesParts
        ? SessionPrefetcher.prefetchParts(session)
        : SessionPrefetcher.prefetchFields(session);
  }

  /**
   * Prefetches the first {@code count} of {@code slots}, which have sessions, for confirmations.
   */
  void prefetchForAnswers(int[] slots, int count) {
    SessionPrefetcher.prefetchForAnswers(sessions, slots, count);
  }

  private boolean isAttaching(int slot) {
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

  /** Returns the session of a battery number: that of {@link HubBatteries}, or else the slot. */
  @Nullable BatterySession findSessionByNumber(int number) {
    return hubBatteries == null ? findSession(number) : hubBatteries.findSession(number);
  }

  String describeMissingEnrolment(String batteryId) {
    return "battery_id " + batteryId + " is not enrolled to hub " + identity.name();
  }

  int getSessionCount() {
    return sessionCount;
  }

  @Nullable DeviceConnection findSubscriber() {
    return subscriber;
  }

  /** A battery that has reported gets a new session, because its last commands may be lost. */
  void setSubscriber(DeviceConnection connection) {
    if (subscriber != null && !subscriber.equals(connection)) {
      subscriber.terminate(
          Disconnect.SESSION_TAKEN_OVER, "another connection subscribed to the battery's commands");
    }
    subscriber = connection;
    BatterySession session = sessions[0];
    if (!isHub && session != null && session.hasReported()) {
      detachSlot(0);
      startSession(0, session.getEnrolment());
    }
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
    // This fails at the limit of names, which the lookup's callback must not.
    Objects.requireNonNull(hubBatteries).internId(batteryId);
    detachSlot(slot);
    if (slot >= sessions.length) {
      sessions = Arrays.copyOf(sessions, 2 * Integer.highestOneBit(slot));
      batteryIds = Arrays.copyOf(batteryIds, sessions.length);
    }
    batteryIds[slot] = batteryId;
    if (!gateway.delivery.lookUpBattery(
        batteryId, enrolment -> completeAttachment(slot, batteryId, enrolment))) {
      closeSlot(slot, "the gateway is overloaded");
    }
  }

  void detachSlot(int slot) {
    if (slot < sessions.length) {
      BatterySession session = sessions[slot];
      sessions[slot] = null;
      batteryIds[slot] = null;
      if (session != null) {
        sessionCount--;
        gateway.delivery.detach(session);
        if (hubBatteries != null) {
          hubBatteries.removeSession(session);
        }
      }
    }
  }

  void setSuspended(boolean isSuspended) {
    for (BatterySession session : sessions) {
      if (session != null) {
        gateway.delivery.setSuspended(session, isSuspended);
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
      int slot, String batteryId, Optional<BatteryEnrolment> enrolment) {
    if (!isAttaching(slot) || !batteryId.equals(batteryIds[slot])) {
      return;
    }
    if (enrolment.isEmpty() || !enrolment.get().hubId().equals(identity.name())) {
      closeSlot(slot, describeMissingEnrolment(batteryId));
      return;
    }
    Objects.requireNonNull(hubBatteries).addSession(batteryId, startSession(slot, enrolment.get()));
    if (subscriber != null) {
      subscriber.prepareCommand().writeAttached(slot);
      gateway.writes.scheduleFlush(subscriber);
    }
  }

  private BatterySession startSession(int slot, BatteryEnrolment enrolment) {
    BatterySession session =
        gateway.delivery.attach(enrolment, DeviceRegistry.createHandle(this, slot));
    sessions[slot] = session;
    sessionCount++;
    gateway.uploader.trackShard(enrolment.shard());
    return session;
  }
}
