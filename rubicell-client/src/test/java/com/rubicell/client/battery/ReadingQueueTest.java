package com.rubicell.client.battery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingQueueTest {
  @Test
  void rejectsValuesThatTheProtocolCannotCarry() {
    var queue = new ReadingQueue();

    assertThrows(IllegalArgumentException.class, () -> queue.addReading(0, 1L << 32, 0, 0));
    assertThrows(IllegalArgumentException.class, () -> queue.addReading(0, 1, 0, -1));
    assertThrows(IllegalArgumentException.class, () -> queue.addReading(0, 1, 0, 1L << 53));
    assertEquals(0, queue.getReadingCount());
  }

  @Test
  void movesReadingsInOrderWithoutLossOrSharing() {
    var random = new SplittableRandom(1);
    List<ReadingQueue> queues = List.of(new ReadingQueue(), new ReadingQueue());
    List<List<Long>> expectedSeconds = List.of(new ArrayList<>(), new ArrayList<>());
    for (long second = 0; second < 500; second++) {
      int source = random.nextInt(2);
      queues.get(source).addReading(0, second, 0, 0);
      expectedSeconds.get(source).add(second);
      int sourceCount = expectedSeconds.get(source).size();
      int count = random.nextBoolean() ? sourceCount : random.nextInt(sourceCount);

      queues.get(source).moveReadings(queues.get(1 - source), count);

      List<Long> moved = expectedSeconds.get(source).subList(0, count);
      expectedSeconds.get(1 - source).addAll(moved);
      moved.clear();
      assertEquals(expectedSeconds, queues.stream().map(ReadingQueueTest::listSeconds).toList());
    }
  }

  private static List<Long> listSeconds(ReadingQueue queue) {
    return IntStream.range(0, queue.getReadingCount()).mapToObj(queue::getSecond).toList();
  }
}
