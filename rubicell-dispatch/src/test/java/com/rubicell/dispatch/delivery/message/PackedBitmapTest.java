package com.rubicell.dispatch.delivery.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedBitmapTest {
  private static final int BIT_COUNT = 20_000;

  @Test
  void addsSparseAndDenseSetsUpToTheLimit() {
    var writer = new PackedBitmap.Writer();
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var offsets = new BitSet();
      random.ints(random.nextInt(1 << (seed % 19)), 0, BIT_COUNT).forEach(offsets::set);
      byte[] packed = PackedBitmap.encode(offsets);
      assertTrue(packed.length < 50 + Math.min(2 * offsets.cardinality(), BIT_COUNT / 7));
      offsets.stream().forEach(writer::addOffset);
      assertArrayEquals(packed, writer.finishBitmap(), "seed " + seed);

      long[] words = new long[1 + random.nextInt(BIT_COUNT * 3 / 2 / Long.SIZE)];
      words[random.nextInt(words.length)] = random.nextLong();
      BitSet expected = offsets.get(0, words.length * Long.SIZE);
      expected.or(BitSet.valueOf(words));
      PackedBitmap.addToBitmap(packed, words);
      assertEquals(expected, BitSet.valueOf(words), "seed " + seed);
    }
  }
}
