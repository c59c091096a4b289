package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.query.EventChunk;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BookingRetentionTest {
  private static final int HOUR_MILLIS = 3_600_000;
  private static final RecordCodec<EventStore.Snapshot> CODEC =
      RecordCodec.of(EventStore.Snapshot.class);

  private EventStore store = new EventStore(EventStore.Snapshot.EMPTY);
  private long lastIndex;

  @Test
  void keepsBookingUntilOneDayAfterItsEnd() {
    addAcceptance("booking", 0, 48, 72);
    addAcceptance("short", 0, 0, 1);
    fillChunks(0, 48);
    assertTrue(store.findDecision("short").isEmpty());
    store.setSpan(1, new SpanInForce(createSpan(48, 60), lastIndex, true, new int[] {1}));
    store = new EventStore(CODEC.decode(CODEC.encode(store.captureSnapshot())));
    fillChunks(48, 96);
    assertEquals(List.of(createSpan(48, 72), createSpan(48, 60)), listSpans("booking"));
    assertEquals(Optional.of("booking"), store.findInstructionId(1));
    fillChunks(96, 120);
    assertTrue(store.findDecision("booking").isEmpty());
  }

  @Test
  void keepsBookingUntilOneDayAfterItsCancellation() {
    addAcceptance("booking", 0, 24, 25);
    fillChunks(0, 24);
    addAcceptance("cancellation", 23, 23, 24);
    store.setSpan(1, new SpanInForce(createSpan(24, 24), lastIndex, true, new int[] {0, 1}));
    fillChunks(24, 48);
    assertTrue(store.findDecision("booking").isPresent());
    fillChunks(48, 64);
    assertTrue(store.findDecision("booking").isEmpty());
  }

  @Test
  void keepsARemovedBookingUntilItsTimeHasPassed() {
    addAcceptance("booking", 0, 48, 72);
    addAcceptance("cease", 0, 0, 1);
    store.setSpan(1, new SpanInForce(createSpan(48, 48), lastIndex, false, new int[] {0, 1}));
    fillChunks(0, 72);
    assertTrue(store.findDecision("booking").isPresent());
    fillChunks(72, 96);
    assertTrue(store.findDecision("booking").isEmpty());
  }

  @Test
  void reconstructsSpansOfFirstFormatVersion() {
    addAcceptance("active", 0, 0, 10);
    addAcceptance("erased", 1, 20, 21);
    addAcceptance("newest", 2, 5, 6);
    InstructionApplier.reconstructSpans(store);
    assertEquals(List.of(createSpan(0, 5)), listSpans("active"));
    assertEquals(List.of(createSpan(20, 20)), listSpans("erased"));
    assertEquals(List.of(createSpan(5, 6)), listSpans("newest"));
  }

  private void addAcceptance(String id, long hour, long startHour, long endHour) {
    store.addEvent(
        ++lastIndex,
        hour * HOUR_MILLIS,
        new DispatchEvent.InstructionAccepted(
            id,
            "",
            Digest.ZERO,
            Digest.ZERO,
            startHour * HOUR_MILLIS,
            (int) (endHour - startHour) * HOUR_MILLIS,
            1,
            1,
            new byte[] {3},
            ScheduleChange.NONE));
  }

  private void fillChunks(long startHour, long endHour) {
    for (long hour = startHour; hour < endHour; hour += 8) {
      for (int i = 0; i < EventChunk.MAX_EVENT_COUNT; i++) {
        store.addEvent(
            ++lastIndex,
            hour * HOUR_MILLIS,
            new DispatchEvent.InstructionRefused(
                "i" + lastIndex, "", Digest.ZERO, RefusalReason.EXPIRED, 0, ""));
      }
    }
  }

  private List<Span> listSpans(String id) {
    return store.findDecision(id).orElseThrow().spans().stream().map(SpanInForce::span).toList();
  }

  private static Span createSpan(long startHour, long endHour) {
    return new Span(startHour * HOUR_MILLIS, endHour * HOUR_MILLIS);
  }
}
