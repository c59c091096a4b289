package com.rubicell.model.column;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Encodes an {@link IntColumn} with few distinct values, as fast as a {@link ColumnWriter} packs
 * it.
 */
public final class DictionaryEncoder {
  private static final int SLOT_BITS = 12;

  private DictionaryEncoder() {}

  public static byte[] encodeValues(int[] values) {
    // A slot holds a value in its high half and its code plus 1 in its low half, or is 0.
    long[] slots = new long[1 << SLOT_BITS];
    var dictionary = new IntArrayList();
    int[] codes = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      int slot = (values[i] * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
      while (slots[slot] == 0 || slots[slot] >> Integer.SIZE != values[i]) {
        if (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        } else if (IntColumn.isDictionaryUseful(dictionary.size() + 1, values.length)) {
          dictionary.add(values[i]);
          slots[slot] = ((long) values[i] << Integer.SIZE) | dictionary.size();
        } else {
          return writeValues(ColumnWriter.createPlain(values.length), values);
        }
      }
      codes[i] = (int) slots[slot] - 1;
    }
    return dictionary.isEmpty()
        ? writeValues(ColumnWriter.createPlain(0), values)
        : writeValues(
            ColumnWriter.createWithDictionary(values.length, dictionary.toIntArray()), codes);
  }

  private static byte[] writeValues(ColumnWriter writer, int[] values) {
    writer.addValues(values);
    return writer.finishColumn();
  }
}
