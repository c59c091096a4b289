package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.VersionedCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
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
            expected.add(reading),
            actual.addReading(reading.batteryIndex(), reading.second()),
            "seed=" + seed);
      }
    }
  }

  @Test
  void ascendingSecondsFillAGapWithoutChangingACopy() {
    var set = new ReadingSet();
    LongStream.of(10, 11, 30, 12, 13).forEach(second -> set.addReading(0, second));
    ReadingSet copy = set.createCopy();

    LongStream.range(14, 30).forEach(second -> assertTrue(set.addReading(0, second)));

    assertFalse(set.addReading(0, 30));
    assertEquals(0, set.getGapCount());
    assertTrue(copy.containsReading(0, 13));
    assertFalse(copy.containsReading(0, 14));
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
  void keepsOnlyTheNewestIntervalResident() {
    var set = new ReadingSet();
    LongStream.of(100, 102, 101, 105, 200).forEach(second -> set.addReading(0, second));
    assertEquals(2, set.getGapCount());
    List<Long> bounds = new ArrayList<>();

    set.removeClosedIntervals(bounds::add);

    assertEquals(List.of(100L, 103L, 105L, 106L), bounds);
    assertEquals(0, set.getGapCount());
    assertFalse(set.isResident(0, 105));
    assertTrue(set.isResident(0, 106));
    assertFalse(set.addReading(0, 200));
  }

  @Test
  void opensASnapshotOfFormatVersion1() {
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                "5000000001000000090000000300000000000000080000000000000000000000000000006400"
                    + "000000000000660000000000000069000000000000006a00000000000000c800000000000000"
                    + "c900000000000000080000000000000000000000");
    var snapshot = VersionedCodec.of(MeteringStateMachine.Snapshot.class).decode(bytes);
    ReadingSet set = ReadingSet.decode(snapshot.readings());

    assertEquals(List.of(), snapshot.files());
    assertEquals(2, set.getGapCount());
    assertArrayEquals(
        new long[] {100, 101, 105, 200},
        LongStream.range(0, 300).filter(second -> !set.addReading(3, second)).toArray());
  }
}
