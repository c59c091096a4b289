package com.rubicell.gateway;

import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.metering.ReadingColumns;
import com.rubicell.metering.ReadingOutcome;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.metering.UploadListener;
import com.rubicell.metering.quarantine.QuarantineChange;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Submits the readings of each message, and answers it once they are committed. A reading that
 * cannot be submitted yet waits in a {@link HeldMessage}, and holds up no other reading.
 *
 * <p>A message's token holds all that its PUBACK needs, so an ordinary message occupies no memory
 * here: the connection id (32 bits), the low bits of its oldest second (15), the backlog flag (1)
 * and the packet id (16).
 */
final class ReadingSubmitter implements UploadListener {
  private static final int PACKET_ID_MASK = 0xFFFF;

  /** Marks the token of backlog, of a resend, and of readings that were held. */
  private static final int BACKLOG_FLAG = 1 << 16;

  private static final int SECOND_SHIFT = 17;
  private static final long SECOND_MASK = 0x7FFF;

  /**
   * A live reading's PUBACK may wait for other output until this long after the end of its second.
   * Each connection has its own value in the range, so that the deadlines do not coincide.
   */
  private static final int MIN_ACKNOWLEDGEMENT_AGE_MILLIS = 1250;

  private static final int MAX_ACKNOWLEDGEMENT_AGE_MILLIS = 1550;

  /** From a reading's commit to that of the battery's next one, with a margin for jitter. */
  private static final int NEXT_COMMIT_MILLIS = 1030;

  /**
   * A PUBACK waits up to this age if it can then share a write with the next one. The protocol
   * allows every battery's to wait for 1,900 ms.
   */
  private static final int MAX_PAIRED_AGE_MILLIS = 1860;

  /**
   * A battery that accepts batched PUBACKs waits this much longer. Three then share a write, which
   * leaves half of the 6 s after which it changes gateway.
   */
  private static final int BATCHING_DELAY_MILLIS = 2200;

  /**
   * A report of this age from a device that has not subscribed was queued during an outage. MQTT.js
   * sends those one at a time before it subscribes, so they must not wait for the live uploads.
   */
  private static final int QUEUED_AGE_SECONDS = 3;

  /** The answer then precedes the 6 s after which a client changes gateway. */
  private static final int HOLD_TIMEOUT_MILLIS = 5000;

  /** Longer than a failover, and shorter than the time after which a shard counts as stalled. */
  private static final int CUT_OFF_GRANT_AGE_MILLIS = 2000;

  /** 24 MiB, about the size of one upload queue. */
  private static final int MAX_HELD_READING_COUNT = 1 << 20;

  /** Overdue messages are retried once in this many calls of {@link #retryHeldMessages}. */
  private static final int OVERDUE_RETRY_INTERVAL = 5;

  /** Two grants of one millisecond also look like a journal time that stands still. */
  private static final int MIN_STANDSTILL_MILLIS = 1000;

  private static final Rejection HOLD_LIMIT_EXCEEDED =
      new Rejection(
          PubAck.QUOTA_EXCEEDED, "the gateway holds too many waiting readings; retry under credit");
  private static final Rejection UNDECIDED =
      new Rejection(
          PubAck.QUOTA_EXCEEDED,
          "a reading's battery, rating or date cannot be checked yet; retry under credit");
  private static final Rejection SHARD_UNAVAILABLE =
      new Rejection(
          PubAck.QUOTA_EXCEEDED, "a metering shard is not taking readings; retry under credit");

  private final Gateway gateway;

  /** The held messages that need a PUBACK, by connection id and packet id. */
  private final Long2ObjectMap<HeldMessage> unansweredMessages = new Long2ObjectOpenHashMap<>();

  private final Queue<HeldMessage> retryQueue = new ArrayDeque<>();
  private int heldReadingCount;
  private int retryCount;
  private long journalTimeAdvancedMillis;

  // The message that is being submitted.

  private @Nullable DeviceConnection source;
  private @Nullable HeldMessage held;
  private int packetId;
  private boolean isBacklog;
  private boolean isLive;

