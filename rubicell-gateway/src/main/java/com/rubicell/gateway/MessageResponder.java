package com.rubicell.gateway;

import static com.rubicell.model.battery.ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT;
import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers the messages of one connection.
 *
 * <p>Some MQTT libraries report every PUBACK as a success, so that the battery deletes the
 * readings, and resend after each DISCONNECT. Unless the client declared that it reads reason
 * codes, the PUBACK of a message that it must keep is therefore withheld, and the connection stays
 * open.
 */
final class MessageResponder {
  /** A client with a withheld PUBACK that sends no QoS 1 message for this long is blocked by it. */
  private static final int BLOCKED_TIMEOUT_MILLIS = 30_000;

  /** The longest wait for the PUBACKs of a connection that has exceeded a limit. */
  private static final int DRAIN_TIMEOUT_MILLIS = 10_000;

  /** Each message in a library's queue has its own packet id. */
  private static final int MAX_QUEUED_MESSAGE_COUNT = 0xFFFF;

  /** Closing a socket with unread input resets it, which discards the PUBACKs in transit. */
  private static final int CLOSE_DELAY_MILLIS = 1000;

  /** Paho's default limit on unacknowledged messages. */
  private static final int CLIENT_WINDOW_SIZE = 20;

  /** The most held resends of a hub that do not count against Receive Maximum. */
  private static final int MAX_EXEMPT_RESEND_COUNT = 4096;

  /** After this time a connection that skips or drops resends ends, so that they are sent again. */
  private static final int SKIP_TIMEOUT_MILLIS = 600_000;

  /** Lets the readings that are still held commit, so that each connection advances. */
  private static final int RESEND_DELAY_MILLIS = 10_000;

  private static final Rejection RESEND_REQUIRED =
      new Rejection(PubAck.QUOTA_EXCEEDED, "withheld messages must be sent again");

  private final Gateway gateway;
  private final DeviceConnection connection;
  private final IntSet unansweredPacketIds = new IntArraySet();

  /** By packet id, the answers that replace success once a message's other readings commit. */
  private final Int2ObjectMap<Rejection> pendingRejections = new Int2ObjectArrayMap<>();

  private final Int2ObjectMap<Rejection> withheldRejections = new Int2ObjectArrayMap<>();
  private @Nullable MqttProtocolException exceededLimit;
  private long drainEndMillis;
  private int drainExtensionCount;
  private long lastMessageMillis;
  private boolean hasWithheldWindow;
  private boolean hasExceededLimit;

  /** The resends that this connection ignores; see {@link WithheldResends}. */
  private @Nullable BitSet skippedPacketIds;

  private int skippedCount;

  /** The slots of the readings of withheld messages that are no longer held. */
  private @Nullable BitSet droppedSlots;

  private boolean isResendScheduled;

  MessageResponder(Gateway gateway, DeviceConnection connection) {
    this.gateway = gateway;
    this.connection = connection;
  }

  /** Takes over the resends that made the client's previous connection exceed a limit. */
  void loadSkippedResends(SlotHistory history) {
    skippedPacketIds = gateway.withheldResends.takePacketIds(history.getClient());
  }

  /** Passes the withheld resends to the client's next connection, if they exclude later ones. */
  void storeSkippedResends(SlotHistory history) {
    if (hasExceededLimit
        && history.isLoaded()
        && skippedCount + withheldRejections.size() >= MAX_UNACKNOWLEDGED_COUNT) {
      BitSet packetIds = skippedPacketIds == null ? new BitSet() : skippedPacketIds;
      withheldRejections.keySet().forEach(packetIds::set);
      gateway.withheldResends.storePacketIds(history.getClient(), packetIds);
    }
  }

  /** Returns whether a resent message is ignored on this connection, and counts it if so. */
  boolean skipResend(int packetId, SlotHistory history) {
    // MQTT.js resends one message at a time, and needs an answer to each.
    if (skippedPacketIds == null
        || !skippedPacketIds.get(packetId)
        || unansweredPacketIds.isEmpty()) {
      return false;
    }
    history.pendingResendCount++;
    if (skippedCount++ == 0) {
      var rejection =
          new Rejection(
              PubAck.NOT_AUTHORIZED,
              skippedPacketIds.cardinality() + " withheld messages must be sent again");
      gateway.scheduleTask(SKIP_TIMEOUT_MILLIS, () -> disconnect(rejection));
    }
    return true;
  }

