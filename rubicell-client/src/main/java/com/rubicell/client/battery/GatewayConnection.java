package com.rubicell.client.battery;

import static com.rubicell.model.dispatch.Fields.requireRange;

import com.rubicell.model.battery.CommandHandler;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.battery.ReportWriter;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttConnection;
import com.rubicell.mqtt.TopicTable;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.concurrent.FastThreadLocal;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One MQTT connection of a {@link BatteryClient}. */
final class GatewayConnection extends MqttConnection implements CommandHandler {
  private static final TopicTable TOPICS = new TopicTable(Topic.NAMES);
  private static final int KEEP_ALIVE_SECONDS = 20;

  /** A connection that lasted this long resets the client's backoff. */
  private static final int STABLE_AGE_SECONDS = 30;

  private static final int ATTACH_RETRY_SECONDS = 30;

  /** With the default delivery window, a longer round trip makes a slow link. */
  private static final int MAX_DISPATCH_ROUND_TRIP_MILLIS = 200;

  /** Other records leave room for a full message of readings in the same packet. */
  private static final int MAX_CONTROL_BYTES = 32 * 1024;

  /**
   * Statuses beyond one TCP segment get a message of their own. A gateway reads only whole
   * messages, so the upload time of the readings would shorten every setpoint's deadline.
   */
  private static final int MAX_SHARED_STATUS_BYTES = 1400;

  /** Half of the gateway's limit, so that a backlog leaves room for live readings. */
  private static final int MAX_BACKLOG_MESSAGE_COUNT = ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT / 2;

  /** Shared, because a backlog message is 300 times the size of a live one. */
  private static final ThreadLocal<Map<PayloadFormat, ReportWriter>> BACKLOG_WRITERS =
      ThreadLocal.withInitial(() -> new EnumMap<>(PayloadFormat.class));

  private static final FastThreadLocal<MutableSetpoint> SETPOINTS =
      new FastThreadLocal<>() {
        @Override
        protected MutableSetpoint initialValue() {
          return new MutableSetpoint();
        }
      };

  final InetSocketAddress address;

  private final BatteryClient client;
  private final Identity identity;
  private final PayloadFormat format;
  private final List<? extends BatteryDevice> devices;
  private final BatteryIds ids;
  private final ReadingStore store;
  private final ReportWriter reports;
  private final BitSet attachedSlots = new BitSet();

  /** The slots without an attachment whose readings can be sent. */
  private final BitSet refusedSlots = new BitSet(0);

  /** The slots whose device has given no valid id. */
  private final BitSet unnamedSlots = new BitSet(0);

  private final Int2IntMap refusalCountBySlot = new Int2IntOpenHashMap(0);
  private final SilenceDetector silence = new SilenceDetector();
  private String closeReason = "the gateway closed the connection";
  private boolean isEstablished;
  private boolean hasAttachedSlot;
  private boolean hasRequestedCredit;
  private boolean hasAcknowledgement;
  private boolean hasFailoverAdvice;
  private int unacknowledgedCount;
  private int silentSeconds;
  private int ageSeconds;

  /** When the latest CONNECT or PINGREQ was sent. */
  private long requestNanos;

  /** The shortest time to a CONNACK or PINGRESP, or 0 before the CONNACK. */
  private long roundTripMillis;

  GatewayConnection(
      ByteStream stream,
      InetSocketAddress address,
      BatteryClient client,
      BatteryClientOptions options,
      List<? extends BatteryDevice> devices,
      BatteryIds ids,
      ReadingStore store) {
    super(stream, TOPICS, ProtocolLimits.MAX_PACKET_BYTES);
    this.address = address;
    this.client = client;
    this.identity = options.identity();
    this.format = options.format();
    this.devices = devices;
    this.ids = ids;
    this.store = store;
    this.reports = new ReportWriter(format);
  }

