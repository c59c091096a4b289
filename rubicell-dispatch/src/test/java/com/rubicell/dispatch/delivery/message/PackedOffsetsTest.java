package com.rubicell.dispatch.delivery.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedOffsetsTest {
  @Test
  void decodesSparseAndDenseSets() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var offsets = new BitSet();
      random.ints(random.nextInt(1 << (seed % 14)), 0, 2_000).forEach(offsets::set);
      byte[] packed = PackedOffsets.encode(offsets.stream().toArray());
      assertArrayEquals(offsets.stream().toArray(), PackedOffsets.decode(packed), "seed " + seed);
    }
  }
}
