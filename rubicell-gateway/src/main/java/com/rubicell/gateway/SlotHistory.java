package com.rubicell.gateway;

import static com.rubicell.mqtt.MqttConnection.NO_PACKET_ID;

import com.rubicell.gateway.HubSlotTables.HubClient;
import com.rubicell.gateway.HubSlotTables.MessageCheckpoint;
import com.rubicell.gateway.HubSlotTables.SlotAssignment;
import com.rubicell.gateway.HubSlotTables.SlotTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the slots of a hub's connection with those of its previous one. A reading names only a
 * slot, so a resent one must not be taken if that slot has since got another battery.
 */
final class SlotHistory {
  private static final long NOT_REASSIGNED = -1;

  /** The wait for the other gateways' tables. A restarted gateway must first open its links. */
  private static final int LOAD_DELAY_MILLIS = 1000;

  private static final int PUBLISH_DELAY_MILLIS = 50;

  /**
   * Covers the error of two gateways' journal times, so that consecutive connections never overlap.
   */
  private static final int TIME_TOLERANCE_MILLIS = 250;

  /** Repeats a table for the gateways that have missed or lost it. */
  private static final int PUBLISH_INTERVAL_MILLIS = 10_000;

  /** Within this time even an idle connection sends a PINGREQ, and its table is repeated. */
  private static final int SUCCESSOR_TIMEOUT_MILLIS = 80_000;

  /** Paho also gives packet ids to the QoS 0 messages before its first reading. */
  private static final int MAX_INITIAL_PACKET_ID = 256;

  /** After a higher packet id, a low one may be a wrap. A table can be 10 s old. */
  private static final int MAX_UNWRAPPED_PACKET_ID = 0xFFFF - 1024;

  /** The fewest packet ids that a closed connection's library may use before its next message. */
  private static final int MIN_PACKET_ID_MARGIN = 16;

  private final Gateway gateway;
  private final DeviceConnection connection;
  private final HubClient client;
  private final long connectMillis;
  private final Int2ObjectMap<SlotAssignment> currentBySlot = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<SlotAssignment> previousBySlot = new Int2ObjectOpenHashMap<>();
  private final Set<String> previousBatteryIds = new HashSet<>();

  /** The slots that got another battery on this connection. */
  private final BitSet reassignedSlots = new BitSet(0);

  private boolean isLoading;
  private boolean isWaitingForSuccessor;
  private boolean isLoaded;
  private boolean isPublishScheduled;
  private long publishMillis;
  private boolean hasNewMessage;
  private int subscriptionPacketId = NO_PACKET_ID;
  private int lastPacketId = NO_PACKET_ID;
  private int maxPacketIdStep;
  private int previousLastPacketId = NO_PACKET_ID;

  /** The packet id of the first message, unless that had the DUP flag. */
  private int initialPacketId = NO_PACKET_ID;

  // The first message with readings, and its newest second that is not early.
  private int firstReportPacketId = NO_PACKET_ID;
  private long firstReportSecond;

  // This connection's checkpoint.
  private int lastReportPacketId = NO_PACKET_ID;
  private long lastReportSecond;

  private @Nullable MessageCheckpoint previousCheckpoint;

  /** The resent messages of this connection with a reading that has not been taken. */
  int pendingResendCount;

  SlotHistory(Gateway gateway, DeviceConnection connection, HubClient client) {
    this.connection = connection;
    this.gateway = gateway;
    this.client = client;
    connectMillis = gateway.delivery.getJournalTimeMillis();
  }

  void recordAttachment(int slot, String batteryId) {
    startLoading(batteryId);
    SlotAssignment replaced = currentBySlot.getOrDefault(slot, previousBySlot.get(slot));
    long reassignmentSecond = NOT_REASSIGNED;
    if (replaced != null && replaced.batteryId().equals(batteryId)) {
      reassignmentSecond = replaced.reassignmentSecond();
    } else if (replaced != null
        && (currentBySlot.containsKey(slot) || isPreviousTableOwn(batteryId))) {
      reassignmentSecond = gateway.delivery.getJournalTimeMillis() / 1000;
      reassignedSlots.set(slot);
    }
    var assignment = new SlotAssignment(slot, batteryId, reassignmentSecond);
    if (!assignment.equals(currentBySlot.put(slot, assignment))) {
      schedulePublication();
    }
  }

