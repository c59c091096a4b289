package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.battery.Topic;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.MqttConnection;
import com.rubicell.mqtt.MqttProtocolException;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateSummary;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's end of one MQTT connection. */
final class DeviceConnection extends MqttConnection implements OverloadController.Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeviceConnection.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int TIME_INTERVAL_MILLIS = 60_000;

  /** The first time record may wait behind a hub's attachments, and leave its clock 0.5 s late. */
  private static final int FIRST_TIME_INTERVAL_MILLIS = 8_000;

  /**
   * A client steps back by up to 75 ms for each time record. Two steps in one second would put a
   * reading above 110% of the rating, and one in 1,500 ms would not follow a slewing journal time.
   */
  private static final int MIN_TIME_INTERVAL_MILLIS = 1250;

  private static final int FAILOVER_INTERVAL_MILLIS = 5000;
  private static final int PING_RESPONSE_INTERVAL_MILLIS = 2000;

  /** No PUBACK waits beyond this time after the last write, because a client pings at 3,250 ms. */
  private static final int MAX_SILENCE_MILLIS = 3000;

  /** The time after which a client with an unacknowledged message changes gateway. */
  private static final int MAX_ATTACHING_GRANT_AGE_MILLIS = 6000;

  /** A client that leaves this much output unread is disconnected. */
  private static final int MAX_BATTERY_UNSENT_BYTES = 512 * 1024;

  private static final int MAX_HUB_UNSENT_BYTES = 16 * 1024 * 1024;

  /** About the size of a status and a reading, or of a setpoint. */
  private static final int USUAL_BYTES_PER_BATTERY = 80;

  final int id;

  // Owned by WriteScheduler.
  boolean isInSlice;
  boolean isInFlushQueue;

  /** From the latest status. */
  boolean acceptsBatchedAcknowledgements;

  final MessageResponder responder;
  final InputLimiter limiter = new InputLimiter();

  private final Gateway gateway;
  private final Subscriptions subscriptions = new Subscriptions();

  /** Dropped at CONNECT, to save memory. */
  private @Nullable X509Certificate certificate;

  private @Nullable CertificateSummary certificateSummary;
  private @Nullable ConnectRequest request;
  private @Nullable Device device;
  private CommandWriter commands = new CommandWriter(PayloadFormat.BINARY);

  private int maxCommandBytes;
  private boolean hasOutput;
  private boolean isSuspended;
  private boolean isTimeScheduled;
  private boolean checksReasonCodes;
  private long certificateExpirySecond = Long.MAX_VALUE;
  private long inputMillis;
  private long outputMillis;
  private long timeSentMillis;
  private int timeIntervalMillis;
  private long nextFailoverMillis;
  private long nextPingResponseMillis;
  private long subscriberSeenMillis;

  DeviceConnection(
      Gateway gateway, ByteStream stream, int id, Optional<X509Certificate> certificate) {
    super(stream, Subscriptions.TOPICS, ProtocolLimits.MAX_PACKET_BYTES);
    this.gateway = gateway;
    this.id = id;
    this.certificate = certificate.orElse(null);
    responder = new MessageResponder(gateway, this);
    inputMillis = gateway.getTickMillis();
    subscriberSeenMillis = inputMillis;
  }

  Device getDevice() {
    if (device == null) {
      throw new MqttProtocolException(
          Disconnect.PROTOCOL_ERROR, "the first packet must be CONNECT");
    }
    return device;
  }

  String getClientId() {
    return request == null || request.clientId().isEmpty() ? "rubicell-" + id : request.clientId();
  }

  /** Returns whether the client is known to read the reason code of a PUBACK. */
  boolean checksReasonCodes() {
    return checksReasonCodes;
  }

  /** Records that the client has declared in a status that it reads reason codes. */
  void enableReasonCodes() {
    if (!checksReasonCodes) {
      checksReasonCodes = true;
      responder.answerInvalidMessages();
    }
  }

  /** Returns the time of the last received packet. */
  long getInputMillis() {
    return inputMillis;
  }

  /** Returns the writer for one more command, which leaves with the next {@link #flushOutput}. */
  CommandWriter prepareCommand() {
    if (commands.getLength() > maxCommandBytes) {
      publishCommands();
    }
    hasOutput = true;
    return commands;
  }

  /** As {@link #prepareCommand}, for a command whose confirmation is free input. */
  CommandWriter prepareConfirmedCommand() {
    InputLimiter.allowConfirmation(getDevice());
    return prepareCommand();
  }

  void flushOutput() {
    if (!hasOutput || isSuspended || isClosed()) {
      return;
    }
    hasOutput = false;
    outputMillis = gateway.getTickMillis();
    publishCommands();
    flushPackets();
    gateway.counters.incrementLocal(GatewayCounter.SOCKET_WRITES);
    if (isSubscriber()) {
      gateway.writes.cancelDeferredFlush(getDevice());
    }
    if (getUnsentByteCount()
        > (getDevice().isHub ? MAX_HUB_UNSENT_BYTES : MAX_BATTERY_UNSENT_BYTES)) {
      terminate(Disconnect.QUOTA_EXCEEDED, "the client does not read its messages");
    }
  }

  void sendCredit(int readingCount) {
    prepareCommand().writeCredit(readingCount);
    InputLimiter.allowBacklog(getDevice(), readingCount);
    scheduleFlush();
  }

  /** Sends the device's subscriber a {@code failover} record, unless it has had one recently. */
  void adviseFailover() {
    DeviceConnection subscriber = getDevice().findSubscriber();
    if (subscriber != null && gateway.getTickMillis() >= nextFailoverMillis) {
      nextFailoverMillis = gateway.getTickMillis() + FAILOVER_INTERVAL_MILLIS;
      subscriber.prepareCommand().writeFailover();
      subscriber.scheduleFlush();
    }
  }

  /** Sends the time as soon as {@link #MIN_TIME_INTERVAL_MILLIS} allows. */
  void correctTime() {
    if (!isTimeScheduled) {
      isTimeScheduled = true;
      gateway.scheduleTask(
          Math.max(0, timeSentMillis + MIN_TIME_INTERVAL_MILLIS - gateway.getTickMillis()),
          () -> {
            isTimeScheduled = false;
            if (isSubscriber()) {
              sendTime();
            }
          });
    }
  }

  /** Writes a PUBACK, which may wait up to {@code delayMillis} to share a setpoint's write. */
  void sendAcknowledgement(int packetId, long delayMillis) {
    writeAcknowledgement(packetId);
    if (delayMillis > 0 && isSubscriber() && !getDevice().isHub) {
      hasOutput = true;
      gateway.writes.deferFlush(
          getDevice(),
          Math.min(delayMillis, outputMillis + MAX_SILENCE_MILLIS - gateway.getTickMillis()));
    } else {
      scheduleFlush();
    }
  }

  void sendRejection(int packetId, Rejection rejection) {
    boolean acceptsReasonStrings = request != null && request.acceptsReasonStrings();
    sendPacket(
        ServerPackets.createRejection(
            packetId,
            rejection.code(),
            acceptsReasonStrings ? Optional.of(rejection.reason()) : Optional.empty()));
  }

  boolean receivesReplies() {
    return getReplyConnection().subscriptions.findFormat(Topic.Kind.REPLY) != null;
  }

  void sendReply(Consumer<CommandWriter> recordWriter) {
    DeviceConnection target = getReplyConnection();
    PayloadFormat format = target.subscriptions.findFormat(Topic.Kind.REPLY);
    if (format != null) {
      var reply = new CommandWriter(format);
      recordWriter.accept(reply);
      target.writePublish(
          Topic.computeIndex(format, Topic.Kind.REPLY),
          NO_PACKET_ID,
          reply.getBytes(),
          reply.getLength());
      target.scheduleFlush();
    }
  }

  /** Tells the client why, and closes the connection. The device is released in a later task. */
  void terminate(Disconnect reason, String message) {
    if (!isClosed()) {
      LOGGER.debug("closing {}: {}", request, message);
      gateway.counters.incrementLocal(GatewayCounter.CONNECTIONS_TERMINATED);
      writeControlPacket(
          device == null
              ? ServerPackets.createRefusal(reason, message)
              : ServerPackets.createDisconnect(reason, message));
      closeConnection();
    }
  }

  void checkCertificate() {
    if (certificateSummary == null || isClosed()) {
      return;
    }
    Optional<String> refusal =
        gateway.revocations.findRefusal(certificateSummary, System.currentTimeMillis());
    if (refusal.isPresent()) {
      // A refused client retries, so only the end of an established session is a warning.
      if (device != null) {
        LOGGER.warn("closing a connection: {}", refusal.get());
      }
      terminate(Disconnect.NOT_AUTHORIZED, refusal.get());
    }
  }

  /**
   * Returns whether the device has a subscriber. If a load balancer has sent that to another
   * gateway, ending this connection lets the next one land beside it.
   */
  boolean checkSubscription() {
    if (getDevice().findSubscriber() != null) {
      subscriberSeenMillis = inputMillis;
      return true;
    }
    if (inputMillis - subscriberSeenMillis > CONNECT_TIMEOUT_MILLIS) {
      terminate(
          Disconnect.USE_ANOTHER_SERVER,
          "a status needs a subscription to the command topic on the same gateway");
    }
    return false;
  }

  void postponeSubscriptionTimeout() {
    subscriberSeenMillis = inputMillis;
  }

  void checkTimers(long nowMillis) {
    if (System.currentTimeMillis() / 1000 >= certificateExpirySecond) {
      checkCertificate();
    }
    trimBuffers(getBatteryCount() * USUAL_BYTES_PER_BATTERY);
    responder.checkBlocked(nowMillis);
    long timeoutMillis =
        request == null || device == null
            ? CONNECT_TIMEOUT_MILLIS
            : request.keepAliveSeconds() * 1500L;
    if (nowMillis - inputMillis > timeoutMillis) {
      if (request != null && device == null) {
        terminate(
            Disconnect.SERVER_BUSY,
            "the dispatch journal did not answer in " + timeoutMillis + " ms");
      } else {
        terminate(Disconnect.KEEP_ALIVE_TIMEOUT, "no packet arrived in " + timeoutMillis + " ms");
      }
    } else if (device != null
        && gateway.delivery.getGrantAgeMillis() >= MAX_ATTACHING_GRANT_AGE_MILLIS
        && device.isAwaitingFirstSession()) {
      // Such a hub sends no status and no reading, so it has no timeout of its own.
      terminate(Disconnect.SERVER_BUSY, "the dispatch journal did not answer an attach");
    } else if (nowMillis - timeSentMillis >= timeIntervalMillis && isSubscriber()) {
      correctTime();
    }
  }

  @Override
  public int getBatteryCount() {
    return device == null ? 0 : device.getSessionCount();
  }

  @Override
  public void disconnectForOverload() {
    terminate(Disconnect.SERVER_BUSY, "the gateway is overloaded; use another");
  }

  @Override
  public void setSuspended(boolean isRequested) {
    isSuspended = isRequested;
    setInputSuspended(isSuspended);
    // A single battery may also report on another connection.
    if (device != null && device.isHub) {
      device.setSuspended(isSuspended);
    }
    if (hasOutput && !isSuspended) {
      scheduleFlush();
    }
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) {
    gateway.delivery.beginInput();
    try {
      super.receiveBytes(bytes, length);
    } finally {
      gateway.delivery.endInput();
    }
  }

  @Override
  public long prefetchInputState(int depth) {
    if (depth == 0 || device == null) {
      return inputMillis + id + (isClosed() ? 1 : 0);
    }
    return switch (depth) {
      case 1 -> limiter.prefetchState() + responder.heldMessageCount + device.prefetchState();
      case 2 -> responder.prefetchState() + device.prefetchSession(/* includesParts= */ false);
      default -> device.prefetchSession(/* includesParts= */ true);
    };
  }

  /** As {@link #prefetchInputState}, for the answer to a message. */
  long prefetchAnswerState(boolean includesParts) {
    return includesParts
        ? responder.prefetchState() + prefetchOutputBuffer() + (device == null ? 0 : device.index)
        : outputMillis + id + (isClosed() ? 1 : 0);
  }

  /** As {@link #prefetchInputState}, for {@link #flushOutput}. */
  long prefetchOutputState() {
    return commands.getLength()
        + prefetchOutputBuffer()
        + getUnsentByteCount()
        + (device == null ? 0 : device.index);
  }

  @Override
  protected void recordPacket(int byteCount) {
    gateway.counters.incrementLocal(GatewayCounter.PACKETS_RECEIVED);
    inputMillis = gateway.getTickMillis();
    if (device != null) {
      limiter.chargePacket(byteCount, device, inputMillis);
    }
  }

  @Override
  protected void handlePublish(int topicIndex, int packetId, byte[] bytes, int offset, int length) {
    Topic topic = Topic.ALL.get(topicIndex);
    if (topic.isFromGateway()) {
      handleUnknownTopic(topic.getName(), packetId, ByteBuffer.wrap(bytes, offset, length));
      return;
    }
    if (admitMessage(packetId)) {
      gateway.reports.processMessage(this, topic, packetId, bytes, offset, length);
    }
    checkInputRate();
  }

  @Override
  protected void handleUnknownTopic(String topic, int packetId, ByteBuffer payload) {
    if (admitMessage(packetId)) {
      responder.rejectInvalidMessage(
          packetId,
          isResend(),
          PayloadDecoder.mayContainReading(payload),
          new Rejection(
              PubAck.TOPIC_NAME_INVALID,
              "the topic must be v1/{binary,json}/{report,backlog}, but was " + topic));
    }
    checkInputRate();
  }

  @Override
  protected void handleAcknowledgement(int packetId, byte reasonCode) {
    throw new MqttProtocolException(
        Disconnect.PROTOCOL_ERROR, "unexpected PUBACK: the gateway publishes at QoS 0");
  }

  @Override
  protected void handleControlPacket(MqttMessage message) {
    if (request == null && message instanceof MqttConnectMessage connect) {
      handleConnect(connect);
      return;
    }
    Device connected = getDevice();
    checkInputRate();
    switch (message.fixedHeader().messageType()) {
      case SUBSCRIBE ->
          updateSubscriber(subscriptions.addFilters((MqttSubscribeMessage) message), connected);
      case UNSUBSCRIBE ->
          updateSubscriber(
              subscriptions.removeFilters((MqttUnsubscribeMessage) message), connected);
      case PINGREQ -> sendPacket(MqttMessage.PINGRESP);
      case DISCONNECT -> closeConnection();
      default ->
          throw new MqttProtocolException(
              Disconnect.PROTOCOL_ERROR, "unexpected " + message.fixedHeader().messageType());
    }
  }

  @Override
  protected void handleClosed() {
    gateway.removeConnection(this);
    if (device != null) {
      gateway.devices.removeConnection(this);
    }
  }

  @Override
  public void handleFailure(Throwable cause) {
    if (cause instanceof MqttProtocolException violation) {
      terminate(violation.getReason(), String.valueOf(violation.getMessage()));
      return;
    }
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      // State that all connections share, such as the barrier's, may be partly updated.
      gateway.stopNode(cause);
    }
    closeConnection();
  }

  private void handleConnect(MqttConnectMessage message) {
    ConnectRequest parsed = ConnectRequest.parsePacket(message, certificate);
    request = parsed;
    checksReasonCodes = parsed.checksReasonCodes();
    certificateSummary =
        certificate == null ? null : CertificateSummary.fromCertificate(certificate);
    certificate = null;
    if (certificateSummary != null) {
      certificateExpirySecond = certificateSummary.expirySecond();
    }
    checkCertificate();
    if (isClosed()) {
      return;
    }
    if (!gateway.hasStarted()) {
      terminate(
          Disconnect.SERVER_BUSY, "the gateway has not registered with the dispatch journal yet");
    } else if (parsed.identity().role() == AccessRole.HUB) {
      acceptConnection(parsed);
    } else if (gateway.delivery.lookUpBattery(
        parsed.identity().name(), enrolment -> completeLookup(parsed, enrolment))) {
      pauseInput();
    } else {
      terminate(Disconnect.SERVER_BUSY, "too many batteries are connecting");
    }
  }

  private void completeLookup(ConnectRequest parsed, Optional<BatteryEnrolment> enrolment) {
    if (enrolment.isEmpty()) {
      terminate(
          Disconnect.NOT_AUTHORIZED, "battery " + parsed.identity().name() + " is not enrolled");
    } else if (!isClosed()) {
      acceptConnection(parsed);
      getDevice().attachSelf(enrolment.get());
      resumeInput();
    }
  }

  private void acceptConnection(ConnectRequest parsed) {
    device = gateway.devices.addConnection(gateway, parsed.identity(), this);
    if (device.isHub) {
      // A hub needs credit before any of its batteries, and so their shards, are known.
      gateway.uploader.trackShard(0);
    }
    maxCommandBytes = parsed.maxPacketBytes() - ProtocolLimits.MAX_RECORD_BYTES;
    limitWriteSize(parsed.maxPacketBytes());

    gateway.counters.incrementLocal(GatewayCounter.CONNECTIONS_ACCEPTED);
    sendPacket(
        ServerPackets.createAcceptance(
            parsed.keepAliveSeconds(),
            parsed.clientId().isEmpty() ? Optional.of(getClientId()) : Optional.empty()));
  }

  private void updateSubscriber(MqttMessage answer, Device connected) {
    sendPacket(answer);
    PayloadFormat format = subscriptions.findFormat(Topic.Kind.COMMAND);
    if (format == null) {
      commands.clear();
      connected.removeSubscriber(this);
    } else if (format != commands.getFormat() || !isSubscriber()) {
      commands = new CommandWriter(format);
      connected.setSubscriber(this);
      sendTime();
      timeIntervalMillis = FIRST_TIME_INTERVAL_MILLIS;
    }
  }

  private boolean isSubscriber() {
    return device != null && equals(device.findSubscriber());
  }

  private boolean admitMessage(int packetId) {
    boolean isAdmitted = responder.admitMessage(packetId, isResend());
    if (!isAdmitted && responder.isDraining()) {
      ignoreMessage();
    }
    return isAdmitted;
  }

  /**
   * Paho ends a connection if its PINGREQ waits behind a long queue, whatever else it receives. So
   * the gateway answers ahead of that request.
   */
  private void ignoreMessage() {
    limiter.refundPacket();
    if (!checksReasonCodes && inputMillis >= nextPingResponseMillis) {
      nextPingResponseMillis = inputMillis + PING_RESPONSE_INTERVAL_MILLIS;
      sendPacket(MqttMessage.PINGRESP);
    }
  }

  private void checkInputRate() {
    MqttProtocolException violation = limiter.takeViolation(getDevice());
    if (violation != null) {
      responder.enforceLimit(violation);
    }
  }

  private void sendTime() {
    timeSentMillis = gateway.getTickMillis();
    timeIntervalMillis = TIME_INTERVAL_MILLIS;
    prepareCommand().writeTime(gateway.delivery.getJournalTimeMillis());
    scheduleFlush();
  }

  private DeviceConnection getReplyConnection() {
    DeviceConnection subscriber = getDevice().findSubscriber();
    return subscriber == null || subscriptions.findFormat(Topic.Kind.REPLY) != null
        ? this
        : subscriber;
  }

  private void sendPacket(MqttMessage message) {
    writeControlPacket(message);
    scheduleFlush();
  }

  private void scheduleFlush() {
    hasOutput = true;
    gateway.writes.scheduleFlush(this);
  }

  private void publishCommands() {
    if (commands.getLength() > 0) {
      writePublish(
          Topic.computeIndex(commands.getFormat(), Topic.Kind.COMMAND),
          NO_PACKET_ID,
          commands.getBytes(),
          commands.getLength());
      commands.clear();
    }
  }
}
