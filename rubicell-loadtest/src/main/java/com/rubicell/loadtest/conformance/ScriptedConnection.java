package com.rubicell.loadtest.conformance;

import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.battery.ReportHandler;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttConnection;
import com.rubicell.mqtt.TopicTable;
import com.rubicell.protocol.FormatException;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The gateway's end of a connection from the device. Of a hub, the first attached battery is
 * tested.
 */
final class ScriptedConnection extends MqttConnection implements ReportHandler {
  private static final TopicTable TOPICS = new TopicTable(Topic.NAMES);

  /** Small, so that a backlog needs several rounds. */
  private static final int CREDIT = 2;

  /** How messages with readings are answered. */
  enum Behavior {
    ACKNOWLEDGE,
    REJECT,
    /** PUBACKs wait for the next change of behavior. PINGREQ is answered. */
    HOLD,
    IGNORE
  }

  private final Executor eventLoop;
  private final ScriptedGateway gateway;
  private Behavior behavior = Behavior.ACKNOWLEDGE;
  private PayloadFormat format = PayloadFormat.JSON;
  private final List<Integer> heldPacketIds = new ArrayList<>();
  private int testedSlot;
  private String testedId = "";
  private boolean isHub;
  private int remainingCredit;
  private int messageReadingCount;

  ScriptedConnection(ByteStream stream, Executor eventLoop, ScriptedGateway gateway) {
    super(stream, TOPICS, ProtocolLimits.MAX_PACKET_BYTES);
    this.eventLoop = eventLoop;
    this.gateway = gateway;
  }

  int getTestedSlot() {
    return testedSlot;
  }

  void setBehavior(Behavior newBehavior) {
    eventLoop.execute(
        () -> {
          behavior = newBehavior;
          heldPacketIds.forEach(packetId -> sendAcknowledgement(packetId, PubAck.SUCCESS));
          heldPacketIds.clear();
        });
  }

  /** May be called from any thread. */
  boolean isOpen() {
    return !CompletableFuture.supplyAsync(this::isClosed, eventLoop).join();
  }

  /** Sends the records that {@code content} writes. May be called from any thread. */
  void sendCommand(Consumer<CommandWriter> content) {
    eventLoop.execute(
        () -> {
          CommandWriter writer = new CommandWriter(format);
          content.accept(writer);
          writePublish(
              Topic.computeIndex(format, Topic.Kind.COMMAND),
              NO_PACKET_ID,
              writer.getBytes(),
              writer.getLength());
          flushPackets();
        });
  }

  @Override
  protected void handleControlPacket(MqttMessage message) {
    if (message instanceof MqttConnectMessage) {
      writeControlPacket(
          MqttMessageBuilders.connAck()
              .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
              .build());
    } else if (message instanceof MqttSubscribeMessage subscribe) {
      handleSubscribe(subscribe);
    } else if (message.fixedHeader().messageType() == MqttMessageType.PINGREQ
        && behavior != Behavior.IGNORE) {
      writeControlPacket(MqttMessage.PINGRESP);
    }
    flushPackets();
  }

  private void handleSubscribe(MqttSubscribeMessage message) {
    var result = MqttMessageBuilders.subAck().packetId(message.variableHeader().messageId());
    int topicMask = 0;
    for (var subscription : message.payload().topicSubscriptions()) {
      topicMask |= TOPICS.matchFilter(subscription.topicFilter());
      result.addGrantedQos(MqttQoS.AT_MOST_ONCE);
    }
    writeControlPacket(result.build());
    for (PayloadFormat candidate : PayloadFormat.values()) {
      if ((topicMask & (1 << Topic.computeIndex(candidate, Topic.Kind.COMMAND))) != 0) {
        format = candidate;
        sendCommand(writer -> writer.writeTime(System.currentTimeMillis()));
        gateway.setSubscriber(this);
      }
    }
  }

