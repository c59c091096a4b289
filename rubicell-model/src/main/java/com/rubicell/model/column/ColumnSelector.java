package com.rubicell.model.column;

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
