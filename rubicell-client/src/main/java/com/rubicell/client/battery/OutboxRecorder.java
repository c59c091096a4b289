package com.rubicell.client.battery;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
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
  private final BatteryIds ids;
  private final Consumer<String> failureListener;
  private long storedCount;

  /**
   * Moves the outbox's readings to the backlog of their batteries' present slots. A battery without
   * a device gets an additional slot.
   *
   * @throws IllegalArgumentException if there is such a battery, and the client is not a hub
   */
  OutboxRecorder(
      DirectoryOutbox outbox,
      ReadingStore store,
      BatteryIds ids,
      boolean isHub,
      Consumer<String> failureListener) {
    this.outbox = outbox;
    this.store = store;
    this.ids = ids;
    this.failureListener = failureListener;
    Map<String, ReadingQueue> readingsById = outbox.takeLoadedReadings();
    for (int slot = 0; slot < ids.getSlotCount(); slot++) {
      try {
        restoreReadings(slot, readingsById.remove(ids.getId(slot)));
      } catch (RuntimeException e) {
        failureListener.accept("the device of slot " + slot + " failed: " + e);
      }
    }
    if (!isHub && !readingsById.isEmpty()) {
      throw new IllegalArgumentException(
          "the outbox of battery %s has readings of %s"
              .formatted(ids.getId(0), readingsById.keySet()));
    }
    readingsById.forEach((id, readings) -> restoreReadings(ids.addSlot(id), readings));
    storedCount = store.countReadings();
  }

  /** Returns false if the outbox is closed. */
  boolean recordReadings(int slot, ReadingQueue readings) {
    storedCount += readings.getReadingCount();
    return outbox.appendReadings(ids.getId(slot), readings);
  }

  /** Reports failed writes, and rewrites the outbox if that is due. Call it once a second. */
  void maintainOutbox() {
    outbox.takeFailures().forEach(failureListener);
    if (storedCount > 2 * store.countReadings() + (long) SPARE_READING_COUNT * ids.getSlotCount()) {
      rewriteOutbox();
    }
  }

  /** Removes the acknowledged readings from the outbox. */
  void rewriteOutbox() {
    Map<String, ReadingQueue> readingsById = new LinkedHashMap<>();
    store.copyReadings(
        slot -> readingsById.computeIfAbsent(ids.getId(slot), _ -> new ReadingQueue()));
    storedCount = store.countReadings();
    outbox.replaceReadings(readingsById);
  }

  private void restoreReadings(int slot, @Nullable ReadingQueue readings) {
    if (readings != null) {
      readings.setSlots(slot);
      store.addBacklog(slot, readings);
    }
  }
}
