package com.rubicell.dispatch.query;

import com.rubicell.dispatch.SizeLimits;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.RemovedIn;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The outcomes and published statements of the last 24 hours. Events expire a chunk at a time, and
 * a snapshot shares the chunks' arrays, so no operation copies or rehashes the millions of events
 * of a busy day.
 *
 * <p>A booking can end three days after its entry. So an instruction that leaves the feed while it
 * still has a span stays available by id and index, until the feed has expired up to its end.
 *
 * <p>Lists of bookings at risk can fill the store in minutes. The oldest are then discarded, and
 * the feed expires up to them, but the outcomes stay available.
 */
public final class EventStore {
  public static final long RETENTION_MILLIS = 86_400_000;

  /**
   * An {@code issued_in_future} refusal is final, so it is kept until its issue time has left the
   * feed. A request that is further ahead than this gets no entry.
   */
  public static final long MAX_REFUSED_LEAD_MILLIS = RETENTION_MILLIS;

  /** Open spans have their own limit, but removed bookings need one: this part of the store. */
  private static final int REMOVED_BOOKING_BYTES_DIVISOR = 16;

  private final List<EventChunk> chunks = new ArrayList<>();

  /** Instructions that have left the feed, in ascending order of index. */
  private final List<RetainedChunk> retainedChunks = new ArrayList<>();

  private long maxSnapshotBytes = SizeLimits.SHARED_SNAPSHOT_BYTES;

  private long lastUnsentMillis;
  private long expiredIndex;
  private long expiredTimeMillis;

  /**
   * The chunk is filtered again once the feed has expired up to the median end of its instructions.
   */
  private record RetainedChunk(EventChunk chunk, long medianEndMillis) {}

  record RetainedSnapshot(EventChunk.Snapshot chunk, long medianEndMillis) {}

  public record Snapshot(
      long expiredIndex,
      long expiredTimeMillis,
      List<EventChunk.Snapshot> chunks,
      @Since(2) List<RetainedSnapshot> retainedChunks,
      @Since(2) @RemovedIn(3) List<Long> incompleteIndexes,
      @Since(2) long lastUnsentMillis) {
    public static final Snapshot EMPTY = new Snapshot(0, 0, List.of(), List.of(), List.of(), 0);
  }

