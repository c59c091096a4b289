package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.metering.ReadingSet.Result;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadingSetTest {
  private record Reading(int batteryIndex, long second) {}

  @Test
  void copiesAndSnapshotsBehaveAsIndependentHashSets() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<ReadingSet> actualSets = new ArrayList<>(List.of(new ReadingSet()));
      List<Set<Reading>> expectedSets = new ArrayList<>(List.of(new HashSet<>()));
      int secondBound = 1 + random.nextInt(300);
      for (int step = 0; step < 5000; step++) {
        int setIndex = random.nextInt(actualSets.size());
        ReadingSet actual = actualSets.get(setIndex);
        Set<Reading> expected = expectedSets.get(setIndex);
        if (random.nextInt(1000) == 0) {
          actualSets.add(
              random.nextBoolean() ? actual.createCopy() : ReadingSet.decode(actual.encode()));
          expectedSets.add(new HashSet<>(expected));
        }
        var reading = new Reading(50 * random.nextInt(3), random.nextInt(secondBound));
        assertEquals(
            expected.add(reading) ? Result.ADDED : Result.DUPLICATE,
            actual.addReading(reading.batteryIndex(), reading.second()),
            "seed=" + seed);
      }
    }
  }

  @Test
  void rejectsMalformedSnapshots() {
    for (long[] words :
        new long[][] {{1L << 30, 2, 0}, {-1, 2, 0}, {0}, {0, 4, 0, 1}, {0, 3, 0, 1}}) {
      byte[] bytes =
          RecordCodec.of(ReadingSet.Snapshot.class).encode(new ReadingSet.Snapshot(1, words));
      assertThrows(FormatException.class, () -> ReadingSet.decode(bytes));
    }
  }

  @Test
  void shuffledBacklogMergesIntoOneInterval() {
    List<Long> seconds = new ArrayList<>(LongStream.range(1000, 2200).boxed().toList());
    var ordered = new ReadingSet();
    seconds.forEach(second -> ordered.addReading(7, second));
    Collections.shuffle(seconds, new SplittableRandom(1));
    var shuffled = new ReadingSet();
    seconds.forEach(second -> shuffled.addReading(7, second));
    assertArrayEquals(ordered.encode(), shuffled.encode());
  }

  @Test
  void stopsTrackingOnlyTheOldestIntervalBeyondTheLimit() {
    var original = new ReadingSet();
    for (int interval = 0; interval <= ReadingSet.MAX_INTERVAL_COUNT; interval++) {
      assertEquals(Result.ADDED, original.addReading(0, 100 + 2L * interval));
    }
    ReadingSet set = ReadingSet.decode(original.encode());
    assertEquals(Result.UNTRACKED, set.addReading(0, 99));
    assertEquals(Result.UNTRACKED, set.addReading(0, 100));
    assertEquals(Result.ADDED, set.addReading(0, 101));
    assertEquals(Result.DUPLICATE, set.addReading(0, 102));
    assertEquals(Result.ADDED, set.addReading(1, 100));
  }
}
