package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The outcomes and published statements of the last 24 hours. Events expire a chunk at a time, and
 * a snapshot shares the chunks' arrays, so no operation copies or rehashes the millions of events
 * of a busy day.
 */
final class EventStore {
  static final long RETENTION_MILLIS = 86_400_000;

  /** Keeps a snapshot within one array. It is reached after about 9,000,000 events. */
  private static final long MAX_SNAPSHOT_BYTES = 1_700_000_000L;

  private final ArrayDeque<EventChunk> chunks = new ArrayDeque<>();
  private long expiredIndex;
  private long expiredTimeMillis;

  record Snapshot(long expiredIndex, long expiredTimeMillis, List<EventChunk.Snapshot> chunks) {
    static final Snapshot EMPTY = new Snapshot(0, 0, List.of());
  }

  EventStore(Snapshot snapshot) {
    expiredIndex = snapshot.expiredIndex();
    expiredTimeMillis = snapshot.expiredTimeMillis();
    snapshot.chunks().forEach(chunk -> chunks.add(new EventChunk(chunk)));
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        expiredIndex, expiredTimeMillis, chunks.stream().map(EventChunk::captureSnapshot).toList());
  }

  /** Returns the index of the newest event that was discarded, or 0. */
  long getExpiredIndex() {
    return expiredIndex;
  }

  /** Returns whether an event from {@code timeMillis} or later may be missing. */
  boolean hasExpiredSince(long timeMillis) {
    return timeMillis <= expiredTimeMillis;
  }

  /** Records that events up to {@code timeMillis} may be missing. */
  void markIncompleteUntil(long timeMillis) {
    expiredTimeMillis = Math.max(expiredTimeMillis, timeMillis);
  }

  void addEvent(long index, long timeMillis, DispatchEvent event) {
    if (chunks.isEmpty() || chunks.getLast().getEventCount() == EventChunk.MAX_EVENT_COUNT) {
      long byteCount = chunks.stream().mapToLong(EventChunk::getSnapshotBytes).sum();
      while (!chunks.isEmpty()
          && (chunks.getFirst().getLastTimeMillis() < timeMillis - RETENTION_MILLIS
              || byteCount > MAX_SNAPSHOT_BYTES)) {
        EventChunk expired = chunks.removeFirst();
        byteCount -= expired.getSnapshotBytes();
        expiredIndex = expired.getLastIndex();
        markIncompleteUntil(expired.getLastTimeMillis());
      }
      chunks.add(new EventChunk(EventChunk.Snapshot.EMPTY));
    }
    chunks.getLast().addEvent(index, timeMillis, event);
  }

  /** Returns the event that decided the id. */
  Optional<EventStatus> findDecision(String instructionId) {
    int idHash = EventChunk.hashId(instructionId);
    for (EventChunk chunk : chunks.reversed()) {
      Optional<EventStatus> status = chunk.findDecision(instructionId, idHash);
      if (status.isPresent()) {
        return status;
      }
    }
    return Optional.empty();
  }

  /** Adds final delivery counts to an accepted instruction, and raises its greatest shortfall. */
  void updateCounters(long instructionIndex, DeliveryCounts closedCounts, long shortfallWatts) {
    for (EventChunk chunk : chunks) {
      if (instructionIndex > expiredIndex && instructionIndex <= chunk.getLastIndex()) {
        chunk.updateCounters(instructionIndex, closedCounts, shortfallWatts);
        return;
      }
    }
  }

  List<EventStatus> listEventsAfter(long afterIndex, int limit) {
    List<EventStatus> events = new ArrayList<>();
    for (EventChunk chunk : chunks) {
      if (chunk.getLastIndex() > afterIndex && events.size() < limit) {
        for (int i = chunk.findPosition(afterIndex + 1);
            i < chunk.getEventCount() && events.size() < limit;
            i++) {
          events.add(chunk.getEvent(i));
        }
      }
    }
    return events;
  }

  List<EventStatus> listLatestEvents(int limit) {
    List<EventStatus> events = new ArrayList<>();
    for (EventChunk chunk : chunks.reversed()) {
      for (int i = chunk.getEventCount() - 1; i >= 0 && events.size() < limit; i--) {
        events.add(chunk.getEvent(i));
      }
    }
    return events.reversed();
  }
}