  public EventStore(Snapshot snapshot) {

    lastUnsentMillis = snapshot.lastUnsentMillis();
    expiredIndex = snapshot.expiredIndex();
    expiredTimeMillis = snapshot.expiredTimeMillis();
    snapshot.chunks().forEach(chunk -> chunks.add(new EventChunk(chunk)));
    for (RetainedSnapshot retained : snapshot.retainedChunks()) {
      retainedChunks.add(
          new RetainedChunk(new EventChunk(retained.chunk()), retained.medianEndMillis()));
    }
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        expiredIndex,
        expiredTimeMillis,
        chunks.stream().map(EventChunk::captureSnapshot).toList(),
        retainedChunks.stream()
            .map(
                retained ->
                    new RetainedSnapshot(
                        retained.chunk().captureSnapshot(), retained.medianEndMillis()))
            .toList(),
        List.of(),
        lastUnsentMillis);
  }

  /** Returns the time of the latest event about unsent or unconfirmed instructions, or 0. */
  public long getLastUnsentMillis() {
    return lastUnsentMillis;
  }

  /** Returns the event of entry {@code index}. */
  public Optional<EventStatus> findStatus(long index) {
    return findChunk(index).map(chunk -> chunk.getEvent(chunk.findPosition(index)));
  }

  /** Returns the index of the newest event that has left the feed, or 0. */
  public long getExpiredIndex() {
    return expiredIndex;
  }

  /** Returns whether an event from {@code timeMillis} or later may be missing. */
  public boolean hasExpiredSince(long timeMillis) {
    return timeMillis <= expiredTimeMillis;
  }

  /** Records that events up to {@code timeMillis} may be missing. */
  public void markIncompleteUntil(long timeMillis) {
    expiredTimeMillis = Math.max(expiredTimeMillis, timeMillis);
  }

  public void addEvent(long index, long timeMillis, DispatchEvent event) {
    if (chunks.isEmpty() || !chunks.getLast().hasRoomFor(1)) {
      expireChunks(timeMillis);
      chunks.add(new EventChunk(EventChunk.Snapshot.EMPTY));
    }
    chunks.getLast().addEvent(index, timeMillis, event);
    if (event instanceof DispatchEvent.InstructionsUnsent
        || event instanceof DispatchEvent.InstructionsUnconfirmed
        || event instanceof DispatchEvent.InstructionsPartlyUnsent) {
      lastUnsentMillis = timeMillis;
    }
  }

  /** Returns the event that decided the id. */
  public Optional<EventStatus> findDecision(String instructionId) {
    int idHash = EventChunk.hashId(instructionId);
    for (EventChunk chunk : chunks.reversed()) {
      Optional<EventStatus> status = chunk.findDecision(instructionId, idHash);
      if (status.isPresent()) {
        return status;
      }
    }
    for (RetainedChunk retained : retainedChunks) {
      Optional<EventStatus> status = retained.chunk().findDecision(instructionId, idHash);
      if (status.isPresent()) {
        return status;
      }
    }
    return Optional.empty();
  }

  /** Returns the id that entry {@code index} decided. */
  public Optional<String> findInstructionId(long index) {
    return findEvent(index).orElse(null) instanceof DispatchEvent.Decision decision
        ? Optional.of(decision.instructionId())
        : Optional.empty();
  }

  /**
   * Returns the regions of the instruction that entry {@code index} accepted, if it accepted one.
   */
  public int[] listRegionIndexes(long index) {
    return findEvent(index).orElse(null) instanceof DispatchEvent.InstructionAccepted accepted
        ? accepted.getRegionIndexes()
        : new int[0];
  }

  /** Records what remains of an accepted instruction in some of its regions. */
  public void setSpan(long instructionIndex, SpanInForce remainder) {
    findChunk(instructionIndex).ifPresent(chunk -> chunk.setSpan(instructionIndex, remainder));
  }

  /** Adds final delivery counts to an accepted instruction, and raises its greatest shortfall. */
  public void updateCounters(
      long instructionIndex, DeliveryCounts closedCounts, long shortfallWatts) {

    findChunk(instructionIndex)
        .ifPresent(chunk -> chunk.updateCounters(instructionIndex, closedCounts, shortfallWatts));
  }

  public List<EventStatus> listEventsAfter(long afterIndex, int limit) {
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

  public List<EventStatus> listLatestEvents(int limit) {
    List<EventStatus> events = new ArrayList<>();
    for (EventChunk chunk : chunks.reversed()) {
      if (chunk.getLastIndex() <= expiredIndex) {
        break;
      }
      for (int i = chunk.getEventCount() - 1; i >= 0 && events.size() < limit; i--) {
        events.add(chunk.getEvent(i));
      }
    }
    return events.reversed();
  }

  private Optional<DispatchEvent> findEvent(long index) {
    return findChunk(index).map(chunk -> chunk.decodeEvent(chunk.findPosition(index)));
  }

  private Optional<EventChunk> findChunk(long index) {
    if (chunks.isEmpty() || index < chunks.getFirst().getFirstIndex()) {
      return retainedChunks.stream()
          .map(RetainedChunk::chunk)
          .filter(chunk -> chunk.containsIndex(index))
          .findFirst();
    }
    int lower = 0;
    int upper = chunks.size() - 1;
    while (lower < upper) {
      int middle = (lower + upper) >>> 1;
      if (chunks.get(middle).getLastIndex() < index) {
        lower = middle + 1;
      } else {
        upper = middle;
      }
    }
    return Optional.of(chunks.get(lower)).filter(chunk -> chunk.containsIndex(index));
  }

  /** A caller needs a removed booking's outcome until its time has passed, not to repeat it. */
  private RetainedChunk dropEndedInstructions(
      RetainedChunk retained, boolean keepsRemovedBookings) {
    if (retained.medianEndMillis() > expiredTimeMillis) {
      return retained;
    }
    var remaining = new EventChunk(EventChunk.Snapshot.EMPTY);
    var endsMillis = new LongArrayList();
    for (int position = 0; position < retained.chunk().getEventCount(); position++) {
      EventStatus status = retained.chunk().getEvent(position);
      long endMillis = keepsRemovedBookings ? computeRepetitionEndMillis(status) : 0;
      for (SpanInForce remainder : status.spans()) {
        endMillis = Math.max(endMillis, findEndMillis(remainder));
      }
      if (endMillis > expiredTimeMillis) {
        remaining.copyEvent(status, status.event());
        endsMillis.add(endMillis);
      }
    }
    endsMillis.sort(null);
    return new RetainedChunk(
        remaining, endsMillis.isEmpty() ? 0 : endsMillis.getLong((endsMillis.size() - 1) / 2));
  }

  /** Returns the time that the feed must have expired before a caller may repeat the request. */
  private static long computeRepetitionEndMillis(EventStatus status) {
    return switch (status.event()) {
      case DispatchEvent.InstructionAccepted accepted ->
          accepted.getSpan().endMillis() - RETENTION_MILLIS;
      case DispatchEvent.InstructionRefused refused
          when refused.reason() == RefusalReason.ISSUED_IN_FUTURE ->
          status.timeMillis() + MAX_REFUSED_LEAD_MILLIS;
      default -> 0;
    };
  }

  /**
   * A span that never started ends with the entry that removed it. Returns 0 once that has expired.
   */
  private long findEndMillis(SpanInForce remainder) {
    return remainder.span().isEmpty()
        ? findChunk(remainder.cutIndex())
            .map(chunk -> chunk.getTimeMillis(remainder.cutIndex()))
            .orElse(0L)
        : remainder.span().endMillis();
  }

  /**
   * Discards the oldest lists of bookings at risk while they take over a quarter of a full store.
   */
  private void discardAtRiskLists() {
    for (int i = 0; i < chunks.size() - 1; i++) {
      EventChunk chunk = chunks.get(i);
      if (4 * chunk.getAtRiskBytes() <= chunk.getSnapshotBytes()) {
        continue;
      }
      if (sumSnapshotBytes() <= maxSnapshotBytes
          || 4 * chunks.stream().mapToLong(EventChunk::getAtRiskBytes).sum() <= maxSnapshotBytes) {
        return;
      }
      // Each lookup visits every chunk, so the small remainders are merged.
      if (i > 0 && chunks.get(i - 1).hasRoomFor(chunk.getEventCount())) {
        chunks.remove(i--);
      } else {
        chunks.set(i, new EventChunk(EventChunk.Snapshot.EMPTY));
      }
      for (int position = 0; position < chunk.getEventCount(); position++) {
        EventStatus status = chunk.getEvent(position);
        chunks.get(i).copyEvent(status, status.event().removeAtRisk());
      }
      expiredIndex = Math.max(expiredIndex, chunk.getLastIndex());
    }
  }

  private long sumSnapshotBytes() {
    return chunks.stream().mapToLong(EventChunk::getSnapshotBytes).sum();
  }

  public void setMaxSnapshotBytes(long byteCount) {
    maxSnapshotBytes = byteCount;
  }

  /** Discards the chunks that are too old, and the oldest of those that exceed the byte limit. */
  public void expireChunks(long timeMillis) {
    discardAtRiskLists();
    long byteCount = sumSnapshotBytes();
    while (!chunks.isEmpty()
        && (chunks.getFirst().getLastTimeMillis() < timeMillis - RETENTION_MILLIS
            || byteCount > maxSnapshotBytes)) {
      EventChunk expired = chunks.removeFirst();
      byteCount -= expired.getSnapshotBytes();
      expiredIndex = Math.max(expiredIndex, expired.getLastIndex());
      markIncompleteUntil(expired.getLastTimeMillis());
      retainedChunks.add(new RetainedChunk(expired, 0));
    }
    long retainedBytes = 0;
    for (int i = 0; i < retainedChunks.size(); i++) {
      boolean hasRoom = retainedBytes < maxSnapshotBytes / REMOVED_BOOKING_BYTES_DIVISOR;
      retainedChunks.set(i, dropEndedInstructions(retainedChunks.get(i), hasRoom));
      retainedBytes += retainedChunks.get(i).chunk().getSnapshotBytes();
    }
    retainedChunks.removeIf(retained -> retained.chunk().getEventCount() == 0);
  }
}
