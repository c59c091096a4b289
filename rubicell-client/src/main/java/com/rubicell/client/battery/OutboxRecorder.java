package com.rubicell.client.battery;

import com.rubicell.model.battery.ProtocolLimits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every reading of a {@link ReadingStore} in an outbox, under its battery's id. A resend is
 * harmless, so acknowledgements are not recorded: the outbox is rewritten from the store once most
 * of it is acknowledged.
 */
final class OutboxRecorder {
  /** The acknowledged readings of each battery that need no rewrite, and that a crash resends. */
  private static final int SPARE_READING_COUNT = 60;

  private final DirectoryOutbox outbox;
  private final ReadingStore store;
  private final IntFunction<String> idSupplier;
  private final @Nullable String[] idsBySlot;
  private final Consumer<String> failureListener;

  /** The stored readings of batteries that the client does not have. */
  private final Map<String, ReadingQueue> unassignedReadings;

  private long storedCount;

  /** Moves the outbox's readings to the backlog of their batteries' present slots. */
  OutboxRecorder(
      DirectoryOutbox outbox,
      ReadingStore store,
      int slotCount,
      IntFunction<String> idSupplier,
      Consumer<String> failureListener) {
    this.outbox = outbox;
    this.store = store;
    this.idSupplier = idSupplier;
    this.idsBySlot = new String[slotCount];
    this.failureListener = failureListener;
    unassignedReadings = outbox.takeLoadedReadings();
    storedCount = countUnassignedReadings();
    for (int slot = 0; slot < slotCount; slot++) {
      try {
        ReadingQueue readings = unassignedReadings.remove(getBatteryId(slot));
        if (readings != null) {
          readings.setSlots(slot);
          store.addBacklog(slot, readings);
        }
      } catch (RuntimeException e) {
        failureListener.accept("the device of slot " + slot + " failed: " + e);
      }
    }
    unassignedReadings.forEach(
        (id, readings) ->
            failureListener.accept(
                "the outbox keeps %d readings of %s, which is not among the devices"
                    .formatted(readings.getReadingCount(), id)));
  }

  /** Returns false if the outbox is closed. */
  boolean recordReadings(int slot, ReadingQueue readings) {
    storedCount += readings.getReadingCount();
    return outbox.appendReadings(getBatteryId(slot), readings);
  }

  /** Reports failed writes, and rewrites the outbox if that is due. Call it once a second. */
  void maintainOutbox() {
    outbox.takeFailures().forEach(failureListener);
    long heldCount = store.countReadings() + countUnassignedReadings();
    if (storedCount > 2 * heldCount + (long) SPARE_READING_COUNT * idsBySlot.length) {
      rewriteOutbox();
    }
  }

  /** Removes the acknowledged readings from the outbox. */
  void rewriteOutbox() {
    Map<String, ReadingQueue> readingsById = new LinkedHashMap<>();
    unassignedReadings.forEach((id, readings) -> readings.copyReadings(getQueue(readingsById, id)));
    store.copyReadings(slot -> getQueue(readingsById, getBatteryId(slot)));
    storedCount = store.countReadings() + countUnassignedReadings();
    outbox.replaceReadings(readingsById);
  }

  private long countUnassignedReadings() {
    return unassignedReadings.values().stream().mapToLong(ReadingQueue::getReadingCount).sum();
  }

  private String getBatteryId(int slot) {
    String id = idsBySlot[slot];
    if (id == null) {
      id = idSupplier.apply(slot);
      if (!ProtocolLimits.BATTERY_ID.matcher(id).matches()) {
        throw new IllegalArgumentException(
            "battery_id must match " + ProtocolLimits.BATTERY_ID + ", but was " + id);
      }
      idsBySlot[slot] = id;
    }
    return id;
  }

  private static ReadingQueue getQueue(Map<String, ReadingQueue> readingsById, String id) {
    return readingsById.computeIfAbsent(id, _ -> new ReadingQueue());
  }
}
