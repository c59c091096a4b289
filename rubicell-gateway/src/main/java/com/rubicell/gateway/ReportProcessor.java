package com.rubicell.gateway;

import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.ReportHandler;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.battery.Topic;
import com.rubicell.protocol.FormatException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes the records of received messages to delivery and to the {@link ReadingSubmitter}. */
final class ReportProcessor implements ReportHandler {
  private final Gateway gateway;

  // The state of the message that is being decoded.
  private @Nullable DeviceConnection source;
  private int messagePacketId;
  private int messageReadingCount;

  /**
   * Attachments and detachments that follow a reading, whose session must last until it is
   * submitted.
   */
  private final List<Runnable> deferredSlotChanges = new ArrayList<>();

  /** The battery id that each slot has after those changes, or null if it is detached. */
  private final Int2ObjectMap<@Nullable String> changingSlots = new Int2ObjectOpenHashMap<>();

  ReportProcessor(Gateway gateway) {
    this.gateway = gateway;
  }

  void processMessage(
      DeviceConnection connection,
      Topic topic,
      int packetId,
      byte[] bytes,
      int offset,
      int length) {
    boolean isBacklog = topic.kind() == Topic.Kind.BACKLOG;
    source = connection;
    messagePacketId = packetId;
    messageReadingCount = 0;
    deferredSlotChanges.clear();
    changingSlots.clear();
    gateway.submitter.beginMessage(connection, packetId, isBacklog);
    try {
      PayloadDecoder.decodeReports(topic.format(), bytes, offset, length, this);
    } catch (FormatException e) {
      connection.responder.rejectInvalidMessage(
          packetId,
          connection.isResend(),
          PayloadDecoder.mayContainReading(ByteBuffer.wrap(bytes, offset, length)),
          new Rejection(PubAck.PAYLOAD_FORMAT_INVALID, topic.getName() + ": " + e.getMessage()));
      deferredSlotChanges.forEach(Runnable::run);
      return;
    }
    connection.limiter.refundReadings(
        connection.getDevice(), messageReadingCount, isBacklog, connection.isResend());
    DeviceConnection subscriber = connection.getDevice().findSubscriber();
    if (isBacklog && subscriber != null) {
      gateway.credits.consumeCredit(subscriber, messageReadingCount, gateway.getTickMillis());
    }
    if (messageReadingCount == 0) {
      connection.responder.completeMessage(packetId, 0);
    } else {
      gateway.submitter.submitMessage();
      deferredSlotChanges.forEach(Runnable::run);
    }
  }

  @Override
  public void handleStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    BatterySession session = findSession(slot);
    getSource().acceptsBatchedAcknowledgements = extension.acceptsBatchedAcknowledgements();
    if (gateway.advisesFailover && extension.acceptsFailover()) {
      getSource().adviseFailover();
    }
    // A battery that cannot receive setpoints must not count as available.
    if (getSource().checkSubscription() && session != null) {
      gateway.delivery.recordStatus(
          session, bootId, uptimeMillis, stateOfChargeWattHours, extension);
    }
  }

  @Override
  public void handleReading(int slot, long second, int energyJoules, long instructionIndex) {
    messageReadingCount++;
    SlotHistory history = getSource().getDevice().slotHistory;
    if (history != null && messagePacketId != NO_PACKET_ID) {
      history.recordReading(messagePacketId, second);
    }
    if (changingSlots.containsKey(slot)) {
      gateway.submitter.holdUnattachedReading(
          slot, changingSlots.get(slot), second, energyJoules, instructionIndex);
    } else {
      gateway.submitter.addReading(slot, second, energyJoules, instructionIndex);
    }
  }

  @Override
  public void handleConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    BatterySession session = findSession(slot);
    if (session != null) {
      gateway.delivery.recordConfirmation(
          session, bootId, setpointIndex, deadlineUptimeMillis, result);
    }
  }

  @Override
  public void handleCreditRequest(int readingCount) {
    // A resent message may precede the subscription, and its readings must still be taken.
    DeviceConnection subscriber = getSource().getDevice().findSubscriber();
    if (subscriber != null) {
      gateway.credits.requestCredit(subscriber, readingCount);
    }
  }

  @Override
  public void handleAttach(int slot, String batteryId) {
    Device hub = requireHub("attach");
    gateway.submitter.recordAttachment(slot);
    changeSlot(slot, batteryId, () -> hub.requestAttachment(slot, batteryId));
  }

  @Override
  public void handleDetach(int slot) {
    Device hub = requireHub("detach");
    changeSlot(slot, null, () -> hub.detachSlot(slot));
  }

  private void changeSlot(int slot, @Nullable String batteryId, Runnable change) {
    if (messageReadingCount == 0) {
      change.run();
    } else {
      changingSlots.put(slot, batteryId);
      deferredSlotChanges.add(change);
    }
  }

  private @Nullable BatterySession findSession(int slot) {
    return changingSlots.containsKey(slot) ? null : getSource().getDevice().findSession(slot);
  }

  private DeviceConnection getSource() {
    return Objects.requireNonNull(source);
  }

  private Device requireHub(String recordType) {
    if (!getSource().getDevice().isHub) {
      throw new FormatException("only a hub may send type " + recordType);
    }
    return getSource().getDevice();
  }
}
