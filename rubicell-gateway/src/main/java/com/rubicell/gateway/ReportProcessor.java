package com.rubicell.gateway;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.metering.ReadingColumns;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.ReportHandler;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.MqttProtocolException;
import com.rubicell.protocol.FormatException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes the records of received messages to delivery and to the {@link ReadingSubmitter}. */
final class ReportProcessor implements ReportHandler {
  /** An attachment takes about as long as this many statuses with their readings. */
  private static final int ATTACHMENT_WORK = 5;

  private final Gateway gateway;

  /** The work done so far, in statuses. */
  long workCount;

  // The state of the message that is being decoded.
  private @Nullable DeviceConnection source;

  /** Each has its battery number, as in {@link Device#findSessionByNumber}, for its index. */
  private final ReadingColumns readings = new ReadingColumns();

  private final ConfirmationBatch confirmations = new ConfirmationBatch();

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
    readings.clear();
    try {
      decodeReports(topic, bytes, offset, length);
    } catch (FormatException e) {
      connection.responder.rejectInvalidMessage(
          packetId,
          connection.isResend(),
          PayloadDecoder.mayContainReading(ByteBuffer.wrap(bytes, offset, length)),
          new Rejection(PubAck.PAYLOAD_FORMAT_INVALID, topic.getName() + ": " + e.getMessage()));
      return;
    }
    int messageReadingCount = readings.getReadingCount();
    connection.limiter.refundReadings(
        connection.getDevice(), messageReadingCount, isBacklog, connection.isResend());
    DeviceConnection subscriber = connection.getDevice().findSubscriber();
    if (isBacklog && subscriber != null) {
      gateway.credits.consumeCredit(subscriber, messageReadingCount, gateway.getTickMillis());
    }
    if (messageReadingCount == 0) {
      connection.responder.completeMessage(packetId, 0);
    } else {
      gateway.submitter.submitMessage(connection, packetId, isBacklog, readings);
    }
  }

  @Override
  public void handleStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    workCount++;
    recordConfirmations();

    BatterySession session = findSession(slot);
    getSource().acceptsBatchedAcknowledgements = extension.acceptsBatchedAcknowledgements();
    if (extension.checksReasonCodes()) {
      getSource().enableReasonCodes();
    }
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
    if (getSource().getDevice().isHub) {
      throw new MqttProtocolException(
          Disconnect.IMPLEMENTATION_SPECIFIC_ERROR,
          "upgrade the hub: a reading must name its battery_id (binary code 17), but named slot "
              + slot
              + ". Keep the readings; see docs/battery-protocol.md");
    }
    readings.addReading(slot, second, energyJoules, instructionIndex);
  }

  @Override
  public void handleNamedReading(
      byte[] batteryId,
      int offset,
      int length,
      long second,
      int energyJoules,
      long instructionIndex) {
    Device device = getSource().getDevice();
    int number = 0;
    if (device.hubBatteries != null) {
      number = device.hubBatteries.internId(batteryId, offset, length);
    } else {
      var id = new String(batteryId, offset, length, StandardCharsets.US_ASCII);
      if (!id.equals(device.identity.name())) {
        throw new FormatException(
            "battery_id must be " + device.identity.name() + ", but was " + id);
      }
    }
    readings.addReading(number, second, energyJoules, instructionIndex);
  }

  @Override
  public void handleConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    if (findSession(slot) != null
        && confirmations.addConfirmation(
            slot, bootId, setpointIndex, deadlineUptimeMillis, result)) {
      recordConfirmations();
    }
  }

  @Override
  public void handleCreditRequest(int readingCount) {
    // A resent message may precede the subscription, and its readings must still be taken.
    DeviceConnection subscriber = getSource().getDevice().findSubscriber();
    if (subscriber != null) {
      gateway.credits.requestCredit(
          subscriber,
          readingCount,
          gateway.uploader,
          gateway.delivery.getJournalTimeMillis() / 1000);
    }
  }

  @Override
  public void handleAttach(int slot, String batteryId) {
    workCount += ATTACHMENT_WORK;
    recordConfirmations();
    requireHub("attach").requestAttachment(slot, batteryId);
  }

  @Override
  public void handleDetach(int slot) {
    recordConfirmations();
    requireHub("detach").detachSlot(slot);
  }

  private void decodeReports(Topic topic, byte[] bytes, int offset, int length) {
    try {
      PayloadDecoder.decodeReports(topic.format(), bytes, offset, length, this);
    } finally {
      recordConfirmations();
    }
  }

  /** Call it before any other record that changes a session, so that their order is kept. */
  private void recordConfirmations() {
    if (!confirmations.isEmpty()) {
      confirmations.recordConfirmations(getSource().getDevice(), gateway.delivery);
    }
  }

  private @Nullable BatterySession findSession(int slot) {
    return getSource().getDevice().findSession(slot);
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
