package com.rubicell.loadtest.check;

import java.util.BitSet;
import java.util.stream.Stream;

/** The seconds of one period that have a reading, by fleet row. Threads update disjoint rows. */
public final class ReadingSeconds {
  private final BitSet[] secondOffsetsByRow;

  ReadingSeconds(int batteryCount) {
    secondOffsetsByRow = Stream.generate(BitSet::new).limit(batteryCount).toArray(BitSet[]::new);
  }

  void addReading(int row, int secondOffset) {
    secondOffsetsByRow[row].set(secondOffset);
  }

  /** Returns the second offsets of {@code row} that {@code other} lacks. */
  BitSet findMissingOffsets(int row, ReadingSeconds other) {
    BitSet missing = (BitSet) secondOffsetsByRow[row].clone();
    missing.andNot(other.secondOffsetsByRow[row]);
    return missing;
  }
}
