package com.rubicell.settler;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Appends a settler's entries to the dispatch journal, retrying until a leader answers. */
record JournalWriter(Environment environment, DispatchClient client) {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** May be called from any thread. The result fails if the leader rejects {@code entry}. */
  CompletableFuture<Long> appendEntry(DispatchEntry entry) {
    var committedIndex = new CompletableFuture<Long>();
    environment.execute(() -> sendEntry(entry, committedIndex));
    return committedIndex;
  }

  CompletableFuture<Long> appendDigest(StatementClaim claim) {
    return appendEntry(
        new StatementDigest(
            claim.period(), claim.revision(), claim.sealNumber(), claim.statementDigest()));
  }

  private void sendEntry(DispatchEntry entry, CompletableFuture<Long> committedIndex) {
    client.sendCommand(
        new DispatchRequest.Append(entry),
        result -> {
          if (result.isEmpty()) {
            environment.schedule(RETRY_DELAY_NANOS, () -> sendEntry(entry, committedIndex));
          } else if (result.get() instanceof DispatchReply.Committed committed) {
            committedIndex.complete(committed.index());
          } else {
            committedIndex.completeExceptionally(
                new IllegalStateException(
                    "the dispatch leader answered " + result.get() + " to " + entry));
          }
        });
  }
}
