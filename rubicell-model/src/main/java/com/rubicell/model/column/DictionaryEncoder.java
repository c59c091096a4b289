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
    for (int i = 0; i < count; i++) {
      int value = values[start + i];
      int slot = (value * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
      long code = (slots[slot] ^ ((long) value << Integer.SIZE)) - 1;
      codes[i] = code >>> SLOT_BITS == 0 ? (int) code : findOrAddCode(value, slot);
    }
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
