package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Submission} that names the latest unresolved earlier instruction as {@code after}. The
 * leader may hold it for long, because it is sent again if that instruction ends without an entry.
 * An immediate cease waits only for the default timeout.
 */
final class OrderedSubmission {
  private static final int AFTER_TIMEOUT_MILLIS = 3000;

  private final ObjectNode instruction;
  private final boolean isImmediateCease;
  private final String instructionId;
  private final Submission submission;
  private final long orderDeadlineNanos = System.nanoTime() + AFTER_TIMEOUT_MILLIS * 1_000_000L;
  private volatile @Nullable OrderedSubmission predecessor;

  OrderedSubmission(
      ObjectNode instruction,
      boolean isImmediateCease,
      List<URI> endpoints,
      BiFunction<URI, byte[], CompletableFuture<ApiResponse>> sender,
      Duration timeout) {
    this.instruction = instruction;
    this.isImmediateCease = isImmediateCease;
    instructionId = instruction.path("instruction_id").asText();
    submission =
        new Submission(endpoints, endpoint -> sender.apply(endpoint, encodeBody()), timeout);
  }

  CompletableFuture<InstructionResult> startAfter(@Nullable OrderedSubmission previous) {
    setPredecessor(previous);
    return submission.start();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A submission's result never fails.
  private void setPredecessor(@Nullable OrderedSubmission previous) {
    predecessor = previous;
    if (previous != null) {
      previous
          .submission
          .getResult()
          .thenAccept(result -> handlePredecessorResult(previous, result));
    }
  }

  private void handlePredecessorResult(OrderedSubmission previous, InstructionResult result) {
    OrderedSubmission earlier = previous.predecessor;
    if (result.getIndex() > 0) {
      // A resubmission has an old entry, so the instruction before it may still be on its way.
      setPredecessor(
          earlier == null || System.nanoTime() - earlier.orderDeadlineNanos >= 0 ? null : earlier);
    } else {
      setPredecessor(earlier);
      submission.repeatAttempts();
    }
  }

  private byte[] encodeBody() {
    OrderedSubmission previous = predecessor;
    while (previous != null && previous.instructionId.equals(instructionId)) {
      previous = previous.predecessor;
    }
    ObjectNode body = instruction;
    if (previous != null) {
      body = instruction.objectNode().setAll(instruction);
      body.put("after", previous.instructionId);
      if (!isImmediateCease) {
        body.put("after_timeout_ms", AFTER_TIMEOUT_MILLIS);
      }
    }
    return body.toString().getBytes(StandardCharsets.UTF_8);
  }
}