  HubClient getClient() {
    return client;
  }

  /** Returns whether the previous connection's slots are loaded, or known to be obsolete. */
  boolean isLoaded() {
    return isLoaded;
  }

  boolean hasPreviousSlots() {
    return !previousBySlot.isEmpty();
  }

  /**
   * Returns whether a resent reading of an attached slot may be another battery's. An early one
   * extends the slot's mark, so that it is also ambiguous on later connections.
   */
  boolean detectAmbiguity(int slot, long second) {
    SlotAssignment assignment = currentBySlot.get(slot);
    if (reassignedSlots.get(slot) && second > assignment.reassignmentSecond()) {
      currentBySlot.put(slot, new SlotAssignment(slot, assignment.batteryId(), second));
      schedulePublication();
      return true;
    }
    return second <= assignment.reassignmentSecond();
  }

  void recordSubscription(int packetId) {
    if (subscriptionPacketId == NO_PACKET_ID) {
      subscriptionPacketId = packetId;
    }
  }

  /** Records a QoS 1 message, before its records are read. */
  void recordMessage(int packetId, boolean hasDupFlag) {
    if (lastPacketId == NO_PACKET_ID && !hasDupFlag) {
      initialPacketId = packetId;
      if (hasLibraryRestarted(initialPacketId, previousLastPacketId, /* isFinal= */ false)) {
        discardPreviousSlots();
      }
    }
    if (lastPacketId != NO_PACKET_ID) {
      maxPacketIdStep = Math.max(maxPacketIdStep, packetId - lastPacketId);
    }
    lastPacketId = packetId;
  }

  /** Records a reading of a QoS 1 message, before it is checked. */
  void recordReading(int packetId, long second) {
    if (packetId != lastReportPacketId) {
      firstReportPacketId = lastReportPacketId == NO_PACKET_ID ? packetId : firstReportPacketId;
      lastReportPacketId = packetId;
      lastReportSecond = Math.max(lastReportSecond, gateway.delivery.getJournalTimeMillis() / 1000);
    }
    lastReportSecond = Math.max(lastReportSecond, second);
    if (packetId == firstReportPacketId
        && second > firstReportSecond
        && second <= gateway.delivery.getJournalTimeMillis() / 1000) {
      firstReportSecond = second;
      applyPreviousCheckpoint();
    }
  }

  /** Returns whether the hub has attached a slot, and composed the message on this connection. */
  boolean followsAttachments(int packetId) {
    return !currentBySlot.isEmpty()
        && subscriptionPacketId != NO_PACKET_ID
        && (hasNewMessage || !precedesSubscription(packetId));
  }

  /**
   * Returns whether a reading's message may have been composed before this connection. Paho sends
   * the messages that it queued while offline without the DUP flag, and after the attachments. But
   * libraries number their packets consecutively, so those have ids from before the subscription's.
   */
  boolean isQueuedReading(int packetId, long second, boolean isLive) {
    long connectSecond = connectMillis / 1000;
    if (isLive
        && !connection.checksReasonCodes()
        && pendingResendCount > 0
        && second < connectSecond) {
      return true;
    }
    return !hasNewMessage
        && (hasPreviousSlots() || !connection.checksReasonCodes())
        && precedesSubscription(packetId)
        && (second <= connectSecond || second >= gateway.delivery.getJournalTimeMillis() / 1000);
  }

  /**
   * Records a message that was composed on this connection. Resends precede it, so unless one is
   * pending, the client has no message left that uses earlier slots.
   */
  void recordNewMessage() {
    hasNewMessage = true;
    if (pendingResendCount == 0
        && (!isLoaded || !reassignedSlots.isEmpty() || hasPreviousSlots())) {
      discardPreviousSlots();
    }
  }

