package com.rubicell.model.column;

import java.util.BitSet;

/**
 * An unpacked {@link IntColumn} from which subsets are encoded. They keep its dictionary, so none
 * needs a search for distinct values. Immutable.
 */
public final class ColumnSelector {
  /** Empty if {@link #codes} holds the values themselves. */
  private final int[] dictionary;

  private final int[] codes;

  ColumnSelector(int[] dictionary, int[] codes) {
    this.dictionary = dictionary;
    this.codes = codes;
  }

  /**
   * Sums the values at {@code indexes}, and adds those that are not 0 to {@code nonZeroIndexes}.
   */
  public long sumValues(int[] indexes, BitSet nonZeroIndexes) {
    long sum = 0;
    for (int index : indexes) {
      int value = dictionary.length == 0 ? codes[index] : dictionary[codes[index]];
      sum += value;
      if (value != 0) {
        nonZeroIndexes.set(index);
      }
    }
    return sum;
  }

  /** Returns the column of the values at the first {@code count} of {@code indexes}. */
  public byte[] encodeSubset(int[] indexes, int count) {
    boolean keepsDictionary = IntColumn.isDictionaryUseful(dictionary.length, count);
    var writer = new ColumnWriter(count);
    if (keepsDictionary || dictionary.length == 0) {
      writer.addLookups(codes, indexes, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        writer.addValue(dictionary[codes[indexes[i]]]);
      }
    }
    return writer.finishColumn(keepsDictionary ? dictionary : new int[0]);
  }
}
