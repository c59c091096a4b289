package com.rubicell.model.column;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ColumnSelectorTest {
  @Test
  void encodesSubsetsOfEveryWidthAndTransform() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      int shift = random.nextInt(32);
      int[] distinctValues =
          random.ints(1 << random.nextInt(11)).map(value -> value >> shift).toArray();
      int[] values =
          random
              .ints(random.nextInt(1, 2_000), 0, distinctValues.length)
              .map(index -> distinctValues[index])
              .toArray();
      int[] indexes = random.ints(random.nextInt(1, 1_000), 0, values.length).toArray();
      int count = random.nextInt(indexes.length + 1);
      byte[] column =
          seed % 5 == 0 ? IntColumn.encodeDeltas(values, values.length) : IntColumn.encode(values);
      assertArrayEquals(
          Arrays.stream(indexes, 0, count).map(index -> values[index]).toArray(),
          IntColumn.decode(IntColumn.createSelector(column).encodeSubset(indexes, count)),
          "seed " + seed);
    }
  }
}