  private boolean precedesSubscription(int packetId) {
    return packetId != NO_PACKET_ID
        && subscriptionPacketId != NO_PACKET_ID
        && (short) (packetId - subscriptionPacketId) < 0;
  }

  /**
   * A library whose packet ids start again holds no message of the previous connection. A hub that
   * reads reason codes needs no such inference, because a rejection does not block it.
   *
   * @param isFinal whether {@code previousPacketId} is a final checkpoint's, so that no unreported
   *     messages can have wrapped the ids
   */
  private boolean hasLibraryRestarted(int firstPacketId, int previousPacketId, boolean isFinal) {
    return firstPacketId != NO_PACKET_ID
        && firstPacketId <= previousPacketId
        && (isFinal || firstPacketId <= MAX_INITIAL_PACKET_ID)
        && previousPacketId <= MAX_UNWRAPPED_PACKET_ID
        && !connection.checksReasonCodes();
  }

  /**
   * Detects a restart despite the DUP flag: a message whose packet id the checkpoint covers, but
   * whose second it does not, is another library's.
   */
  private void applyPreviousCheckpoint() {
    MessageCheckpoint checkpoint = previousCheckpoint;
    if (checkpoint == null
        || firstReportSecond <= checkpoint.lastSecond()
        || !hasLibraryRestarted(firstReportPacketId, checkpoint.packetId(), checkpoint.isFinal())) {
      return;
    }
    if (!checkpoint.isInherited()) {
      discardPreviousSlots();
      return;
    }
    // The previous connection may be the new library's, so only its own marks are obsolete.
    previousBySlot.replaceAll((_, assignment) -> removeMark(assignment));
    currentBySlot.replaceAll(
        (slot, assignment) -> reassignedSlots.get(slot) ? assignment : removeMark(assignment));
    schedulePublication();
  }

  private Optional<MessageCheckpoint> createCheckpoint() {
    if (lastReportPacketId != NO_PACKET_ID) {
      return Optional.of(
          new MessageCheckpoint(
              excludeWrap(lastReportPacketId),
              lastReportSecond,
              /* isInherited= */ false,
              /* isFinal= */ connection.isClosed()));
    }
    // Marks between two connections without readings may be those of one library.
    return Optional.ofNullable(previousCheckpoint)
        .filter(previous -> !previous.isInherited() || reassignedSlots.isEmpty())
        .map(
            previous ->
                new MessageCheckpoint(
                    previous.packetId(),
                    previous.lastSecond(),
                    /* isInherited= */ true,
                    previous.isFinal()));
  }

  /**
   * Lowers {@code packetId} to {@link #MAX_UNWRAPPED_PACKET_ID} if it is final, and too far from
   * 65,535 for the library's next message to wrap.
   */
  private int excludeWrap(int packetId) {
    int margin = Math.max(MIN_PACKET_ID_MARGIN, 2 * maxPacketIdStep);
    return connection.isClosed() && packetId + margin <= 0xFFFF
        ? Math.min(packetId, MAX_UNWRAPPED_PACKET_ID)
        : packetId;
  }

  private static SlotAssignment removeMark(SlotAssignment assignment) {
    return new SlotAssignment(assignment.slot(), assignment.batteryId(), NOT_REASSIGNED);
  }

  private void discardPreviousSlots() {
    isLoaded = true;
    reassignedSlots.clear();
    previousBySlot.clear();
    previousBatteryIds.clear();
    previousCheckpoint = null;
    currentBySlot.replaceAll((_, assignment) -> removeMark(assignment));
    schedulePublication();
  }

  void checkTimer(long nowMillis) {
    if (nowMillis - publishMillis >= PUBLISH_INTERVAL_MILLIS) {
      schedulePublication();
    }
  }

  /** Without a client id, the table may be that of another connection that the hub keeps open. */
  private boolean isPreviousTableOwn(String batteryId) {
    return !client.clientId().isEmpty() || previousBatteryIds.contains(batteryId);
  }

