package com.rubicell.dispatch.delivery.message;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedBitmapTest {
  private static final int BIT_COUNT = 20_000;

  @Test
  void addsSparseAndDenseSetsUpToTheLimit() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var offsets = new BitSet();
      random.ints(random.nextInt(1 << (seed % 19)), 0, BIT_COUNT).forEach(offsets::set);
      byte[] packed = PackedBitmap.encode(offsets);
      assertTrue(packed.length < 50 + Math.min(2 * offsets.cardinality(), BIT_COUNT / 7));

      int limit = random.nextInt(BIT_COUNT * 3 / 2);
      var bitmap = new BitSet();
      bitmap.set(random.nextInt(BIT_COUNT));
      BitSet expected = offsets.get(0, limit);
      expected.or(bitmap);
      PackedBitmap.addToBitmap(packed, limit, bitmap);
      assertEquals(expected, bitmap, "seed " + seed);
    }
  }
}
