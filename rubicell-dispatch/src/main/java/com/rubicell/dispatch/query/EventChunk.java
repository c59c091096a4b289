package com.rubicell.dispatch.query;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchEvent.Decision;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import com.rubicell.protocol.VersionedCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Consecutive events in a few flat arrays, with their own hash table of instruction ids. */
public final class EventChunk {
  public static final int MAX_EVENT_COUNT = 8192;

  /** One event can take over a megabyte, and the store's size is checked only between chunks. */
  private static final int MAX_BYTE_COUNT = 8 << 20;

  private static final long DEFICIT_BYTES =
      RecordCodec.of(EnergyDeficit.class).computeSize(new EnergyDeficit(0, 0, 0));

  private static final VersionedCodec<DispatchEvent> CODEC = VersionedCodec.of(DispatchEvent.class);

  /**
   * Four delivery counts, the greatest shortfall, two more counts that version 1 lacks, and the
   * number of bookings at risk, which version 2 lacks too.
   */
  private static final int COUNTER_COUNT = 8;

  private static final int POSITION_MASK = 0xffff;

  private final SpanTable spans;
  private int eventCount;
  private long deficitCount;
  private long[] indexes;
  private long[] timesMillis;
  private int[] idHashes;
  private int[] endOffsets;
  private byte[] encodedEvents;
  private long[] counters;

  /**
   * Linear probing. A slot holds the high half of the id's hash and the event's position plus 1, or
   * 0.
   */
  private int[] slots = new int[0];

  /**
   * Whether a snapshot shares the arrays. Adding an event then finds them full, and so copies them
   * all.
   */
  private boolean isShared;

  record Snapshot(
      long[] indexes,
      long[] timesMillis,
      int[] idHashes,
      int[] endOffsets,
      byte[] encodedEvents,
      long[] counters,
      @Since(2) SpanTable.Snapshot spans) {
    static final Snapshot EMPTY =
        new Snapshot(
            new long[0],
            new long[0],
            new int[0],
            new int[0],
            new byte[0],
            new long[0],
            SpanTable.Snapshot.EMPTY);
  }

  EventChunk(Snapshot snapshot) {
    eventCount = snapshot.indexes().length;
    indexes = snapshot.indexes();
    timesMillis = snapshot.timesMillis();
    idHashes = snapshot.idHashes();
    endOffsets = snapshot.endOffsets();
    encodedEvents = snapshot.encodedEvents();
    counters = widenCounters(snapshot.counters(), eventCount);
    for (int position = 0; position < eventCount; position++) {
      deficitCount += counters[position * COUNTER_COUNT + 7];
    }
    spans = new SpanTable(snapshot.spans());
    isShared = true;
    rebuildSlots();
  }

  Snapshot captureSnapshot() {
    if (eventCount < indexes.length) {
      resizeColumns(eventCount);
    }
    if (getByteCount() < encodedEvents.length) {
      encodedEvents = Arrays.copyOf(encodedEvents, getByteCount());
    }
    isShared = true;
    return new Snapshot(
        indexes,
        timesMillis,
        idHashes,
        endOffsets,
        encodedEvents,
        counters,
        spans.captureSnapshot());
  }

  /** Uses SHA-256, so that a caller cannot cheaply choose ids that collide. */
  static int hashId(String instructionId) {
    return ByteBuffer.wrap(Digest.compute(instructionId.getBytes(StandardCharsets.UTF_8)).toBytes())
        .getInt();
  }

  int getEventCount() {
    return eventCount;
  }

  /** Returns the size of the encoded events and of their columns. */
  int getSnapshotBytes() {
    return getByteCount()
        + spans.getSnapshotBytes()
        + eventCount * ((2 + COUNTER_COUNT) * Long.BYTES + 2 * Integer.BYTES);
  }

  /** Returns the size of the events' lists of bookings at risk. */
  long getAtRiskBytes() {
    return deficitCount * DEFICIT_BYTES;
  }

  boolean hasRoomFor(int addedEventCount) {
    return eventCount + addedEventCount <= MAX_EVENT_COUNT && getByteCount() < MAX_BYTE_COUNT;
  }

  private int getByteCount() {
    return getStartOffset(eventCount);
  }

  long getFirstIndex() {
    return indexes[0];
  }

  long getTimeMillis(long index) {
    return timesMillis[findPosition(index)];
  }

  long getLastIndex() {
    return indexes[eventCount - 1];
  }

  long getLastTimeMillis() {
    return timesMillis[eventCount - 1];
  }

