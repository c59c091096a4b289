package com.rubicell.dispatch.query;

import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.query.FairQueryQueue.Waiter;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Sends one reply to all the equal queries that it answers. Each copy is encoded on the node thread
 * and shares a link with acknowledgements, so the copies after the first are paced by their bytes.
 */
final class ReplySender {
  private static final long BYTES_PER_TIME_SLICE = 1_000_000;

  /** Allows 50 MB a second. */
  private static final long PAUSE_NANOS_PER_BYTE = 20;

  private final LeaderLog log;

  /** The replies take turns. */
  private final ArrayDeque<Copies> backlog = new ArrayDeque<>();

  private boolean isPausing;

  private record Copies(
      DispatchReply reply, long byteCount, long expiryMillis, ArrayDeque<Waiter> waiters) {}

  ReplySender(LeaderLog log) {
    this.log = log;
  }

  /** A waiter is discarded if its copy is not sent in {@link FairQueryQueue#MAX_WAIT_MILLIS}. */
  void sendReply(DispatchReply reply, List<Waiter> waiters) {
    var remaining = new ArrayDeque<>(waiters);
    remaining.removeFirst().responder().accept(reply);
    if (!remaining.isEmpty()) {
      backlog.add(
          new Copies(
              reply,
              RecordCodec.of(DispatchReply.class).computeSize(reply),
              log.getTimeMillis() + FairQueryQueue.MAX_WAIT_MILLIS,
              remaining));
      if (!isPausing) {
        sendCopies();
      }
    }
  }

  private void sendCopies() {
    long timeMillis = log.getTimeMillis();
    long byteCount = 0;
    while (byteCount < BYTES_PER_TIME_SLICE && !backlog.isEmpty()) {
      Copies copies = backlog.removeFirst();
      if (timeMillis >= copies.expiryMillis()) {
        copies.waiters().forEach(waiter -> waiter.discardHandler().run());
        continue;
      }
      copies.waiters().removeFirst().responder().accept(copies.reply());
      byteCount += copies.byteCount();
      if (!copies.waiters().isEmpty()) {
        backlog.add(copies);
      }
    }
    isPausing = byteCount > 0;
    if (isPausing) {
      log.schedule(byteCount * PAUSE_NANOS_PER_BYTE, this::sendCopies);
    }
  }
}