  private void startLoading(String firstBatteryId) {
    if (isLoaded || isLoading) {
      return;
    }
    isLoading = true;
    if (gateway.slotTables.hasCurrentTable(client, firstBatteryId)) {
      finishLoading(firstBatteryId, SUCCESSOR_TIMEOUT_MILLIS);
    } else {
      gateway.slotTables.requestTable(client);
      gateway.scheduleTask(
          LOAD_DELAY_MILLIS, () -> finishLoading(firstBatteryId, SUCCESSOR_TIMEOUT_MILLIS));
    }
  }

  /**
   * A later connection with other batteries is this client's too, unless it proves to be concurrent
   * within {@code timeoutMillis}.
   */
  private void finishLoading(String firstBatteryId, int timeoutMillis) {
    if (isLoaded) {
      return;
    }
    SlotTable previous = gateway.slotTables.findTable(client, firstBatteryId);
    previousLastPacketId = previous == null ? NO_PACKET_ID : previous.lastPacketId();
    if (hasLibraryRestarted(initialPacketId, previousLastPacketId, /* isFinal= */ false)) {
      discardPreviousSlots();
      return;
    }
    SlotTable successor =
        previous == null || client.clientId().isEmpty()
            ? null
            : gateway.slotTables.findSuccessor(
                previous,
                connectMillis,
                isWaitingForSuccessor ? computeInputMillis() : Long.MAX_VALUE);
    if (successor != null && timeoutMillis > 0) {
      if (!isWaitingForSuccessor) {
        isWaitingForSuccessor = true;
        schedulePublication();
      }
      gateway.scheduleTask(
          LOAD_DELAY_MILLIS,
          () -> finishLoading(firstBatteryId, timeoutMillis - LOAD_DELAY_MILLIS));
      return;
    }
    isLoaded = true;
    addPreviousSlots(previous);
    addPreviousSlots(successor);
    for (SlotAssignment assignment : List.copyOf(currentBySlot.values())) {
      if (assignment.reassignmentSecond() == NOT_REASSIGNED) {
        currentBySlot.remove(assignment.slot());
        recordAttachment(assignment.slot(), assignment.batteryId());
      }
    }
    if (previous != null && successor == null) {
      previousCheckpoint = previous.checkpoint().orElse(null);
      applyPreviousCheckpoint();
    }
    if (!currentBySlot.isEmpty()) {
      // The hub's next connection may already be loading.
      publishTable();
    }
  }

  private void addPreviousSlots(@Nullable SlotTable table) {
    if (table != null) {
      for (SlotAssignment assignment : table.assignments()) {
        previousBySlot.put(assignment.slot(), assignment);
        previousBatteryIds.add(assignment.batteryId());
      }
    }
  }

  /** Call it when the connection has closed. The hub's next one may be about to load the table. */
  void publishFinalTable() {
    if (hasPublishableTable()) {
      publishTable();
    }
  }

  /** Until the previous table is loaded or obsolete, only a provisional one is published. */
  private boolean hasPublishableTable() {
    // The first attachment starts the load before it enters currentBySlot.
    return isWaitingForSuccessor || (isLoaded && !currentBySlot.isEmpty());
  }

  private void schedulePublication() {
    if (hasPublishableTable() && !isPublishScheduled) {
      isPublishScheduled = true;
      gateway.scheduleTask(PUBLISH_DELAY_MILLIS, this::publishTable);
    }
  }

  private void publishTable() {
    isPublishScheduled = false;
    publishMillis = gateway.getTickMillis();
    var assignmentBySlot = new Int2ObjectOpenHashMap<>(previousBySlot);
    assignmentBySlot.putAll(currentBySlot);
    gateway.slotTables.publishTable(
        new SlotTable(
            client,
            connectMillis,
            computeInputMillis(),
            lastPacketId == NO_PACKET_ID ? subscriptionPacketId : excludeWrap(lastPacketId),
            List.copyOf(assignmentBySlot.values()),
            createCheckpoint(),
            /* isProvisional= */ !isLoaded));
  }

  private long computeInputMillis() {
    return gateway.delivery.getJournalTimeMillis()
        - (gateway.getTickMillis() - connection.getInputMillis())
        - TIME_TOLERANCE_MILLIS;
  }
}