  /**
   * Sends CONNECT and SUBSCRIBE together. The gateway's first time record completes the session.
   */
  void startSession() {
    requestNanos = client.getTimerNanos();
    var properties = new MqttProperties();
    properties.add(
        new MqttProperties.IntegerProperty(MqttProperties.REQUEST_PROBLEM_INFORMATION, 1));
    writeControlPacket(
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_5)
            .clientId(selectClientId())
            .username(identity.toString())
            .cleanSession(true)
            .properties(properties)
            .keepAlive(KEEP_ALIVE_SECONDS)
            .build());
    writeControlPacket(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.AT_MOST_ONCE, "v1/" + format.getLabel() + "/#")
            .build());
    flushPackets();
  }

  /**
   * Returns the first valid battery id, so that a reconnection replaces its own connection and no
   * other of the hub. Without one, the gateway assigns an id.
   */
  private String selectClientId() {
    for (int slot = 0; slot < devices.size(); slot++) {
      try {
        return ids.getId(slot);
      } catch (RuntimeException _) {
        // The slot's attachment reports the failure.
      }
    }
    return "";
  }

  boolean isEstablished() {
    return isEstablished;
  }

  boolean isAttached(int slot) {
    return attachedSlots.get(slot);
  }

  long getExcessRoundTripMillis() {
    return Math.max(0, roundTripMillis - MAX_DISPATCH_ROUND_TRIP_MILLIS);
  }

  void announceBacklog() {
    requestCredit();
    flushReports();
  }

  void closeUnlessEstablished() {
    if (!isEstablished) {
      closeWithReason("the gateway did not complete the session");
    }
  }

  /** Runs the timers. Call it once a second. */
  void advanceTimers() {
    boolean expectsResponse = store.getUnacknowledgedMessageCount() > 0;
    int timeoutSeconds = client.computeResponseTimeoutSeconds();
    long limitSeconds = timeoutSeconds + ByteStream.getInputLagMillis() / 1000;
    boolean isRequestUnanswered =
        isEstablished
            && (silence.hasPinged() || hasPendingAttachment())
            && getTimerMillis() - silence.getSinceMillis() > 1000 * limitSeconds;
    if ((expectsResponse && ++silentSeconds > limitSeconds) || isRequestUnanswered) {
      closeWithReason("the gateway did not respond for " + timeoutSeconds + " s");
    } else if (++ageSeconds % ATTACH_RETRY_SECONDS == 0) {
      int[] slots = IntStream.concat(refusedSlots.stream(), unnamedSlots.stream()).toArray();
      refusedSlots.clear();
      unnamedSlots.clear();
      Arrays.stream(slots).forEach(this::requestAttachment);
      trimBuffers(/* usualBytes= */ 0);
    } else if (getExcessRoundTripMillis() > 0
        && ageSeconds >= 4
        && Integer.bitCount(ageSeconds) == 1) {
      // A busy gateway may have caused the long round trip, so it is measured at doubling
      // intervals.
      sendPing();
    }
  }

  /** Asks the client to fail over if the gateway is unresponsive. Call it once a second. */
  void checkSilence() {
    if (isClosed() || !isEstablished) {
      return;
    }
    long remainingMillis =
        silence.computeDeadlineMillis(
                roundTripMillis,
                unacknowledgedCount != 0 || hasPendingAttachment(),
                identity.role() == AccessRole.HUB)
            + ByteStream.getInputLagMillis()
            - getTimerMillis();
    if (remainingMillis > 1000) {
      return;
    }
    if (remainingMillis > 0) {
      client.scheduleTask(remainingMillis, this::checkSilence);
    } else if (silence.hasPinged()) {
      client.startFailover(this, "the gateway did not answer a PINGREQ");
    } else {
      silence.recordPing(getTimerMillis());
      sendPing();
      checkSilence();
    }
  }

  private boolean hasPendingAttachment() {
    return attachedSlots.cardinality() + refusedSlots.cardinality() + unnamedSlots.cardinality()
        < ids.getSlotCount();
  }

  /** Returns whether the reason for a failover still holds. */
  boolean needsFailover() {
    return silence.hasPinged() || hasFailoverAdvice;
  }

  boolean hasAcknowledgement() {
    return hasAcknowledgement;
  }

  boolean isStable() {
    return isEstablished && ageSeconds > STABLE_AGE_SECONDS;
  }

  private void sendPing() {
    requestNanos = client.getTimerNanos();
    writeControlPacket(MqttMessage.PINGREQ);
    flushPackets();
  }

  private long getTimerMillis() {
    return TimeUnit.NANOSECONDS.toMillis(client.getTimerNanos());
  }

  /** Sends each attached battery's status, and the live readings. */
  void sendReport() {
    for (int slot = attachedSlots.nextSetBit(0);
        slot >= 0;
        slot = attachedSlots.nextSetBit(slot + 1)) {
      writeStatus(slot);
    }
    requestCredit();
    if (reports.getLength() > MAX_SHARED_STATUS_BYTES) {
      publishRecords(reports, Topic.Kind.REPORT, NO_PACKET_ID);
    }
    store.takeDeferredReadings(
        attachedSlots, message -> publishReadings(Topic.Kind.REPORT, message));
    while (store.hasLiveReadings()
        && store.getUnacknowledgedMessageCount() < ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT) {
      publishReadings(Topic.Kind.REPORT, store.takeLiveReadings(attachedSlots));
    }
    store.moveLiveReadingsToBacklog();
    flushReports();
  }

  @Override
  public void handleSetpoint(int slot, SetpointView setpoint) {
    recordService();
    ConfirmationResult result = devices.get(slot).applySetpoint(setpoint);
    prepareRecord()
        .writeConfirmation(
            slot,
            setpoint.bootId(),
            setpoint.setpointIndex(),
            setpoint.applyByUptimeMillis(),
            result);
  }

  @Override
  public void handleRenewal(int slot, LeaseRenewal renewal) {
    answerRenewal(slot, renewal, renewal.setpointIndex(), devices.get(slot).renewLease(renewal));
  }

  @Override
  public void handleContinuation(int slot, Continuation continuation) {
    answerRenewal(
        slot,
        continuation.renewal(),
        continuation.nextSetpointIndex(),
        devices.get(slot).continueSetpoint(continuation));
  }

  private void answerRenewal(
      int slot, LeaseRenewal renewal, long setpointIndex, boolean isHonoured) {
    if (isHonoured) {
      // A probe or a time record is no response: a gateway that is cut off still sends those.
      recordService();
    } else {
      prepareRecord()
          .writeConfirmation(
              slot,
              renewal.bootId(),
              setpointIndex,
              renewal.holdUntilUptimeMillis(),
              ConfirmationResult.EXPIRED);
    }
  }

  /** Records a command that only a gateway with a grant sends. */
  private void recordService() {
    silentSeconds = 0;
    hasFailoverAdvice = false;
  }

  @Override
  public void handleFailover() {
    hasFailoverAdvice = true;
    client.startFailover(this, "the gateway advised a failover");
  }

  @Override
  public void handleTime(long unixMillis) {
    client.setJournalTime(unixMillis);
    if (isEstablished) {
      return;
    }
    isEstablished = true;
    silentSeconds = 0;
    if (identity.role() == AccessRole.HUB) {
      for (int slot = 0; slot < ids.getSlotCount(); slot++) {
        requestAttachment(slot);
      }
    } else {
      handleAttached(0);
    }
  }

  @Override
  public void handleCredit(int readingCount) {
    hasRequestedCredit = false;
    int remainingCount = Math.min(readingCount, ProtocolLimits.MAX_CREDIT);
    while (remainingCount > 0
        && store.getUnacknowledgedMessageCount() < ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT) {
      ReadingQueue message = store.takeBacklog(selectBacklogSlots(), attachedSlots, remainingCount);
      if (message.getReadingCount() == 0) {
        break;
      }
      remainingCount -= message.getReadingCount();
      publishReadings(Topic.Kind.BACKLOG, message);
    }
    if (store.countSendableBacklog(selectBacklogSlots()) == 0) {
      flushReports();
      trimBuffers(/* usualBytes= */ 0);
    }
  }

  @Override
  public void handleAttached(int slot) {
    attachedSlots.set(slot);
    refusalCountBySlot.remove(slot);
    client.handleSlotAttached(this, slot, !hasAttachedSlot);
    hasAttachedSlot = true;
    writeStatus(slot);
  }

  @Override
  public void handleDetached(int slot, String reason) {
    if (attachedSlots.get(slot)) {
      attachedSlots.clear(slot);
      client.handleSlotDetached(this, slot);
      requestAttachment(slot);
    } else {
      refuseSlot(slot);
      client.reportFailure(reason);
    }
  }

  private void refuseSlot(int slot) {
    refusedSlots.set(slot);
    // A deferral may have been temporary. The interval doubles, since it may also be final.
    if (Integer.bitCount(refusalCountBySlot.mergeInt(slot, 1, Integer::sum)) == 1) {
      store.clearDeferral(slot);
    }
  }

  @Override
  public void handleNamedReadingRefused(String batteryId, long second, String reason) {
    store.recordRefusal(ids.findSlot(batteryId), second, reason);
    client.reportFailure(
        "the reading of " + batteryId + " for second " + second + " was refused: " + reason);
  }

  @Override
  public void handleReadingRefused(int slot, long second, String reason) {
    store.recordRefusal(slot, second, reason);
    client.reportFailure(
        "the reading of slot " + slot + " for second " + second + " was refused: " + reason);
  }

  @Override
  public void handleError(String message) {
    client.reportFailure(message);
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) {
    silence.recordInput(getTimerMillis());
    super.receiveBytes(bytes, length);
    requestCredit();
    if (reports.getLength() > 0) {
      client.sendReportEarly();
    }
    flushReports();
  }

  @Override
  public void handleFailure(Throwable cause) {
    closeWithReason(cause.toString());
  }

  @Override
  protected void handlePublish(int topicIndex, int packetId, byte[] bytes, int offset, int length) {
    PayloadDecoder.decodeCommands(format, bytes, offset, length, SETPOINTS.get(), this);
  }

  @Override
  protected void handleUnknownTopic(String topic, int packetId, ByteBuffer payload) {
    closeWithReason("the gateway published to the unknown topic " + topic);
  }

  @Override
  protected void handleAcknowledgement(int packetId, byte reasonCode) {
    silentSeconds = 0;
    hasAcknowledgement = true;
    unacknowledgedCount--;
    store.completeMessage(packetId, reasonCode);
  }

  @Override
  protected void handleControlPacket(MqttMessage message) {
    if (message.variableHeader() instanceof MqttConnAckVariableHeader header
        && header.connectReturnCode() != MqttConnectReturnCode.CONNECTION_ACCEPTED) {
      closeWithReason(
          "the gateway refused the connection: " + getReasonString(header.properties()));
    } else if (message.variableHeader()
        instanceof MqttReasonCodeAndPropertiesVariableHeader header) {
      closeWithReason("the gateway ended the connection: " + getReasonString(header.properties()));
    } else if (message.fixedHeader().messageType() == MqttMessageType.CONNACK) {
      roundTripMillis = measureRoundTripMillis();
    } else if (message.fixedHeader().messageType() == MqttMessageType.PINGRESP) {
      roundTripMillis = Math.min(roundTripMillis, measureRoundTripMillis());
    }
  }

  private long measureRoundTripMillis() {
    return TimeUnit.NANOSECONDS.toMillis(client.getTimerNanos() - requestNanos);
  }

  @Override
  protected void handleClosed() {
    // The store may also hold the messages of the connection that replaced this one.
    if (unacknowledgedCount != 0) {
      store.requeueMessages();
    }
    attachedSlots.stream().forEach(slot -> client.handleSlotDetached(this, slot));
    client.handleConnectionClosed(this, closeReason);
  }

  private void closeWithReason(String reason) {
    if (!isClosed()) {
      closeReason = reason;
      closeConnection();
    }
  }

  /** The gateway drops the records after an invalid one, so such a status is omitted. */
  private void writeStatus(int slot) {
    BatteryDevice device = devices.get(slot);
    try {
      long uptimeMillis = device.getUptimeMillis();
      int chargeWattHours = device.getStateOfChargeWattHours();
      StatusExtension extension = device.getStatusExtension();
      requireRange("uptime_ms", uptimeMillis, 0, ProtocolLimits.MAX_SAFE_INTEGER);
      requireRange("soc_wh", chargeWattHours, 0, Integer.MAX_VALUE);
      requireRange("max_charge_w", extension.maxChargeWatts(), 0, Integer.MAX_VALUE);
      requireRange("max_discharge_w", extension.maxDischargeWatts(), 0, Integer.MAX_VALUE);
      requireRange("features", extension.features(), 0, Integer.MAX_VALUE);
      prepareRecord()
          .writeStatus(slot, device.getBootId(), uptimeMillis, chargeWattHours, extension);
    } catch (RuntimeException e) {
      client.reportDeviceFailure(slot, e);
    }
  }

  /** The gateway drops the records after an invalid one, so an invalid id is not sent. */
  private void requestAttachment(int slot) {
    if (slot >= devices.size()) {
      refuseSlot(slot);
      return;
    }
    try {
      prepareRecord().writeAttach(slot, ids.getId(slot));
    } catch (RuntimeException e) {
      unnamedSlots.set(slot);
      client.reportDeviceFailure(slot, e);
    }
  }

  private BitSet selectBacklogSlots() {
    return store.selectBacklogSlots(attachedSlots, refusedSlots);
  }

  private void requestCredit() {
    if (!hasRequestedCredit && client.isPrimary(this)) {
      int readingCount = store.countSendableBacklog(selectBacklogSlots());
      if (readingCount > 0 && store.getUnacknowledgedMessageCount() < MAX_BACKLOG_MESSAGE_COUNT) {
        hasRequestedCredit = true;
        prepareRecord().writeCreditRequest(readingCount);
      }
    }
  }

  private void publishReadings(Topic.Kind kind, ReadingQueue message) {
    ReportWriter writer =
        kind == Topic.Kind.BACKLOG
            ? BACKLOG_WRITERS.get().computeIfAbsent(format, ReportWriter::new)
            : reports;
    for (int row = 0; row < message.getReadingCount(); row++) {
      if (identity.role() == AccessRole.HUB) {
        ids.writeReading(writer, message, row);
      } else {
        writer.writeReading(
            0,
            message.getSecond(row),
            message.getEnergyJoules(row),
            message.getInstructionIndex(row));
      }
    }
    if (message.getReadingCount() > 0) {
      unacknowledgedCount++;
      publishRecords(writer, kind, store.registerMessage(message));
    }
  }

  private ReportWriter prepareRecord() {
    if (reports.getLength() > MAX_CONTROL_BYTES) {
      flushReports();
    }
    return reports;
  }

  private void flushReports() {
    if (reports.getLength() > 0) {
      publishRecords(reports, Topic.Kind.REPORT, NO_PACKET_ID);
    }
    flushPackets();
  }

  private void publishRecords(ReportWriter writer, Topic.Kind kind, int packetId) {
    writePublish(Topic.computeIndex(format, kind), packetId, writer.getBytes(), writer.getLength());
    writer.clear();
  }

  private static String getReasonString(MqttProperties properties) {
    return properties.getProperty(MqttProperties.REASON_STRING)
            instanceof MqttProperties.StringProperty reason
        ? reason.value()
        : "no reason given";
  }
}
