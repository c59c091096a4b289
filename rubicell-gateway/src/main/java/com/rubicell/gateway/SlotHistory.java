package com.rubicell.gateway;

import com.rubicell.gateway.HubSlotTables.HubClient;
import com.rubicell.gateway.HubSlotTables.SlotAssignment;
import com.rubicell.gateway.HubSlotTables.SlotTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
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

  /** Repeats a table for the gateways that have missed or lost it. */
  private static final int PUBLISH_INTERVAL_MILLIS = 10_000;

  private final Gateway gateway;
  private final HubClient client;
  private final long connectMillis;
  private final Int2ObjectMap<SlotAssignment> currentBySlot = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<SlotAssignment> previousBySlot = new Int2ObjectOpenHashMap<>();
  private final Set<String> previousBatteryIds = new HashSet<>();
  private final BitSet resumedSlots = new BitSet(0);
  private boolean isLoading;
  private boolean isLoaded;
  private boolean hasReassignments;
  private boolean isPublishScheduled;
  private long publishMillis;

  /** The resent messages of this connection with a reading that has not been taken. */
  int pendingResendCount;

  SlotHistory(Gateway gateway, HubClient client) {
    this.gateway = gateway;
    this.client = client;
    connectMillis = gateway.delivery.getJournalTimeMillis();
  }

  void recordAttachment(int slot, String batteryId) {
    startLoading();
    SlotAssignment replaced = currentBySlot.getOrDefault(slot, previousBySlot.get(slot));
    long reassignmentSecond = NOT_REASSIGNED;
    if (replaced != null && replaced.batteryId().equals(batteryId)) {
      reassignmentSecond = replaced.reassignmentSecond();
    } else if (replaced != null
        && (currentBySlot.containsKey(slot) || isPreviousTableOwn(batteryId))) {
      reassignmentSecond = gateway.delivery.getJournalTimeMillis() / 1000;
      hasReassignments = true;
    }
    var assignment = new SlotAssignment(slot, batteryId, reassignmentSecond);
    if (!assignment.equals(currentBySlot.put(slot, assignment))) {
      schedulePublication();
    }
  }

  /** Returns whether the previous connection's slots are loaded, or known to be obsolete. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns, once, the previous connection's battery of a slot that this one has not used. */
  @Nullable String takePreviousBatteryId(int slot) {
    startLoading();
    SlotAssignment previous = previousBySlot.get(slot);
    if (previous == null
        || client.clientId().isEmpty()
        || currentBySlot.containsKey(slot)
        || resumedSlots.get(slot)) {
      return null;
    }
    resumedSlots.set(slot);
    return previous.batteryId();
  }

  boolean hasPreviousSlots() {
    return !previousBySlot.isEmpty();
  }

  /** Returns whether a resent reading of an attached slot may be another battery's. */
  boolean isAmbiguous(int slot, long second) {
    return second <= currentBySlot.get(slot).reassignmentSecond();
  }

  /**
   * Records a message that was composed on this connection. Resends precede it, so unless one is
   * pending, the client has no message left that uses earlier slots.
   */
  void recordNewMessage() {
    if (pendingResendCount == 0 && (!isLoaded || hasReassignments || hasPreviousSlots())) {
      isLoaded = true;
      hasReassignments = false;
      previousBySlot.clear();
      previousBatteryIds.clear();
      currentBySlot.replaceAll(
          (slot, assignment) -> new SlotAssignment(slot, assignment.batteryId(), NOT_REASSIGNED));
      schedulePublication();
    }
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

  private void startLoading() {
    if (isLoaded || isLoading) {
      return;
    }
    isLoading = true;
    if (gateway.slotTables.findTable(client) != null) {
      finishLoading();
    } else {
      gateway.slotTables.requestTable(client);
      gateway.scheduleTask(LOAD_DELAY_MILLIS, this::finishLoading);
    }
  }

  private void finishLoading() {
    if (isLoaded) {
      return;
    }
    isLoaded = true;
    SlotTable previous = gateway.slotTables.findTable(client);
    if (previous != null) {
      for (SlotAssignment assignment : previous.assignments()) {
        previousBySlot.put(assignment.slot(), assignment);
        previousBatteryIds.add(assignment.batteryId());
      }
    }
    for (SlotAssignment assignment : List.copyOf(currentBySlot.values())) {
      if (assignment.reassignmentSecond() == NOT_REASSIGNED) {
        currentBySlot.remove(assignment.slot());
        recordAttachment(assignment.slot(), assignment.batteryId());
      }
    }
    if (!currentBySlot.isEmpty()) {
      // The hub's next connection may already be loading.
      publishTable();
    }
  }

  /** Until the previous table is loaded or obsolete, it must not be replaced. */
  private void schedulePublication() {
    if (isLoaded && !isPublishScheduled && !currentBySlot.isEmpty()) {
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
        new SlotTable(client, connectMillis, List.copyOf(assignmentBySlot.values())));
  }
}
