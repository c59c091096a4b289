package com.rubicell.fuzz;

import com.rubicell.journal.Entry;
import com.rubicell.vectors.RandomJournals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Inputs whose first byte selects a parser, and assertions on what it returns. */
final class Inputs {
  private Inputs() {}

  static byte[] prependSelector(int selector, byte[] content) {
    return ByteBuffer.allocate(1 + content.length).put((byte) selector).put(content).array();
  }

  static <T> T selectElement(byte[] input, List<T> elements) {
    return elements.get(input.length == 0 ? 0 : Byte.toUnsignedInt(input[0]) % elements.size());
  }

  static byte[] getContent(byte[] input) {
    return Arrays.copyOfRange(input, Math.min(1, input.length), input.length);
  }

  static void assertEqual(String description, Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      throw new AssertionError(
          description
              + " (expected, actual): "
              + Arrays.deepToString(new Object[] {expected, actual}));
    }
  }

  /**
   * Returns the entries of all journals of {@code seed}, in the order of their creation. Half of
   * the seeds have version 2 rulesets.
   */
  static List<Entry> createEntries(long seed) {
    var entries = new ArrayList<Entry>();
    if (seed % 4 < 2) {
      RandomJournals.writeJournals(seed, entries::add);
    } else {
      RandomJournals.writeSpanJournals(2 * seed + 1, entries::add);
    }
    return entries;
  }
}