  void addEvent(long index, long timeMillis, DispatchEvent event) {
    if (eventCount == indexes.length) {
      resizeColumns(Math.min(MAX_EVENT_COUNT, 2 * eventCount + 16));
      rebuildSlots();
    }
    byte[] encoded = CODEC.encode(event);
    int startOffset = getByteCount();
    if (startOffset + encoded.length > encodedEvents.length) {
      encodedEvents = Arrays.copyOf(encodedEvents, startOffset + startOffset / 4 + encoded.length);
    }
    System.arraycopy(encoded, 0, encodedEvents, startOffset, encoded.length);
    indexes[eventCount] = index;
    timesMillis[eventCount] = timeMillis;
    endOffsets[eventCount] = startOffset + encoded.length;
    idHashes[eventCount] =
        hashId(event instanceof Decision decision ? decision.instructionId() : "#" + index);
    counters[eventCount * COUNTER_COUNT + 7] = event.getChange().atRisk().size();
    deficitCount += event.getChange().atRisk().size();
    insertSlot(eventCount++);
  }

  Optional<EventStatus> findDecision(String instructionId, int idHash) {
    for (int i = idHash & (slots.length - 1); slots[i] != 0; i = (i + 1) & (slots.length - 1)) {
      if (((slots[i] ^ idHash) & ~POSITION_MASK) == 0) {
        EventStatus status = getEvent((slots[i] & POSITION_MASK) - 1);
        if (status.event() instanceof Decision decision
            && decision.instructionId().equals(instructionId)) {
          return Optional.of(status);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the position of the first event whose entry index is at least {@code index}. */
  int findPosition(long index) {
    int position = Arrays.binarySearch(indexes, 0, eventCount, index);
    return position >= 0 ? position : -position - 1;
  }

  EventStatus getEvent(int position) {
    int first = position * COUNTER_COUNT;
    DispatchEvent event = decodeEvent(position);
    return new EventStatus(
        indexes[position],
        timesMillis[position],
        event,
        new DeliveryCounts(
            counters[first],
            counters[first + 1],
            counters[first + 2],
            counters[first + 3],
            0,
            counters[first + 5],
            counters[first + 6]),
        counters[first + 4],
        event instanceof InstructionAccepted accepted
            ? spans.listSpans(position, accepted)
            : List.of());
  }

  DispatchEvent decodeEvent(int position) {
    return CODEC.decode(
        Arrays.copyOfRange(encodedEvents, getStartOffset(position), endOffsets[position]));
  }

  boolean containsIndex(long index) {
    return eventCount > 0 && index <= getLastIndex() && indexes[findPosition(index)] == index;
  }

  void setSpan(long index, SpanInForce remainder) {
    int position = findPosition(index);
    spans.setSpan(position, (InstructionAccepted) decodeEvent(position), remainder);
  }

  /**
   * Adds {@code event} with the entry, counters and spans of {@code status}, from another chunk.
   */
  void copyEvent(EventStatus status, DispatchEvent event) {
    addEvent(status.index(), status.timeMillis(), event);
    updateCounters(status.index(), status.delivery(), status.maxShortfallWatts());
    status.spans().forEach(remainder -> setSpan(status.index(), remainder));
  }

  void updateCounters(long index, DeliveryCounts closedCounts, long shortfallWatts) {
    if (isShared) {
      counters = counters.clone();
      isShared = false;
    }
    int first = findPosition(index) * COUNTER_COUNT;
    counters[first] += closedCounts.applied();
    counters[first + 1] += closedCounts.superseded();
    counters[first + 2] += closedCounts.undelivered();
    counters[first + 3] += closedCounts.unconfirmed();
    counters[first + 5] += closedCounts.idle();
    counters[first + 6] += closedCounts.continued();
    counters[first + 4] = Math.max(counters[first + 4], shortfallWatts);
  }

  private static long[] widenCounters(long[] stored, int eventCount) {
    if (stored.length == eventCount * COUNTER_COUNT) {
      return stored;
    }
    int storedCount = Math.min(COUNTER_COUNT, stored.length / Math.max(1, eventCount));
    long[] widened = new long[eventCount * COUNTER_COUNT];
    for (int position = 0; position < eventCount; position++) {
      System.arraycopy(
          stored, position * storedCount, widened, position * COUNTER_COUNT, storedCount);
    }
    return widened;
  }

  private int getStartOffset(int position) {
    return position == 0 ? 0 : endOffsets[position - 1];
  }

  private void resizeColumns(int length) {
    indexes = Arrays.copyOf(indexes, length);
    timesMillis = Arrays.copyOf(timesMillis, length);
    idHashes = Arrays.copyOf(idHashes, length);
    endOffsets = Arrays.copyOf(endOffsets, length);
    counters = Arrays.copyOf(counters, length * COUNTER_COUNT);
  }

  /** Sizes the table to a power of two that the columns fill at most half. */
  private void rebuildSlots() {
    slots = new int[4 * Integer.highestOneBit(Math.max(1, indexes.length - 1))];
    for (int position = 0; position < eventCount; position++) {
      insertSlot(position);
    }
  }

  private void insertSlot(int position) {
    int i = idHashes[position] & (slots.length - 1);
    while (slots[i] != 0) {
      i = (i + 1) & (slots.length - 1);
    }
    slots[i] = (idHashes[position] & ~POSITION_MASK) | (position + 1);
  }
}
