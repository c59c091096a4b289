package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.client.operator.InstructionResult.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to submit one instruction. It reports a refusal only if that is final, or if no
 * attempt can have entered a log.
 */
final class Submission {
  private static final int PARALLEL_ATTEMPT_COUNT = 2;
  private static final long RETRY_DELAY_MILLIS = 25;

  private final Function<URI, CompletableFuture<ApiResponse>> sender;
  private final List<URI> endpoints;
  private final ArrayDeque<URI> idleEndpoints = new ArrayDeque<>();
  private final long deadlineNanos;
  private final CompletableFuture<InstructionResult> result = new CompletableFuture<>();
  private int untriedEndpointCount;
  private int activeAttemptCount;
  private boolean isStarted;
  private boolean mayBeForwarded;
  private @Nullable JsonNode lastServerAnswer;

  Submission(
      List<URI> endpoints, Function<URI, CompletableFuture<ApiResponse>> sender, Duration timeout) {
    this.sender = sender;
    this.endpoints = endpoints;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  synchronized CompletableFuture<InstructionResult> start() {
    isStarted = true;
    idleEndpoints.addAll(endpoints);
    untriedEndpointCount += endpoints.size();
    for (int i = 0; i < PARALLEL_ATTEMPT_COUNT; i++) {
      startAttempt();
    }
    // A caller may cancel its future or give it a timeout, which must not end the submission.
    return result.copy();
  }

  CompletableFuture<InstructionResult> getResult() {
    return result;
  }

  /** Sends a started submission again without waiting for the attempts in progress. */
  synchronized void repeatAttempts() {
    if (isStarted) {
      var _ = start();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives both outcomes.
  private synchronized void startAttempt() {
    if (result.isDone() || idleEndpoints.isEmpty()) {
      return;
    }
    URI endpoint = idleEndpoints.remove();
    untriedEndpointCount--;
    activeAttemptCount++;
    sender
        .apply(endpoint)
        .thenApply(Submission::parseAnswer)
        .whenComplete((answer, failure) -> finishAttempt(endpoint, answer, failure));
  }

  private synchronized void finishAttempt(
      URI endpoint, @Nullable JsonNode answer, @Nullable Throwable failure) {
    activeAttemptCount--;
    idleEndpoints.add(endpoint);
    if (answer == null) {
      mayBeForwarded |= !isConnectFailure(failure);
    } else if (answer.path("outcome").asText().equals("accepted")) {
      result.complete(new InstructionResult(Status.ACCEPTED, answer));
    } else if (InstructionResult.refusesEveryAttempt(answer)) {
      result.complete(new InstructionResult(Status.REFUSED, answer));
    } else {
      lastServerAnswer = answer;
      // A 4xx problem without an outcome was refused before it reached the instruction endpoint.
      boolean isRefused =
          answer.has("outcome")
              ? answer.path("outcome").asText().equals("refused")
              : answer.path("status").asInt() / 100 == 4;
      mayBeForwarded |= !isRefused;
    }
    if (result.isDone()) {
      return;
    }
    JsonNode explanation =
        lastServerAnswer != null
            ? lastServerAnswer
            : JsonNodeFactory.instance
                .objectNode()
                .put("reason", "unreachable")
                .put("detail", endpoint + ": " + failure);
    if (mayBeForwarded) {
      if (System.nanoTime() - deadlineNanos < 0
          && !explanation.path("outcome").asText().equals("outcome_unknown")) {
        CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
            .execute(this::startAttempt);
      } else {
        result.complete(InstructionResult.createUnresolved(explanation));
      }
    } else if (untriedEndpointCount > 0) {
      startAttempt();
    } else if (activeAttemptCount == 0) {
      result.complete(new InstructionResult(Status.REFUSED, explanation));
    }
  }

  private static boolean isConnectFailure(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
  }

  private static JsonNode parseAnswer(ApiResponse response) {
    try {
      return response.parseJson();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