  /** Counts a received message, or returns false if it must be ignored. */
  boolean admitMessage(int packetId, boolean isResend) {
    if (packetId == NO_PACKET_ID) {
      return true;
    }
    if (unansweredPacketIds.contains(packetId)) {
      if (isResend) {
        return false;
      }
      throw new MqttProtocolException(
          Disconnect.PROTOCOL_ERROR, "packet id " + packetId + " is in use");
    }
    if (!isDraining()
        && unansweredPacketIds.size() - countExemptResends() >= MAX_UNACKNOWLEDGED_COUNT) {
      enforceLimit(
          new MqttProtocolException(
              Disconnect.RECEIVE_MAXIMUM_EXCEEDED,
              connection.getDevice().identity
                  + " has more than "
                  + MAX_UNACKNOWLEDGED_COUNT
                  + " unacknowledged messages"));
    }
    if (isDraining()) {
      extendDrain();
      return false;
    }
    unansweredPacketIds.add(packetId);
    lastMessageMillis = gateway.getTickMillis();
    return true;
  }

  /**
   * Ends the connection once the messages that it has sent are answered, so that a client that
   * resends the others advances with each connection. A second violation ends it at once.
   */
  void enforceLimit(MqttProtocolException violation) {
    hasExceededLimit = true;
    if (isDraining() || (!hasPendingMessages() && !isAttachmentQueued())) {
      throw violation;
    }
    exceededLimit = violation;
    drainEndMillis = gateway.getTickMillis() + DRAIN_TIMEOUT_MILLIS;
    checkDrainTimeout(violation);
  }

  private void checkDrainTimeout(MqttProtocolException violation) {
    long remainingMillis = drainEndMillis - gateway.getTickMillis();
    if (remainingMillis > 0) {
      gateway.scheduleTask(remainingMillis, () -> checkDrainTimeout(violation));
    } else {
      connection.handleFailure(violation);
    }
  }

  /** Paho sends {@code attach} behind its whole queue, and no held message commits before that. */
  private boolean isAttachmentQueued() {
    return connection.getDevice().getSessionCount() == 0 && countExemptResends() > 0;
  }

  private void extendDrain() {
    if (isAttachmentQueued() && ++drainExtensionCount <= MAX_QUEUED_MESSAGE_COUNT) {
      lastMessageMillis = gateway.getTickMillis();
      drainEndMillis = lastMessageMillis + DRAIN_TIMEOUT_MILLIS;
    }
  }

  /** Returns whether QoS 1 messages are ignored, because the connection is about to end. */
  boolean isDraining() {
    return exceededLimit != null;
  }

  /**
   * Answers a message whose readings are resolved. A success may wait up to {@code delayMillis} to
   * share a setpoint's write.
   */
  void completeMessage(int packetId, long delayMillis) {
    if (packetId == NO_PACKET_ID) {
      return;
    }
    Rejection rejection = pendingRejections.remove(packetId);
    if (rejection == null) {
      releasePacketId(packetId);
      connection.sendAcknowledgement(packetId, isDraining() ? 0 : delayMillis);
    } else if (rejection.code() == PubAck.IMPLEMENTATION_SPECIFIC_ERROR) {
      sendRejection(packetId, rejection);
    } else {
      rejectMessage(packetId, rejection);
    }
  }

  void refuseReading(int packetId, int slot, long second, String reason) {
    connection.sendReply(reply -> reply.writeReadingRefused(slot, second, reason));
    if (packetId != NO_PACKET_ID && !pendingRejections.containsKey(packetId)) {
      pendingRejections.put(
          packetId,
          new Rejection(
              PubAck.IMPLEMENTATION_SPECIFIC_ERROR,
              "the reading of slot " + slot + " for second " + second + " was refused: " + reason));
    }
  }

  /** Records that a reading of the message was not taken, so that the client must keep it. */
  void recordRejection(int packetId, Rejection rejection) {
    if (packetId == NO_PACKET_ID) {
      sendError(rejection);
    } else {
      pendingRejections.put(packetId, rejection);
    }
  }

  /** Rejects a message that could not be read. */
  void rejectInvalidMessage(
      int packetId, boolean isResend, boolean mayContainReading, Rejection rejection) {
    if (packetId == NO_PACKET_ID || !mayContainReading || acceptsRejection(rejection)) {
      sendError(rejection);
      sendRejection(packetId, rejection);
    } else if (isResend || connection.receivesReplies()) {
      withholdAnswer(packetId, rejection);
    } else {
      // Nothing else can tell this client the cause.
      disconnect(rejection);
    }
  }

  /** Reports why a message has no PUBACK. It still gets one if it completes later. */
  void withholdAnswer(int packetId, Rejection rejection) {
    if (!rejection.equals(withheldRejections.put(packetId, rejection))) {
      sendError(rejection);
    }
    hasWithheldWindow |= withheldRejections.size() >= CLIENT_WINDOW_SIZE;
    if (rejection.code() == PubAck.NOT_AUTHORIZED
        && unansweredPacketIds.size() == 1
        && connection.getDevice().isHub) {
      connection.probeLibrary();
    }
  }

