package com.rubicell.model.column;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Encodes an {@link IntColumn} with few distinct values, as fast as a {@link ColumnWriter} packs
 * it.
 */
public final class DictionaryEncoder {
  private static final int SLOT_BITS = 12;

  /** A slot holds a value in its high half and its code plus 1 in its low half, or is 0. */
  private final long[] slots = new long[1 << SLOT_BITS];

  private final IntArrayList dictionary = new IntArrayList();
  private final int[] codes = new int[PackedBlocks.BLOCK_SIZE];

  private DictionaryEncoder() {}

  public static byte[] encodeValues(int[] values) {
    var encoder = new DictionaryEncoder();
    var writer = new ColumnWriter(values.length);
    for (int start = 0; start < values.length; start += PackedBlocks.BLOCK_SIZE) {
      int count = Math.min(values.length - start, PackedBlocks.BLOCK_SIZE);
      encoder.findCodes(values, start, count);
      if (!IntColumn.isDictionaryUseful(encoder.dictionary.size(), values.length)) {
        writer = new ColumnWriter(values.length);
        writer.addValues(values, values.length);
        return writer.finishColumn(new int[0]);
      }
      writer.addValues(encoder.codes, count);
    }
    return writer.finishColumn(encoder.dictionary.toIntArray());
  }

  private void findCodes(int[] values, int start, int count) {
    if (lookUpFirstSlots(slots, values, start, count, codes)) {
      return;
    }
    for (int i = 0; i < count; i++) {
      if (codes[i] < 0) {
        codes[i] = findOrAddCode(values[start + i], computeSlot(values[start + i]));
      }
    }
  }

  /**
   * Sets the codes of the values that are in their first slot, and a negative one for any other.
   * Returns whether there is no other. A branch or call would keep the arrays out of registers.
   */
  private static boolean lookUpFirstSlots(
      long[] slots, int[] values, int start, int count, int[] codes) {
    int allCodes = 0;
    for (int i = 0; i < count; i++) {
      int value = values[start + i];
      long slot = slots[computeSlot(value) & (slots.length - 1)];
      int difference = (int) (slot >> Integer.SIZE) ^ value;
      int code = ((int) slot - 1) | ((difference | -difference) >> 31);
      codes[i] = code;
      allCodes |= code;
    }
    return allCodes >= 0;
  }

  private static int computeSlot(int value) {
    return (value * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }

  private int findOrAddCode(int value, int firstSlot) {
    int slot = firstSlot;
    while (slots[slot] != 0 && slots[slot] >> Integer.SIZE != value) {
      slot = (slot + 1) & (slots.length - 1);
    }
    if (slots[slot] == 0) {
      dictionary.add(value);
      slots[slot] = ((long) value << Integer.SIZE) | dictionary.size();
    }
    return (int) slots[slot] - 1;
  }
}
