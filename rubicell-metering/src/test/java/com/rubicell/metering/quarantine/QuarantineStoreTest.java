package com.rubicell.metering.quarantine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.metering.quarantine.QuarantinedReadings.Reading;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QuarantineStoreTest {
  private static final QuarantineKey KEY = new QuarantineKey("h1", "b1");

  private final QuarantineStore store = new QuarantineStore();

  @Test
  void keepsEachValueOfASecondInTheOrderOfArrivalThroughASnapshot() {
    var first = new Reading(2, 99, 0, false);
    var second = new Reading(2, 20, 0, false);
    var older = new Reading(1, 1, 7, true);
    addReadings(new QuarantinedReadings(KEY, List.of(first, older)));
    addReadings(new QuarantinedReadings(KEY, List.of(second, first)));
    var restored = new QuarantineStore();
    restored.applyChange(new QuarantineChange(List.of(createReadings("h2", 5)), List.of()));

    restored.restoreSnapshot(store.captureSnapshot());

    assertEquals(
        List.of(new QuarantinedReadings(KEY, List.of(older, first, second))),
        restored.captureSnapshot());
    assertEquals(3, restored.getReadingCount());
  }

  @Test
  void limitsEachHubAndAllTogether() {
    QuarantinedReadings share = createReadings("h1", QuarantineStore.MAX_HUB_SIZE);
    addReadings(share);
    assertFalse(store.hasRoom("h1"));
    assertTrue(store.hasRoom("h2"));

    addReadings(createReadings("h2", QuarantineStore.MAX_HUB_SIZE));
    assertFalse(store.hasRoom("h3"));

    store.applyChange(new QuarantineChange(List.of(), List.of(share, share)));
    assertTrue(store.hasRoom("h1"));
    assertEquals(QuarantineStore.MAX_HUB_SIZE, store.getReadingCount());
  }

  private void addReadings(QuarantinedReadings readings) {
    store.applyChange(new QuarantineChange(List.of(readings), List.of()));
  }

  private static QuarantinedReadings createReadings(String hubId, int count) {
    return new QuarantinedReadings(
        new QuarantineKey(hubId, "b1"),
        LongStream.range(0, count).mapToObj(second -> new Reading(second, 1, 0, false)).toList());
  }
}
