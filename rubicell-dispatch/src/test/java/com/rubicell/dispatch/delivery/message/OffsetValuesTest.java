package com.rubicell.dispatch.delivery.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.RegionAvailability;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OffsetValuesTest {
  @Test
  void deltaHoldsOnlyTheChangesAndRestoresTheValues() {
    var random = new SplittableRandom(1);
    var valueByOffset = new TreeMap<Integer, Byte>();
    OffsetValues applied = OffsetValues.EMPTY;
    for (int step = 0; step < 2_000; step++) {
      int changeCount = 0;
      for (int offset : random.ints(random.nextInt(4), 0, 12).distinct().toArray()) {
        if (random.nextInt(3) == 0) {
          changeCount += valueByOffset.remove(offset) == null ? 0 : 1;
        } else {
          Byte value = (byte) random.nextInt(3);
          changeCount += value.equals(valueByOffset.put(offset, value)) ? 0 : 1;
        }
      }
      var expected = RegionAvailability.createFromMap(0, valueByOffset);

      OffsetValues.Delta delta =
          new OffsetValues(expected.offsets(), expected.states()).computeDelta(0, applied);
      applied = applied.applyDelta(delta);

      assertEquals(
          changeCount, delta.removedOffsets().length + delta.addedOrChanged().offsets().length);
      assertArrayEquals(expected.offsets(), applied.offsets(), "step " + step);
      assertArrayEquals(expected.states(), applied.values(), "step " + step);
    }
  }
}