  private long journalSecond;
  private long lastDueSecond;

  ReadingSubmitter(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Submits a message that has just arrived.
   *
   * @param received its readings, with the numbers of {@link Device#findSessionByNumber} in place
   *     of battery indexes
   */
  void submitMessage(
      DeviceConnection connection,
      int messageId,
      boolean isBacklogMessage,
      ReadingColumns received) {
    source = connection;
    packetId = messageId;
    isBacklog = isBacklogMessage;
    isLive = !isBacklogMessage;
    if (isBacklog) {
      connection.getDevice().backlogSecond = received.getSecond(received.getReadingCount() - 1);
    }
    held = null;
    submitReadings(received, isLive && !connection.isResend());
  }

  private void submitReadings(ReadingColumns received, boolean isFirstTransmission) {
    long oldestSecond = Long.MAX_VALUE;
    journalSecond = gateway.delivery.getJournalTimeMillis() / 1000;
    for (int row = 0; row < received.getReadingCount(); row++) {
      oldestSecond = Math.min(oldestSecond, received.getSecond(row));
    }
    long token =
        createMessageKey(getSource().id, packetId)
            | ((oldestSecond & SECOND_MASK) << SECOND_SHIFT)
            | (isFirstTransmission ? 0 : BACKLOG_FLAG);
    boolean isQueuedReport =
        isLive
            && journalSecond - oldestSecond >= QUEUED_AGE_SECONDS
            && getSource().getDevice().findSubscriber() == null;
    if (isQueuedReport) {
      getSource().postponeSubscriptionTimeout();
    }
    lastDueSecond = held == null ? computeLastDueSecond(isFirstTransmission) : held.lastDueSecond;
    gateway.uploader.beginSubmission(
        token,
        isBacklog || isQueuedReport,
        getSource().checksReasonCodes() && !isCutOff(),
        lastDueSecond);
    Device device = getSource().getDevice();
    for (int row = 0; row < received.getReadingCount(); row++) {
      BatterySession session = device.findSessionByNumber(received.getBatteryIndex(row));
      if (session == null) {
        addDetachedReading(received, row);
      } else {
        addAttachedReading(session, received, row);
      }
    }
    gateway.uploader.endSubmission();
    if (held != null && held.readings.getReadingCount() > 0) {
      scheduleRetry(held);
    }
  }

  private void addAttachedReading(BatterySession session, ReadingColumns received, int row) {
    boolean isValid = addReading(session.getEnrolment(), received, row);
    long second = received.getSecond(row);
    if (isLive
        && gateway.clocks.recordReading(getSource(), session, second, journalSecond)
        && isValid) {
      gateway.delivery.recordReading(
          session, second, received.getEnergyJoules(row), received.getInstructionIndex(row));
    }
  }

  private void addDetachedReading(ReadingColumns received, int row) {
    BatteryEnrolment enrolment = lookUpEnrolment(received, row);
    if (enrolment == null) {
      return;
    }
    if (enrolment.isDecidedForHub(
        getSource().getDevice().identity.name(), received.getSecond(row))) {
      addReading(enrolment, received, row);
    } else {
      holdUnenrolledReading(received, row);
    }
  }

  /** Returns whether the reading is valid. */
  private boolean addReading(BatteryEnrolment enrolment, ReadingColumns received, int row) {
    ReadingOutcome outcome =
        gateway.uploader.addReading(
            enrolment,
            received.getSecond(row),
            received.getEnergyJoules(row),
            received.getInstructionIndex(row));
    if (outcome == ReadingOutcome.UNDECIDED) {
      holdReading(received, row);
    } else if (outcome == ReadingOutcome.SHARD_UNAVAILABLE) {
      rejectForShard(received.getSecond(row));
    }
    return outcome == ReadingOutcome.QUEUED || outcome == ReadingOutcome.SHARD_UNAVAILABLE;
  }

  private void rejectForShard(long second) {
    holdMessage().rejection = SHARD_UNAVAILABLE;
    if (isBacklog) {
      getSource().getDevice().backlogSecond = second;
      gateway.credits.postponeCredit(getSource(), gateway.getTickMillis());
    }
  }

  /** Returns the enrolment of a battery without a session, or else holds or rejects its reading. */
  private @Nullable BatteryEnrolment lookUpEnrolment(ReadingColumns received, int row) {
    int number = received.getBatteryIndex(row);
    HubBatteries batteries = getSource().getDevice().hubBatteries;
    if (batteries == null) {
      holdMessage().rejection =
          new Rejection(
              PubAck.NOT_AUTHORIZED, "a reading names slot " + number + ", which is not attached");
      return null;
    }
    HubBatteries.Lookup lookup = batteries.fetchLookup(number);
    if (lookup == null) {
      holdReading(received, row);
    } else if (lookup.enrolment().isEmpty()) {
      holdUnenrolledReading(received, row);
    } else {
      return lookup.enrolment().get();
    }
    return null;
  }

  /** Holds a reading that becomes valid if its battery is enrolled to the hub. */
  private void holdUnenrolledReading(ReadingColumns received, int row) {
    int number = received.getBatteryIndex(row);
    HeldMessage message = holdReading(received, row);
    if (message.enrolmentRejection == null) {
      Device hub = getSource().getDevice();
      message.enrolmentRejection =
          new Rejection(
              PubAck.NOT_AUTHORIZED,
              hub.describeMissingEnrolment(Objects.requireNonNull(hub.hubBatteries).getId(number)));
    }
  }

  private HeldMessage holdReading(ReadingColumns columns, int row) {
    HeldMessage message = holdMessage();
    message.readings.addReading(
        columns.getBatteryIndex(row),
        columns.getSecond(row),
        columns.getEnergyJoules(row),
        columns.getInstructionIndex(row));
    return message;
  }

  void retryHeldMessages() {
    if (gateway.delivery.isJournalTimeAdvancing() || isCutOff()) {
      journalTimeAdvancedMillis = gateway.getTickMillis();
    }
    boolean retriesOverdueMessages = ++retryCount % OVERDUE_RETRY_INTERVAL == 0;
    for (int count = retryQueue.size(); count > 0; count--) {
      HeldMessage message = retryQueue.remove();
      if (message.isOverdue && !retriesOverdueMessages) {
        retryQueue.add(message);
        continue;
      }
      ReadingColumns waiting = message.readings;
      heldReadingCount -= message.computeSize();
      if (waiting.getReadingCount() == 0) {
        continue; // They are in the quarantine.
      }
      if (message.connection.isClosed()) {
        abandonReadings(message, UNDECIDED);
        continue;
      }
      source = message.connection;
      packetId = message.packetId;
      isBacklog = message.isBacklog;
      isLive = false;
      held = message;
      message.readings = new ReadingColumns();
      message.enrolmentRejection = null;
      message.pendingSubmissionCount++;
      submitReadings(waiting, /* isFirstTransmission= */ false);
    }
  }

  @Override
  public void handleReadingRefused(
      long token, int batteryIndex, long second, ReadingRefusal reason) {
    gateway.counters.countRefusal(reason);
    if (reason == ReadingRefusal.EXCEEDS_RATING
        && BatteryClocks.isOnTime(second, gateway.delivery.getJournalTimeMillis() / 1000)) {
      gateway.delivery.recordExcessiveReading(batteryIndex);
    }
    DeviceConnection connection = gateway.findConnection(getConnectionId(token));
    if (connection != null) {
      connection.responder.refuseReading(
          getPacketId(token), batteryIndex, second, reason.getLabel());
    }
  }

  @Override
  public void handleReadingsCommitted(long token) {
    if (getConnectionId(token) == Gateway.NO_CONNECTION_ID) {
      gateway.releaser.completeSubmission(token);
      return;
    }
    HeldMessage message =
        unansweredMessages.get(createMessageKey(getConnectionId(token), getPacketId(token)));
    if (message != null) {
      message.pendingSubmissionCount--;
      answerIfFinished(message);
      return;
    }
    DeviceConnection connection = gateway.findConnection(getConnectionId(token));
    if (connection != null) {
      connection.responder.completeMessage(
          getPacketId(token),
          isFirstTransmission(token) ? computeDelayMillis(token, connection) : 0);
    }
  }

  @Override
  public long prefetchState(long[] tokens, int count) {
    long sum = 0;
    for (int depth = 0; depth < 3; depth++) {
      for (int index = 0; index < count; index++) {
        DeviceConnection connection = gateway.findConnection(getConnectionId(tokens[index]));
        if (connection != null) {
          sum += depth == 0 ? 1 : connection.prefetchAnswerState(/* includesParts= */ depth == 2);
        }
      }
    }
    return sum;
  }

  @Override
  public boolean deferStalledReading(long token, boolean backlog) {
    if (getConnectionId(token) == Gateway.NO_CONNECTION_ID) {
      gateway.releaser.abandonSubmission(token);
      return true;
    }
    DeviceConnection connection = gateway.findConnection(getConnectionId(token));
    if (connection == null
        || !connection.getDevice().isHub
        || !connection.checksReasonCodes()
        || isCutOff()) {
      return false;
    }
    connection.responder.recordRejection(getPacketId(token), SHARD_UNAVAILABLE);
    if (backlog) {
      gateway.credits.postponeCredit(connection, gateway.getTickMillis());
    }
    return true;
  }

  @Override
  public boolean isFirstTransmission(long token) {
    return (token & BACKLOG_FLAG) == 0;
  }

  @Override
  public void handleReadingConflict(int batteryIndex) {
    gateway.delivery.recordIdentityConflict(batteryIndex);
  }

  private HeldMessage holdMessage() {
    if (held == null) {
      held =
          new HeldMessage(getSource(), packetId, isBacklog, gateway.getTickMillis(), lastDueSecond);
      if (packetId != NO_PACKET_ID) {
        unansweredMessages.put(createMessageKey(getSource().id, packetId), held);
        getSource().responder.heldMessageCount++;
      }
    }
    return held;
  }

  private void scheduleRetry(HeldMessage message) {
    Rejection rejection = Objects.requireNonNullElse(message.enrolmentRejection, UNDECIDED);
    if ((message.enrolmentRejection != null
            || gateway.getTickMillis() - message.arrivalMillis >= HOLD_TIMEOUT_MILLIS)
        && !isCutOff()) {
      if (message.enrolmentRejection != null && !message.isOverdue) {
        gateway.counters.incrementLocal(GatewayCounter.MESSAGES_NOT_ENROLLED);
      }
      if (message.packetId == NO_PACKET_ID || message.connection.checksReasonCodes()) {
        abandonReadings(message, rejection);
        return;
      }
      if (!message.isOverdue) {
        message.isOverdue = true;
        message.connection.responder.withholdAnswer(message.packetId, rejection);
      }
    }
    // Overdue messages leave half of the limit to new ones.
    int size = message.computeSize();
    if (heldReadingCount + size > MAX_HELD_READING_COUNT / (message.isOverdue ? 2 : 1)) {
      abandonReadings(message, HOLD_LIMIT_EXCEEDED);
    } else {
      heldReadingCount += size;
      retryQueue.add(message);
      if (message.enrolmentRejection != null && message.isOverdue) {
        offerToQuarantine(message);
      }
    }
  }

  /**
   * Makes the waiting readings durable, so that the message can leave the window of a library that
   * deletes it at any PUBACK. It stays held meanwhile, and if the quarantine is full.
   */
  private void offerToQuarantine(HeldMessage message) {
    if (message.isOfferedToQuarantine || !gateway.quarantine.acceptsAdditions()) {
      return;
    }
    message.isOfferedToQuarantine = true;
    gateway.uploader.trackShard(QuarantineChange.SHARD);
    gateway.quarantine.addReadings(
        message.groupReadingsByBattery(),
        () -> {
          // A retry only removes readings, so the quarantine has all that still wait.
          if (message.readings.getReadingCount() > 0) {
            heldReadingCount -= message.readings.getReadingCount();
            message.readings.clear();
            message.connection.responder.recordQuarantine(message.packetId);
            answerIfFinished(message);
          }
        });
  }

  /** Begins a submission of quarantined readings, and returns its token. */
  long beginRelease(int sequenceNumber) {
    long token =
        createMessageKey(Gateway.NO_CONNECTION_ID, sequenceNumber & PACKET_ID_MASK) | BACKLOG_FLAG;
    gateway.uploader.beginSubmission(
        token, /* backlog= */ true, /* defersOnStall= */ true, /* lastDueSecond= */ Long.MAX_VALUE);
    return token;
  }

  /** Such a gateway stays silent, because any PUBACK keeps a client from changing gateway. */
  private boolean isCutOff() {
    return gateway.delivery.getGrantAgeMillis() >= CUT_OFF_GRANT_AGE_MILLIS;
  }

  /**
   * Returns the last second whose reading is not early. A live one may come from a clock that is a
   * fraction of a second ahead. Either of the cluster's clocks may be behind, and both are while
   * journal time stands still.
   */
  private long computeLastDueSecond(boolean isFirstTransmission) {
    if (!gateway.delivery.isJournalTimeAdvancing()
        && gateway.getTickMillis() - journalTimeAdvancedMillis >= MIN_STANDSTILL_MILLIS) {
      return Long.MAX_VALUE;
    }
    return Math.max(journalSecond, gateway.getWallClockMillis() / 1000)
        - (isFirstTransmission ? 0 : 1);
  }

  private void abandonReadings(HeldMessage message, Rejection rejection) {
    message.readings.clear();
    message.rejection = rejection;
    answerIfFinished(message);
  }

  private void answerIfFinished(HeldMessage message) {
    if (!message.isFinished()) {
      return;
    }
    if (unansweredMessages.remove(createMessageKey(message.connection.id, message.packetId))
        != null) {
      message.connection.responder.heldMessageCount--;
    }
    Rejection rejection = message.rejection;
    if (rejection != null) {
      message.connection.responder.recordRejection(message.packetId, rejection);
    }
    message.connection.responder.completeMessage(message.packetId, 0);
  }

  private long computeDelayMillis(long token, DeviceConnection connection) {
    long nowMillis = gateway.getTickJournalTimeMillis();
    long elapsedSeconds = (nowMillis / 1000 - (token >>> SECOND_SHIFT)) & SECOND_MASK;
    long ageMillis = Math.max(0, (elapsedSeconds - 1) * 1000 + nowMillis % 1000);
    long minAgeMillis = MIN_ACKNOWLEDGEMENT_AGE_MILLIS;
    long maxAgeMillis = MAX_ACKNOWLEDGEMENT_AGE_MILLIS;
    if (connection.acceptsBatchedAcknowledgements) {
      minAgeMillis += BATCHING_DELAY_MILLIS;
      maxAgeMillis += BATCHING_DELAY_MILLIS;
    } else if (ageMillis + NEXT_COMMIT_MILLIS < MAX_PAIRED_AGE_MILLIS) {
      minAgeMillis = ageMillis + NEXT_COMMIT_MILLIS;
      maxAgeMillis = MAX_PAIRED_AGE_MILLIS;
    }
    return minAgeMillis + Math.floorMod(connection.id, maxAgeMillis - minAgeMillis) - ageMillis;
  }

  private DeviceConnection getSource() {
    return Objects.requireNonNull(source);
  }

  private static long createMessageKey(int connectionId, int packetId) {
    return ((long) connectionId << Integer.SIZE) | packetId;
  }

  private static int getConnectionId(long token) {
    return (int) (token >>> Integer.SIZE);
  }

  private static int getPacketId(long token) {
    return (int) token & PACKET_ID_MASK;
  }
}