  @Override
  protected void handlePublish(int topicIndex, int packetId, byte[] bytes, int offset, int length) {
    Topic topic = Topic.ALL.get(topicIndex);
    if (topic.isFromGateway()) {
      handleUnknownTopic(topic.getName(), packetId, ByteBuffer.wrap(bytes, offset, length));
      return;
    }
    messageReadingCount = 0;
    try {
      PayloadDecoder.decodeReports(topic.format(), bytes, offset, length, this);
    } catch (FormatException e) {
      reportError("invalid payload: " + e.getMessage());
    }
    if (topic.kind() == Topic.Kind.BACKLOG) {
      if (messageReadingCount > remainingCredit) {
        reportError(
            "sent "
                + messageReadingCount
                + " backlog readings with a credit of "
                + remainingCredit);
      }
      remainingCredit = Math.max(0, remainingCredit - messageReadingCount);
    }
    if (packetId == NO_PACKET_ID) {
      if (messageReadingCount > 0) {
        reportError("sent readings at QoS 0");
      }
    } else if (behavior == Behavior.HOLD) {
      heldPacketIds.add(packetId);
    } else if (behavior != Behavior.IGNORE) {
      sendAcknowledgement(
          packetId, behavior == Behavior.REJECT ? PubAck.QUOTA_EXCEEDED : PubAck.SUCCESS);
    }
  }

  private void sendAcknowledgement(int packetId, PubAck reason) {
    writeControlPacket(
        MqttMessageBuilders.pubAck().packetId(packetId).reasonCode(reason.byteValue()).build());
    flushPackets();
  }

  @Override
  public void handleStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    addEvent(
        slot,
        new DeviceEvent.Status(
            bootId, uptimeMillis, ScriptedGateway.getMonotonicMillis(), extension));
  }

  @Override
  public void handleReading(int slot, long second, int energyJoules, long instructionIndex) {
    if (isHub) {
      reportError("a hub's reading must name its battery_id, but named slot " + slot);
    }
    addReading(slot == testedSlot, second, energyJoules, instructionIndex);
  }

  @Override
  public void handleNamedReading(
      byte[] batteryId,
      int offset,
      int length,
      long second,
      int energyJoules,
      long instructionIndex) {
    // A resend may precede the first attach.
    boolean isTested =
        !isHub || new String(batteryId, offset, length, StandardCharsets.US_ASCII).equals(testedId);
    addReading(isTested, second, energyJoules, instructionIndex);
  }

  private void addReading(boolean isTested, long second, int energyJoules, long instructionIndex) {
    if (instructionIndex < 0) {
      reportError("instruction_index must not be negative, but was " + instructionIndex);
    }
    messageReadingCount++;
    if (isTested) {
      gateway.addEvent(new DeviceEvent.Reading(second, energyJoules, instructionIndex));
    }
  }

  @Override
  public void handleConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    addEvent(
        slot, new DeviceEvent.Confirmation(bootId, setpointIndex, deadlineUptimeMillis, result));
  }

  @Override
  public void handleCreditRequest(int readingCount) {
    if (behavior == Behavior.IGNORE) {
      return;
    }
    sendCommand(
        writer -> {
          remainingCredit = CREDIT;
          writer.writeCredit(CREDIT);
        });
  }

  @Override
  public void handleAttach(int slot, String batteryId) {
    testedSlot = isHub ? testedSlot : slot;
    testedId = isHub ? testedId : batteryId;
    isHub = true;
    sendCommand(writer -> writer.writeAttached(slot));
  }

  @Override
  public void handleDetach(int slot) {
    addEvent(slot, new DeviceEvent.ProtocolError("detached the battery under test"));
  }

  @Override
  protected void handleUnknownTopic(String topic, int packetId, ByteBuffer payload) {
    reportError("published to " + topic + ", which is neither a report nor a backlog topic");
  }

  @Override
  protected void handleAcknowledgement(int packetId, byte reasonCode) {
    reportError("sent PUBACK " + packetId + ", but commands have QoS 0");
  }

  @Override
  public void handleFailure(Throwable cause) {
    if (!(cause instanceof IOException)) {
      reportError(String.valueOf(cause.getMessage()));
    }
    closeConnection();
  }

  @Override
  protected void recordPacket(int byteCount) {}

  @Override
  protected void handleClosed() {}

  private void addEvent(int slot, DeviceEvent event) {
    if (slot == testedSlot) {
      gateway.addEvent(event);
    }
  }

  private void reportError(String description) {
    gateway.addEvent(new DeviceEvent.ProtocolError(description));
  }
}
