package com.rubicell.dispatch.fleet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The own use of one region's batteries, by region offset: the output that was last measured while
 * a battery followed no setpoint. Export is positive. See journal/own-use.md.
 */
public final class OwnUseTable {

  /** The value of a battery that was never measured, and of a vacated offset. */
  public static final int UNKNOWN = Integer.MIN_VALUE;

  /**
   * The value of a battery that has shown no output before it was offered: its first readings were
   * 0 J, as a coarse meter's may be, or it sent none. It counts as 0 W, and is not a known value.
   */
  public static final int NO_OUTPUT = UNKNOWN + 1;

  /** It may end after the last value other than {@link #UNKNOWN}. */
  private final IntArrayList values;

  private final BitSet knownOffsets;
  private long totalWatts;
  private long exportWatts;
  private long transferredWatts;
  private int knownCount;

  /** Counts changes on this replica. It is not replicated state. */
  private long version;

  record Snapshot(int[] values, long transferredWatts) {}

  public OwnUseTable() {
    values = new IntArrayList();
    knownOffsets = new BitSet();
  }

  private OwnUseTable(OwnUseTable source) {
    values = source.values.clone();
    knownOffsets = (BitSet) source.knownOffsets.clone();
    totalWatts = source.totalWatts;
    exportWatts = source.exportWatts;
    transferredWatts = source.transferredWatts;
    knownCount = source.knownCount;
    version = source.version;
  }

  public OwnUseTable copy() {
    return new OwnUseTable(this);
  }

  public boolean isKnown(int offset) {
    return isPower(getValue(offset));
  }

  public static boolean isPower(int value) {
    return value > NO_OUTPUT;
  }

  /** Returns whether no battery has a power or {@link #NO_OUTPUT}. */
  public boolean isEmpty() {
    return knownCount == 0 && !values.contains(NO_OUTPUT);
  }

  /** Returns 0 if the value is unknown. */
  public int getWatts(int offset) {
    return isKnown(offset) ? getValue(offset) : 0;
  }

  /** Returns the power, {@link #UNKNOWN} or {@link #NO_OUTPUT}. */
  public int getValue(int offset) {
    return offset < values.size() ? values.getInt(offset) : UNKNOWN;
  }

  /** Returns the sum of the known values. */
  public long sumWatts() {
    return totalWatts;
  }

  /** Returns the sum of the positive values. */
  public long sumExportWatts() {
    return exportWatts;
  }

  /** Returns the sum at {@code offsets}, in which an unknown value is {@code defaultWatts}. */
  public long estimateWatts(BitSet offsets, int defaultWatts) {
    long watts = (long) defaultWatts * countUnknown(offsets);
    int[] column = values.elements();
    var selectedOffsets = (BitSet) offsets.clone();
    selectedOffsets.and(knownOffsets);
    long[] words = selectedOffsets.toLongArray();
    for (int i = 0; i < words.length; i++) {
      for (long bits = words[i]; bits != 0; bits &= bits - 1) {
        watts += column[i * Long.SIZE + Long.numberOfTrailingZeros(bits)];
      }
    }
    return watts;
  }

  /**
   * Returns a running total of the values that have joined the table, by a first measurement or a
   * move, less those that have left it. A new value for a known battery does not change it, and
   * neither does the move or retirement of a battery that is held at its reserve.
   */
  public long getTransferredWatts() {
    return transferredWatts;
  }

  void addTransferredWatts(long watts) {
    transferredWatts += watts;
    version++;
  }

  public int countKnown() {
    return knownCount;
  }

  public int countUnknown(BitSet offsets) {
    var unknownOffsets = (BitSet) offsets.clone();
    unknownOffsets.andNot(knownOffsets);
    return unknownOffsets.cardinality();
  }

  /** Returns the mean of the known values, or 0 if there is none. */
  public int computeMeanWatts() {
    return knownCount == 0 ? 0 : (int) (totalWatts / knownCount);
  }

  /** Returns the mean magnitude of the known values, or 0 if there is none. */
  public long computeMeanMagnitudeWatts() {
    return knownCount == 0 ? 0 : (2 * exportWatts - totalWatts) / knownCount;
  }

  public boolean hasNonzeroValue() {
    return exportWatts != 0 || totalWatts != 0;
  }

  public long getVersion() {
    return version;
  }

  /** {@code value} is a power, {@link #UNKNOWN} or {@link #NO_OUTPUT}. */
  public void setValue(int offset, int value) {
    if (value == getValue(offset)) {
      return;
    }
    while (values.size() <= offset) {
      values.add(UNKNOWN);
    }
    int countChange = (isPower(value) ? 1 : 0) - (isKnown(offset) ? 1 : 0);
    long changeWatts = (isPower(value) ? value : 0L) - getWatts(offset);
    exportWatts += (long) Math.max(0, value) - Math.max(0, getValue(offset));
    values.set(offset, value);
    knownOffsets.set(offset, isPower(value));
    knownCount += countChange;
    totalWatts += changeWatts;
    transferredWatts += countChange == 0 ? 0 : changeWatts;
    version++;
  }

  Snapshot captureSnapshot() {
    int length = Math.max(knownOffsets.length(), values.lastIndexOf(NO_OUTPUT) + 1);
    return new Snapshot(Arrays.copyOf(values.elements(), length), transferredWatts);
  }

  /** The table must be empty. */
  void restoreSnapshot(Snapshot snapshot) {
    for (int offset = 0; offset < snapshot.values().length; offset++) {
      setValue(offset, snapshot.values()[offset]);
    }
    transferredWatts = snapshot.transferredWatts();
  }
}
