package com.rubicell.client.operator;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits instructions in order. Each goes to two api nodes at once, so the failure of one costs no
 * time, and is resubmitted until its outcome is known. Thread-safe.
 */
public final class OperatorClient {
  private static final URI SUBMISSION_PATH = URI.create("/v1/instructions");
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(60);

  private final ApiClient apiClient;
  private @Nullable OrderedSubmission lastSubmission;

  public OperatorClient(ApiClient apiClient) {
    this.apiClient = apiClient;
  }

  /**
   * Opens a connection to each reachable api node, so that the first instructions wait for no
   * handshake.
   */
  public void connect() {
    CompletableFuture.allOf(
            apiClient.getEndpoints().stream()
                .map(endpoint -> getConnection(endpoint).connect().handle((_, _) -> endpoint))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /**
   * Submits without blocking. Call it in the order of {@code issuedAt}. The future never fails. It
   * completes on the I/O thread, so a dependent action must not block.
   */
  public synchronized CompletableFuture<InstructionResult> submit(OperatorInstruction instruction) {
    var submission =
        new OrderedSubmission(
            instruction.toJson(),
            apiClient.getEndpoints(),
            (endpoint, body) -> getConnection(endpoint).postJson(body, ATTEMPT_TIMEOUT),
            RESOLUTION_TIMEOUT);
    CompletableFuture<InstructionResult> result = submission.startAfter(lastSubmission);
    lastSubmission = submission;
    return result;
  }

  private ApiConnection getConnection(URI endpoint) {
    return apiClient.getConnection(endpoint.resolve(SUBMISSION_PATH));
  }
}
