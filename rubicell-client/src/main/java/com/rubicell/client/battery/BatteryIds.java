package com.rubicell.client.battery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.battery.ReportWriter;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The battery id of each slot of a client. A slot keeps the first valid id that its device gives,
 * because its readings are that battery's. The slots after the devices' belong to batteries that
 * have only readings in the outbox.
 */
final class BatteryIds {
  private final IntFunction<String> idSupplier;
  private byte[] text = {};
  private int textLength;
  private int[] offsets;

  /** 0 until the slot's id is known. */
  private byte[] lengths;

  /** Filled when it is searched, which only refusals and outboxes cause. */
  private final Object2IntMap<String> slotsById = new Object2IntOpenHashMap<>(0);

  BatteryIds(int deviceCount, IntFunction<String> idSupplier) {
    this.idSupplier = idSupplier;
    offsets = new int[deviceCount];
    lengths = new byte[deviceCount];
  }

  int getSlotCount() {
    return lengths.length;
  }

  /**
   * Returns the id of a slot.
   *
   * @throws RuntimeException if its device has not yet given a valid one, and does not now
   */
  String getId(int slot) {
    if (lengths[slot] == 0) {
      setId(slot, idSupplier.apply(slot));
    }
    return new String(text, offsets[slot], lengths[slot], US_ASCII);
  }

  /** Returns the slot of a known id, or -1. */
  int findSlot(String batteryId) {
    if (!slotsById.containsKey(batteryId)) {
      for (int slot = 0; slot < getSlotCount(); slot++) {
        if (lengths[slot] != 0) {
          slotsById.putIfAbsent(getId(slot), slot);
        }
      }
    }
    return slotsById.getOrDefault(batteryId, -1);
  }

  /** Adds a slot without a device, and returns it. */
  int addSlot(String batteryId) {
    int slot = getSlotCount();
    offsets = Arrays.copyOf(offsets, slot + 1);
    lengths = Arrays.copyOf(lengths, slot + 1);
    setId(slot, batteryId);
    return slot;
  }

  /** Writes a reading that names its battery, whose id must be known. */
  void writeReading(ReportWriter writer, ReadingQueue readings, int row) {
    int slot = readings.getSlot(row);
    writer.writeNamedReading(
        text,
        offsets[slot],
        lengths[slot],
        readings.getSecond(row),
        readings.getEnergyJoules(row),
        readings.getInstructionIndex(row));
  }

  private void setId(int slot, String batteryId) {
    if (!ProtocolLimits.BATTERY_ID.matcher(batteryId).matches()) {
      throw new IllegalArgumentException(
          "battery_id must match " + ProtocolLimits.BATTERY_ID + ", but was " + batteryId);
    }
    if (textLength + batteryId.length() > text.length) {
      text = Arrays.copyOf(text, 2 * textLength + batteryId.length());
    }
    System.arraycopy(batteryId.getBytes(US_ASCII), 0, text, textLength, batteryId.length());
    offsets[slot] = textLength;
    lengths[slot] = (byte) batteryId.length();
    textLength += batteryId.length();
  }
}