  /**
   * Records that a reading was dropped for a temporary cause. If its message is withheld, only a
   * new connection makes the client resend it.
   */
  void recordDroppedReading(int packetId, int slot) {
    if (isWithheld(packetId)) {
      if (droppedSlots == null) {
        droppedSlots = new BitSet();
        gateway.scheduleTask(SKIP_TIMEOUT_MILLIS, () -> disconnect(RESEND_REQUIRED));
      }
      droppedSlots.set(slot);
    }
  }

  /** An early resend is useful only once every slot of the dropped readings is attached. */
  void checkDroppedReadings() {
    if (droppedSlots != null
        && !isResendScheduled
        && droppedSlots.stream()
            .allMatch(slot -> connection.getDevice().findSession(slot) != null)) {
      isResendScheduled = true;
      gateway.scheduleTask(RESEND_DELAY_MILLIS, () -> disconnect(RESEND_REQUIRED));
    }
  }

  /** Returns whether withheld PUBACKs have ever filled a library's window on this connection. */
  boolean hasWithheldWindow() {
    return hasWithheldWindow;
  }

  boolean isWithheld(int packetId) {
    return withheldRejections.containsKey(packetId);
  }

  /** Returns whether the client keeps the readings of a message that gets this PUBACK. */
  boolean acceptsRejection(Rejection rejection) {
    return connection.checksReasonCodes()
        || (rejection.code() != PubAck.QUOTA_EXCEEDED && connection.isBlockedOnResend());
  }

  /** A new connection lets Paho send the messages that wait behind a window of withheld ones. */
  void checkBlocked(long nowMillis) {
    answerBlockingInvalidMessage();
    // A smaller window than Paho's default shows only as silence.
    hasWithheldWindow |=
        !withheldRejections.isEmpty()
            && nowMillis - lastMessageMillis >= BLOCKED_TIMEOUT_MILLIS / 2;
    if ((withheldRejections.isEmpty() && skippedCount == 0)
        || nowMillis - lastMessageMillis < BLOCKED_TIMEOUT_MILLIS) {
      return;
    }
    Rejection rejection = withheldRejections.values().stream().findFirst().orElse(RESEND_REQUIRED);
    disconnect(
        new Rejection(
            rejection.code(),
            rejection.reason() + "; set Request Problem Information to get this in a PUBACK"));
  }

  /** An invalid message has no held readings, so nothing else reconsiders its answer. */
  private void answerBlockingInvalidMessage() {
    if (unansweredPacketIds.size() != 1) {
      return;
    }
    int packetId = unansweredPacketIds.iterator().nextInt();
    Rejection rejection = withheldRejections.get(packetId);
    if (rejection == null
        || (rejection.code() != PubAck.PAYLOAD_FORMAT_INVALID
            && rejection.code() != PubAck.TOPIC_NAME_INVALID)) {
      return;
    }
    if (acceptsRejection(rejection)) {
      sendRejection(packetId, rejection);
    } else {
      connection.probeLibrary();
    }
  }

  /** Paho resends its whole queue in order, so resends that stay held would exclude all others. */
  private int countExemptResends() {
    SlotHistory history = connection.getDevice().slotHistory;
    return history == null || connection.checksReasonCodes()
        ? 0
        : Math.min(history.pendingResendCount, MAX_EXEMPT_RESEND_COUNT);
  }

  private void rejectMessage(int packetId, Rejection rejection) {
    if (acceptsRejection(rejection)) {
      sendError(rejection);
      sendRejection(packetId, rejection);
    } else if (rejection.code() == PubAck.QUOTA_EXCEEDED && !isWithheld(packetId)) {
      // The cause is temporary, and only a new connection makes the client resend.
      disconnect(rejection);
    } else {
      withholdAnswer(packetId, rejection);
    }
  }

  private boolean hasPendingMessages() {
    return unansweredPacketIds.size() > withheldRejections.size();
  }

  private void releasePacketId(int packetId) {
    unansweredPacketIds.remove(packetId);
    withheldRejections.remove(packetId);
    MqttProtocolException violation = exceededLimit;
    if (violation != null && !hasPendingMessages()) {
      gateway.scheduleTask(CLOSE_DELAY_MILLIS, () -> connection.handleFailure(violation));
    }
  }

  private void sendRejection(int packetId, Rejection rejection) {
    if (packetId != NO_PACKET_ID) {
      releasePacketId(packetId);
      connection.sendRejection(packetId, rejection);
    }
  }

  private void sendError(Rejection rejection) {
    gateway.counters.incrementLocal(GatewayCounter.MESSAGES_REJECTED);
    connection.sendReply(
        reply -> reply.writeError(ServerPackets.sanitizeMessage(rejection.reason())));
  }

  private void disconnect(Rejection rejection) {
    connection.terminate(Disconnect.valueOf(rejection.code().byteValue()), rejection.reason());
  }
}
