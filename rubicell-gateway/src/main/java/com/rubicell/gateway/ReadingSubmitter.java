package com.rubicell.gateway;

import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.metering.ReadingColumns;
import com.rubicell.metering.ReadingDeferral;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.metering.UploadListener;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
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

  /**
   * A battery that accepts batched PUBACKs waits this much longer. Three then share a write, which
   * leaves half of the 6 s after which it changes gateway.
   */
  private static final int BATCHING_DELAY_MILLIS = 2200;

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
  private static final Rejection AMBIGUOUS_SLOT =
      new Rejection(
          PubAck.NOT_AUTHORIZED, "a resent reading names a slot that may have had another battery");
  private static final Rejection UNDECIDED =
      new Rejection(
          PubAck.QUOTA_EXCEEDED,
          "a reading's rating or date cannot be checked yet; retry under credit");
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
  private final ReadingColumns readings = new ReadingColumns();
  private final IntArrayList slotByRow = new IntArrayList();
  private final BitSet attachedSlots = new BitSet();
  private @Nullable DeviceConnection source;
  private @Nullable HeldMessage held;
  private int packetId;
  private boolean isBacklog;
  private boolean isLive;
  private boolean isResend;
  private boolean isRetry;
  private long oldestSecond;
  private long journalSecond;

  ReadingSubmitter(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Starts a message, and discards one that was not submitted. */
  void beginMessage(DeviceConnection connection, int messageId, boolean isBacklogMessage) {
    source = connection;
    packetId = messageId;
    isBacklog = isBacklogMessage;
    isLive = !isBacklogMessage;
    isResend = connection.isResend();
    isRetry = false;
    held = null;
    attachedSlots.clear();
    oldestSecond = Long.MAX_VALUE;
    journalSecond = gateway.delivery.getJournalTimeMillis() / 1000;
    readings.clear();
    slotByRow.clear();
    gateway.enrolments.clearEnrolments();
  }

  /**
   * Records that the message names the battery of {@code slot}, but not for its earlier readings.
   */
  void recordAttachment(int slot) {
    attachedSlots.set(slot, !isResend || held == null);
  }

  void addReading(int slot, long second, int energyJoules, long instructionIndex) {
    BatterySession session = getSource().getDevice().findSession(slot);
    Device.FormerBattery former =
        session == null ? getSource().getDevice().findFormerBattery(slot) : null;
    SlotHistory history = getSource().getDevice().slotHistory;
    if (session != null || former != null) {
      isResend |= history != null && !isRetry && history.isQueuedReading(packetId, second, isLive);
    }
    BatteryEnrolment enrolment;
    if (session != null) {
      enrolment = session.getEnrolment();
    } else if (former != null
        && (second <= former.lastSecond() || isDepartureFinal(former, second))) {
      enrolment = former.enrolment();
      gateway.enrolments.addEnrolment(enrolment);
    } else {
      holdUnattachedReading(slot, findBatteryId(slot), second, energyJoules, instructionIndex);
      return;
    }
    if (isResend && history != null && !attachedSlots.get(slot)) {
      if (!history.isLoaded()) {
        holdUnattachedReading(slot, findBatteryId(slot), second, energyJoules, instructionIndex);
        return;
      }
      // A hub that reads reason codes sends the reading again under its present slot.
      if (history.detectAmbiguity(slot, second)
          || (getSource().checksReasonCodes() && !history.hasPreviousSlots())) {
        holdMessage().rejection = AMBIGUOUS_SLOT;
        return;
      }
    }
    if (former != null && second > former.lastSecond()) {
      handleReadingRefused(
          createMessageKey(getSource().id, packetId),
          enrolment.batteryIndex(),
          second,
          ReadingRefusal.AFTER_HUB_CHANGE);
      return;
    }
    readings.addReading(enrolment.batteryIndex(), second, energyJoules, instructionIndex);
    slotByRow.add(slot);
    oldestSecond = Math.min(oldestSecond, second);
    if (isLive && session != null) {
      gateway.clocks.recordReading(getSource(), session, second, journalSecond);
    }
  }

  void submitMessage() {
    SlotHistory history = getSource().getDevice().slotHistory;
    if (history != null && held != null && isResend && !held.isResend) {
      held.isResend = true;
      history.pendingResendCount++;
    } else if (history != null && !isResend && !isRetry) {
      history.recordNewMessage();
    }
    long token =
        createMessageKey(getSource().id, packetId)
            | ((oldestSecond & SECOND_MASK) << SECOND_SHIFT)
            | (isLive && !isResend ? 0 : BACKLOG_FLAG);
    if (held != null) {
      held.attachedSlots.or(attachedSlots);
      registerMessage(held);
    }
    gateway.uploader.submitReadings(
        token,
        isBacklog,
        getSource().checksReasonCodes() && !isCutOff(),
        computeLastDueSecond(),
        readings);
    if (held != null && held.readings.getReadingCount() > 0) {
      scheduleRetry(held);
    }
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
      heldReadingCount -= waiting.getReadingCount();
      if (message.connection.isClosed()) {
        abandonReadings(message, Objects.requireNonNull(message.timeoutRejection));
        continue;
      }
      beginMessage(message.connection, message.packetId, message.isBacklog);
      isLive = false;
      isResend = message.isResend;
      isRetry = true;
      attachedSlots.or(message.attachedSlots);
      held = message;
      message.readings = new ReadingColumns();
      message.pendingSubmissionCount++;
      for (int row = 0; row < waiting.getReadingCount(); row++) {
        int slot = waiting.getBatteryIndex(row);
        if (message.bindSlot(slot, findBatteryId(slot))) {
          addReading(
              slot,
              waiting.getSecond(row),
              waiting.getEnergyJoules(row),
              waiting.getInstructionIndex(row));
        }
      }
      submitMessage();
    }
  }

  @Override
  public void handleReadingValid(int row) {
    BatterySession session = getSource().getDevice().findSession(slotByRow.getInt(row));
    if (isLive
        && session != null
        && BatteryClocks.isOnTime(readings.getSecond(row), journalSecond)) {
      gateway.delivery.recordReading(
          session,
          readings.getSecond(row),
          readings.getEnergyJoules(row),
          readings.getInstructionIndex(row));
    }
  }

  @Override
  public void handleReadingDeferred(int row, ReadingDeferral reason) {
    HeldMessage message = holdMessage();
    registerMessage(message);
    if (reason == ReadingDeferral.SHARD_UNAVAILABLE) {
      message.rejection = SHARD_UNAVAILABLE;
      message.connection.responder.recordDroppedReading(message.packetId, slotByRow.getInt(row));
      if (isBacklog) {
        gateway.credits.postponeCredit(message.connection, gateway.getTickMillis());
      }
    } else if (message.bindSlot(slotByRow.getInt(row), findBatteryId(slotByRow.getInt(row)))) {
      message.timeoutRejection = UNDECIDED;
      message.readings.addReading(
          slotByRow.getInt(row),
          readings.getSecond(row),
          readings.getEnergyJoules(row),
          readings.getInstructionIndex(row));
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
          getPacketId(token),
          connection.getDevice().getSlot(batteryIndex),
          second,
          reason.getLabel());
    }
  }

  @Override
  public void handleReadingsCommitted(long token) {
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
  public boolean deferStalledReading(long token, boolean backlog) {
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

  /** An MQTT library resends its unacknowledged messages before the hub can attach their slots. */
  void holdUnattachedReading(
      int slot, @Nullable String batteryId, long second, int energyJoules, long instructionIndex) {
    Device device = getSource().getDevice();
    HeldMessage message = holdMessage();
    if (message.readings.getReadingCount() == 0) {
      message.timeoutRejection =
          isResend && device.findSession(slot) != null
              ? AMBIGUOUS_SLOT
              : new Rejection(
                  PubAck.NOT_AUTHORIZED,
                  "a reading names slot " + slot + ", which is not attached");
    }
    Device.FormerBattery former = device.findFormerBattery(slot);
    if (former == null) {
      isResend |= !isRetry && !attachedSlots.get(slot) && !isUnusedSlot(slot);
    } else {
      device.refreshFormerBattery(slot, former);
    }
    if (device.isAttaching(slot)) {
      message.waitStartMillis = gateway.getTickMillis();
    } else if (!device.isHub || getSource().isBlockedOnResend()) {
      message.rejection = message.timeoutRejection;
      return;
    }
    if (message.bindSlot(slot, batteryId)) {
      message.readings.addReading(slot, second, energyJoules, instructionIndex);
    }
  }

  /**
   * Returns whether the hub has attached its slots without {@code slot}, which is then no sign of a
   * resend. Without reason codes it stays one, because only resends are exempt from Receive
   * Maximum.
   */
  private boolean isUnusedSlot(int slot) {
    Device device = getSource().getDevice();
    return getSource().checksReasonCodes()
        && !device.isAttaching(slot)
        && device.slotHistory != null
        && device.slotHistory.followsAttachments(packetId);
  }

  /**
   * Returns whether a reading from after {@code former} left must be refused to unblock the hub. A
   * lookup that followed its second or its arrival must have shown that the battery had not
   * returned.
   */
  private boolean isDepartureFinal(Device.FormerBattery former, long second) {
    long heldSeconds = held == null ? 0 : (gateway.getTickMillis() - held.waitStartMillis) / 1000;
    return getSource().responder.hasWithheldWindow()
        && former.lastSecond() < former.lookupSecond()
        && Math.min(second, journalSecond - heldSeconds) < former.lookupSecond();
  }

  private @Nullable String findBatteryId(int slot) {
    return getSource().getDevice().findBatteryId(slot);
  }

  private HeldMessage holdMessage() {
    if (held == null) {
      held = new HeldMessage(getSource(), packetId, isBacklog, gateway.getTickMillis());
    }
    return held;
  }

  private void registerMessage(HeldMessage message) {
    if (message.packetId != NO_PACKET_ID) {
      unansweredMessages.put(createMessageKey(message.connection.id, message.packetId), message);
    }
  }

  private void scheduleRetry(HeldMessage message) {
    int readingCount = message.readings.getReadingCount();
    Rejection rejection = Objects.requireNonNull(message.timeoutRejection);
    if (!message.isOverdue
        && gateway.getTickMillis() - message.waitStartMillis >= HOLD_TIMEOUT_MILLIS
        && !isCutOff()) {
      if (message.packetId == NO_PACKET_ID
          || message.connection.responder.acceptsRejection(rejection)) {
        abandonReadings(message, rejection);
        return;
      }
      message.isOverdue = true;
      message.connection.responder.withholdAnswer(message.packetId, rejection);
    }
    // Overdue messages leave half of the limit to new ones.
    if (heldReadingCount + readingCount > MAX_HELD_READING_COUNT / (message.isOverdue ? 2 : 1)) {
      for (int row = 0; row < readingCount; row++) {
        message.connection.responder.recordDroppedReading(
            message.packetId, message.readings.getBatteryIndex(row));
      }
      abandonReadings(message, HOLD_LIMIT_EXCEEDED);
    } else {
      heldReadingCount += readingCount;
      retryQueue.add(message);
    }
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
  private long computeLastDueSecond() {
    if (!gateway.delivery.isJournalTimeAdvancing()
        && gateway.getTickMillis() - journalTimeAdvancedMillis >= MIN_STANDSTILL_MILLIS) {
      return Long.MAX_VALUE;
    }
    return Math.max(journalSecond, gateway.getWallClockMillis() / 1000)
        - (isLive && !isResend ? 0 : 1);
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
    unansweredMessages.remove(createMessageKey(message.connection.id, message.packetId));
    Rejection rejection = message.rejection;
    SlotHistory history = message.connection.getDevice().slotHistory;
    if (rejection != null) {
      message.connection.responder.recordRejection(message.packetId, rejection);
    }
    message.connection.responder.completeMessage(message.packetId, 0);
    if (message.isResend
        && history != null
        && !message.connection.responder.isWithheld(message.packetId)) {
      history.pendingResendCount--;
    }
  }

  private long computeDelayMillis(long token, DeviceConnection connection) {
    long nowMillis = gateway.delivery.getJournalTimeMillis();
    long elapsedSeconds = (nowMillis / 1000 - (token >>> SECOND_SHIFT)) & SECOND_MASK;
    long ageMillis = Math.max(0, (elapsedSeconds - 1) * 1000 + nowMillis % 1000);
    return MIN_ACKNOWLEDGEMENT_AGE_MILLIS
        + Math.floorMod(
            connection.id, MAX_ACKNOWLEDGEMENT_AGE_MILLIS - MIN_ACKNOWLEDGEMENT_AGE_MILLIS)
        + (connection.acceptsBatchedAcknowledgements ? BATCHING_DELAY_MILLIS : 0)
        - ageMillis;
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
