package com.rubicell.dispatch.query;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EventStoreTest {
  private static final RecordCodec<EventStore.Snapshot> CODEC =
      RecordCodec.of(EventStore.Snapshot.class);
  private static final int CHUNK_SIZE = EventChunk.MAX_EVENT_COUNT;

  private final EventStore store = new EventStore(EventStore.Snapshot.EMPTY);

  @Test
  void isolatesSnapshotFromLaterChanges() {
    addEvents(1, 20_000, 0);
    store.updateCounters(5, new DeliveryCounts(1, 2, 3, 4, 0, 0, 0), 9);
    EventStore.Snapshot snapshot = store.captureSnapshot();
    store.updateCounters(5, new DeliveryCounts(1, 1, 1, 1, 0, 0, 0), 3);
    addEvents(20_001, 30_000, 0);
    var restored = new EventStore(CODEC.decode(CODEC.encode(snapshot)));
    for (long index = 1; index <= 30_000; index++) {
      assertEquals(index, store.findDecision("i" + index).orElseThrow().index());
      assertEquals(index <= 20_000, restored.findDecision("i" + index).isPresent());
    }
    assertEquals(
        new DeliveryCounts(1, 2, 3, 4, 0, 0, 0),
        restored.findDecision("i5").orElseThrow().delivery());
    assertEquals(
        new DeliveryCounts(2, 3, 4, 5, 0, 0, 0), store.findDecision("i5").orElseThrow().delivery());
    assertEquals(9, store.findDecision("i5").orElseThrow().maxShortfallWatts());
  }

  @Test
  void listsAcrossChunks() {
    addEvents(1, CHUNK_SIZE + 1, 0);
    List<Long> expectedIndexes = List.of((long) CHUNK_SIZE, CHUNK_SIZE + 1L);
    assertEquals(
        expectedIndexes,
        store.listEventsAfter(CHUNK_SIZE - 1, 5).stream().map(EventStatus::index).toList());
    assertEquals(
        expectedIndexes, store.listLatestEvents(2).stream().map(EventStatus::index).toList());
    assertEquals(List.of(), store.listEventsAfter(Long.MAX_VALUE, 5));
  }

  @Test
  void expiresOnlyEventsOlderThanRetention() {
    addEvents(1, CHUNK_SIZE, 1_000);
    addEvents(CHUNK_SIZE + 1, 2 * CHUNK_SIZE, 1_001);
    addEvents(2 * CHUNK_SIZE + 1, 2 * CHUNK_SIZE + 1, 1_001 + EventStore.RETENTION_MILLIS);
    assertEquals(CHUNK_SIZE, store.getExpiredIndex());
    assertTrue(store.findDecision("i" + CHUNK_SIZE).isEmpty());
    assertTrue(store.hasExpiredSince(1_000));
    assertFalse(store.hasExpiredSince(1_001));
    store.updateCounters(1, new DeliveryCounts(1, 1, 1, 1, 0, 0, 0), 0);
    assertEquals(
        DeliveryCounts.ZERO, store.findDecision("i" + (CHUNK_SIZE + 1)).orElseThrow().delivery());
  }

  @Test
  void fullStoreKeepsAFutureRefusalUntilItsIssueTimeHasExpired() {
    long issuedAtMillis = 1_000 + EventStore.MAX_REFUSED_LEAD_MILLIS;
    store.setMaxSnapshotBytes(100_000);
    store.addEvent(
        1,
        1_000,
        new DispatchEvent.InstructionRefused(
            "early", "", Digest.ZERO, RefusalReason.ISSUED_IN_FUTURE, 0, ""));
    addEvents(2, 3 * CHUNK_SIZE, issuedAtMillis - 1);
    assertTrue(store.findDecision("i2").isEmpty());
    assertTrue(store.findDecision("early").isPresent());
    addEvents(3 * CHUNK_SIZE + 1, 5 * CHUNK_SIZE, issuedAtMillis);
    assertTrue(store.findDecision("early").isEmpty());
    assertTrue(store.hasExpiredSince(issuedAtMillis));
  }

  @Test
  void snapshotStopsGrowingAfterTheFirstDay() {
    int eventsPerHour = 4_000;
    long[] snapshotBytesByDay = new long[3];
    for (long hour = 0; hour < 72; hour++) {
      addEvents(hour * eventsPerHour + 1, (hour + 1) * eventsPerHour, hour * 3_600_000);
      if (hour % 24 == 23) {
        snapshotBytesByDay[(int) hour / 24] = CODEC.computeSize(store.captureSnapshot());
      }
    }
    assertTrue(
        snapshotBytesByDay[2] < snapshotBytesByDay[0] * 1.2, Arrays.toString(snapshotBytesByDay));
  }

  @Test
  void discardsOldListsOfBookingsAtRiskBeforeAnyOutcome() {
    int maxBytes = 20_000_000;
    var change =
        new ScheduleChange(
            List.of(), Collections.nCopies(8_000, new EnergyDeficit(1, 0, 5)), new int[0]);
    List<EventStore> replicas = new ArrayList<>(List.of(store));
    for (int index = 1; index <= 500; index++) {
      if (index == 300) {
        replicas.add(new EventStore(CODEC.decode(CODEC.encode(store.captureSnapshot()))));
      }
      for (EventStore replica : replicas) {
        replica.setMaxSnapshotBytes(maxBytes);
        replica.addEvent(
            index,
            index,
            new DispatchEvent.InstructionAccepted(
                "i" + index, "", Digest.ZERO, Digest.ZERO, index, 1, 1, 1, new byte[] {1}, change));
      }
    }
    for (int index = 1; index <= 500; index++) {
      assertEquals(Optional.of("i" + index), store.findInstructionId(index));
      assertEquals(
          index > store.getExpiredIndex() ? 8_000 : 0,
          store.findDecision("i" + index).orElseThrow().getChange().atRisk().size());
    }
    assertFalse(store.hasExpiredSince(1));
    assertEquals(store.getExpiredIndex() + 1, store.listLatestEvents(500).getFirst().index());
    assertTrue(CODEC.computeSize(store.captureSnapshot()) < 1.5 * maxBytes);
    assertArrayEquals(
        CODEC.encode(store.captureSnapshot()), CODEC.encode(replicas.getLast().captureSnapshot()));
  }

  private void addEvents(long firstIndex, long lastIndex, long timeMillis) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      store.addEvent(
          index,
          timeMillis,
          new DispatchEvent.InstructionRefused(
              "i" + index, "operator:test", Digest.ZERO, RefusalReason.EXPIRED, 0, ""));
    }
  }
}
