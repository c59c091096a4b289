package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.BatterySession;
import com.rubicell.metering.ReadingColumns;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.metering.UploadListener;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.ReportHandler;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.battery.Topic;
import com.rubicell.protocol.FormatException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes the records of received messages to delivery and metering, and acknowledges each message
 * once its readings are committed.
 *
 * <p>A message's token holds all that its PUBACK needs, so a waiting message occupies no memory
 * here: the connection id (32 bits), the low bits of its oldest second (15), the backlog flag (1)
 * and the packet id (16).
 */
final class ReportProcessor implements ReportHandler, UploadListener {
  private static final int PACKET_ID_MASK = 0xFFFF;
  private static final int BACKLOG_FLAG = 1 << 16;
  private static final int SECOND_SHIFT = 17;
  private static final long SECOND_MASK = 0x7FFF;
  private static final int NO_SLOT = -1;

  /**
   * A live reading's PUBACK may wait for other output until this long after the end of its second.
   * Each connection has its own value in the range, so that the deadlines do not coincide.
   */
  private static final int MIN_ACKNOWLEDGEMENT_AGE_MILLIS = 1250;

  private static final int MAX_ACKNOWLEDGEMENT_AGE_MILLIS = 1550;

  private final Gateway gateway;
  private final ReadingColumns readings = new ReadingColumns();

  // The state of the message that is being decoded.
  private @Nullable DeviceConnection source;
  private boolean isBacklog;
  private long oldestSecond;
  private int unattachedSlot;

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
    source = connection;
    isBacklog = topic.kind() == Topic.Kind.BACKLOG;
    oldestSecond = Long.MAX_VALUE;
    unattachedSlot = NO_SLOT;
    readings.clear();

    try {
      PayloadDecoder.decodeReports(topic.format(), bytes, offset, length, this);
    } catch (FormatException e) {
      connection.rejectMessage(
          packetId, PubAck.PAYLOAD_FORMAT_INVALID, topic.getName() + ": " + e.getMessage());
      return;
    }
    if (isBacklog) {
      gateway.credits.consumeCredit(
          connection, readings.getReadingCount(), gateway.getTickMillis());
    }
    if (unattachedSlot != NO_SLOT) {
      connection.requestResend(
          packetId,
          PubAck.NOT_AUTHORIZED,
          "a reading names slot " + unattachedSlot + ", which is not attached");
    } else if (readings.getReadingCount() == 0) {
      connection.acknowledgeMessage(packetId, 0);
    } else {
      long token =
          ((long) connection.id << Integer.SIZE)
              | ((oldestSecond & SECOND_MASK) << SECOND_SHIFT)
              | (isBacklog ? BACKLOG_FLAG : 0)
              | packetId;
      if (!gateway.uploader.submitReadings(token, isBacklog, readings)) {
        connection.requestResend(
            packetId,
            PubAck.QUOTA_EXCEEDED,
            "the gateway's upload queue is full; retry under credit");
      }
    }
  }

  @Override
  public void handleStatus(
      int slot,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    Device device = getSource().getDevice();
    BatterySession session = device.findSession(slot);
    // A battery that cannot receive setpoints must not count as available.
    if (session != null && device.findSubscriber() != null) {
      gateway.delivery.recordStatus(
          session, bootId, uptimeMillis, stateOfChargeWattHours, extension);
    }
  }

  @Override
  public void handleReading(int slot, long second, int energyJoules, long instructionIndex) {
    BatterySession session = getSource().getDevice().findSession(slot);
    if (session == null) {
      unattachedSlot = slot;
      return;
    }
    readings.addReading(
        session.getEnrolment().batteryIndex(), second, energyJoules, instructionIndex);
    if (!isBacklog) {
      oldestSecond = Math.min(oldestSecond, second);
      gateway.delivery.recordReading(session, second, energyJoules, instructionIndex);
    }
  }

  @Override
  public void handleConfirmation(
      int slot,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    BatterySession session = getSource().getDevice().findSession(slot);
    if (session != null) {
      gateway.delivery.recordConfirmation(
          session, bootId, setpointIndex, deadlineUptimeMillis, result);
    }
  }

  @Override
  public void handleCreditRequest(int readingCount) {
    gateway.credits.requestCredit(requireSubscriber("credit_request"), readingCount);
  }

  @Override
  public void handleAttach(int slot, String batteryId) {
    requireHub("attach").requestAttachment(slot, batteryId);
  }

  @Override
  public void handleDetach(int slot) {
    requireHub("detach").detachSlot(slot);
  }

  @Override
  public void handleReadingRefused(
      long token, int batteryIndex, long second, ReadingRefusal reason) {
    gateway.counters.countRefusal(reason);
    DeviceConnection connection = findConnection(token);
    if (connection != null) {
      connection.refuseReading(
          (int) token & PACKET_ID_MASK,
          connection.getDevice().getSlot(batteryIndex),
          second,
          reason.getLabel());
    }
  }

  @Override
  public void handleReadingsCommitted(long token) {
    DeviceConnection connection = findConnection(token);
    if (connection != null) {
      connection.acknowledgeMessage(
          (int) token & PACKET_ID_MASK,
          (token & BACKLOG_FLAG) == 0 ? computeDelayMillis(token, connection) : 0);
    }
  }

  private long computeDelayMillis(long token, DeviceConnection connection) {
    long nowMillis = gateway.delivery.getJournalTimeMillis();
    long elapsedSeconds = (nowMillis / 1000 - (token >>> SECOND_SHIFT)) & SECOND_MASK;
    long ageMillis = Math.max(0, (elapsedSeconds - 1) * 1000 + nowMillis % 1000);
    return MIN_ACKNOWLEDGEMENT_AGE_MILLIS
        + Math.floorMod(
            connection.id, MAX_ACKNOWLEDGEMENT_AGE_MILLIS - MIN_ACKNOWLEDGEMENT_AGE_MILLIS)
        - ageMillis;
  }

  private @Nullable DeviceConnection findConnection(long token) {
    return gateway.findConnection((int) (token >>> Integer.SIZE));
  }

  private DeviceConnection getSource() {
    return Objects.requireNonNull(source);
  }

  private DeviceConnection requireSubscriber(String recordType) {
    DeviceConnection subscriber = getSource().getDevice().findSubscriber();
    if (subscriber == null) {
      throw new FormatException(
          "type " + recordType + " needs a subscription to the command topic");
    }
    return subscriber;
  }

  private Device requireHub(String recordType) {
    if (!getSource().getDevice().isHub) {
      throw new FormatException("only a hub may send type " + recordType);
    }
    return requireSubscriber(recordType).getDevice();
  }
}
