package com.rubicell.gateway;

import static com.rubicell.model.battery.ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT;
import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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

  /** Closing a socket with unread input resets it, which discards the PUBACKs in transit. */
  private static final int CLOSE_DELAY_MILLIS = 1000;

  /** How long a connection lasts after the readings of a withheld message have been dropped. */
  private static final int RESEND_DELAY_MILLIS = 60_000;

  /** A hub's withheld invalid messages beyond this many count as unacknowledged. */
  private static final int MAX_EXEMPT_INVALID_COUNT = 4096;

  /** Beyond this many packet ids, a hash table is faster than a search of an array. */
  private static final int MAX_ARRAY_SET_SIZE = 32;

  /** Stays empty. Most connections never need a map of their own, which would cost cache misses. */
  private static final Int2ObjectMap<Rejection> NO_REJECTIONS = new Int2ObjectArrayMap<>();

  /** MQTT counts this code as a success. */
  private static final Rejection QUARANTINED =
      new Rejection(
          PubAck.NO_MATCHING_SUBSCRIBERS,
          "some readings are stored, and count once their battery is enrolled to this hub");

  /** The unanswered messages that are a {@link HeldMessage}. Owned by {@link ReadingSubmitter}. */
  int heldMessageCount;

  private final Gateway gateway;
  private final DeviceConnection connection;

  /** The storage with which {@link #unansweredPacketIds} starts, which lies beside this object. */
  private final int[] firstPacketIds = new int[3];

  private IntSet unansweredPacketIds = new IntArraySet(firstPacketIds, 0);

  /** By packet id, the answers that replace success once a message's other readings commit. */
  private Int2ObjectMap<Rejection> pendingRejections = NO_REJECTIONS;

  private Int2ObjectMap<Rejection> withheldRejections = NO_REJECTIONS;
  private int withheldInvalidCount;
  private @Nullable MqttProtocolException exceededLimit;
  private long lastMessageMillis;
  private boolean isResendScheduled;

  MessageResponder(Gateway gateway, DeviceConnection connection) {
    this.gateway = gateway;
    this.connection = connection;
  }

  long prefetchState() {
    return (long) unansweredPacketIds.size() + firstPacketIds[0];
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
        && unansweredPacketIds.size() - countExemptMessages() >= MAX_UNACKNOWLEDGED_COUNT) {
      enforceLimit(
          new MqttProtocolException(
              Disconnect.RECEIVE_MAXIMUM_EXCEEDED,
              connection.getDevice().identity
                  + " has more than "
                  + MAX_UNACKNOWLEDGED_COUNT
                  + " unacknowledged messages"));
    }
    if (isDraining()) {
      return false;
    }
    if (unansweredPacketIds.size() == MAX_ARRAY_SET_SIZE
        && unansweredPacketIds instanceof IntArraySet) {
      unansweredPacketIds = new IntOpenHashSet(unansweredPacketIds);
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
    if (isDraining() || !hasPendingMessages()) {
      throw violation;
    }
    exceededLimit = violation;
    gateway.scheduleTask(DRAIN_TIMEOUT_MILLIS, () -> connection.handleFailure(violation));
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
    } else if (rejection.code() == PubAck.IMPLEMENTATION_SPECIFIC_ERROR
        || rejection.equals(QUARANTINED)) {
      sendRejection(packetId, rejection);
    } else {
      rejectMessage(packetId, rejection);
    }
  }

  void refuseReading(int packetId, int batteryIndex, long second, String reason) {
    HubBatteries batteries = connection.getDevice().hubBatteries;
    String subject;
    if (batteries == null) {
      subject = "slot 0";
      connection.sendReply(reply -> reply.writeReadingRefused(0, second, reason));
    } else {
      String batteryId = batteries.getIdByBatteryIndex(batteryIndex);
      subject = "battery_id " + batteryId;
      connection.sendReply(reply -> reply.writeNamedReadingRefused(batteryId, second, reason));
    }
    if (packetId != NO_PACKET_ID && !pendingRejections.containsKey(packetId)) {
      recordRejection(
          packetId,
          new Rejection(
              PubAck.IMPLEMENTATION_SPECIFIC_ERROR,
              "the reading of " + subject + " for second " + second + " was refused: " + reason));
    }
  }

  /** Records that the readings which held the message up are in the quarantine. */
  void recordQuarantine(int packetId) {
    if (!pendingRejections.containsKey(packetId)) {
      recordRejection(packetId, QUARANTINED);
    }
  }

  /** Records that a reading of the message was not taken, so that the client must keep it. */
  void recordRejection(int packetId, Rejection rejection) {
    if (packetId == NO_PACKET_ID) {
      sendError(rejection);
    } else {
      pendingRejections = makeWritable(pendingRejections);
      pendingRejections.put(packetId, rejection);
    }
  }

  /** Rejects a message that could not be read. */
  void rejectInvalidMessage(
      int packetId, boolean isResend, boolean mayContainReading, Rejection rejection) {
    if (packetId == NO_PACKET_ID || !mayContainReading || connection.checksReasonCodes()) {
      sendError(rejection);
      sendRejection(packetId, rejection);
    } else if (isResend || connection.receivesReplies()) {
      withheldInvalidCount++;
      withholdAnswer(packetId, rejection);
    } else {
      // Nothing else can tell this client the cause.
      disconnect(rejection);
    }
  }

  /** Reports why a message has no PUBACK. It still gets one if it completes later. */
  void withholdAnswer(int packetId, Rejection rejection) {
    withheldRejections = makeWritable(withheldRejections);
    if (!rejection.equals(withheldRejections.put(packetId, rejection))) {
      sendError(rejection);
    }
  }

  /** Sends the withheld PUBACKs of invalid messages. Each retry reconsiders a held message's. */
  void answerInvalidMessages() {
    withheldInvalidCount = 0;
    new Int2ObjectLinkedOpenHashMap<>(withheldRejections)
        .forEach(
            (packetId, rejection) -> {
              if (rejection.code() == PubAck.PAYLOAD_FORMAT_INVALID
                  || rejection.code() == PubAck.TOPIC_NAME_INVALID) {
                sendRejection(packetId, rejection);
              }
            });
  }

  /** A new connection lets Paho send the messages that wait behind a window of withheld ones. */
  void checkBlocked(long nowMillis) {
    if (!withheldRejections.isEmpty() && nowMillis - lastMessageMillis >= BLOCKED_TIMEOUT_MILLIS) {
      Rejection rejection = withheldRejections.values().iterator().next();
      disconnect(
          new Rejection(
              rejection.code(),
              rejection.reason()
                  + "; set Request Problem Information, or bit 3 of features, to get this in a PUBACK"));
    }
  }

  /**
   * Paho resends its whole queue in order, so messages that stay held would exclude all later ones.
   * The limit on held readings bounds them instead.
   */
  private int countExemptMessages() {
    return connection.getDevice().isHub && !connection.checksReasonCodes()
        ? Math.max(heldMessageCount, withheldRejections.size())
            - Math.max(0, withheldInvalidCount - MAX_EXEMPT_INVALID_COUNT)
        : 0;
  }

  private void rejectMessage(int packetId, Rejection rejection) {
    if (connection.checksReasonCodes()) {
      sendError(rejection);
      sendRejection(packetId, rejection);
    } else if (rejection.code() != PubAck.QUOTA_EXCEEDED) {
      withholdAnswer(packetId, rejection);
    } else if (!withheldRejections.containsKey(packetId)) {
      // The cause is temporary, and only a new connection makes the client resend.
      disconnect(rejection);
    } else if (!isResendScheduled) {
      // An immediate resend would meet the same cause, and would interrupt the live readings.
      isResendScheduled = true;
      gateway.scheduleTask(RESEND_DELAY_MILLIS, () -> disconnect(rejection));
    }
  }

  private static Int2ObjectMap<Rejection> makeWritable(Int2ObjectMap<Rejection> rejections) {
    return rejections.isEmpty() ? new Int2ObjectLinkedOpenHashMap<>(1) : rejections;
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
