package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadlineWheelTest {
  @Test
  void returnsTheIndexesThatAScanFinds() {
    var random = new SplittableRandom(1);
    var wheel = new DeadlineWheel();
    long[] expectedMillis = new long[200];
    Arrays.fill(expectedMillis, DeadlineWheel.NO_DEADLINE);
    long nowMillis = 0;
    for (int tick = 0; tick < 5000; tick++) {
      int index = random.nextInt(expectedMillis.length);
      // Some deadlines have passed, and some are more than one turn away.
      long deadlineMillis = nowMillis + random.nextInt(-500, 10_000);
      wheel.advanceDeadline(index, deadlineMillis);
      expectedMillis[index] = Math.min(expectedMillis[index], deadlineMillis);
      index = random.nextInt(expectedMillis.length);
      wheel.cancelDeadline(index);
      expectedMillis[index] = DeadlineWheel.NO_DEADLINE;

      nowMillis += random.nextInt(random.nextInt(200) == 0 ? 9000 : 40);
      long dueMillis = random.nextInt(500) == 0 ? Long.MAX_VALUE - 1 : nowMillis;
      int[] expected =
          IntStream.range(0, expectedMillis.length)
              .filter(due -> expectedMillis[due] <= dueMillis)
              .toArray();
      var actual = new IntArrayList();
      wheel.removeDueIndexes(nowMillis, dueMillis, actual);
      assertArrayEquals(expected, actual.intStream().sorted().toArray());
      IntStream.of(expected).forEach(due -> expectedMillis[due] = DeadlineWheel.NO_DEADLINE);
    }
  }
}
