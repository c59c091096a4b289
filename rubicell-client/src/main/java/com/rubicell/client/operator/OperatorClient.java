package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Submits instructions in order. Each goes to two api nodes at once, so the failure of one costs no
 * time, and is resubmitted until its outcome is known. Thread-safe.
 */
public final class OperatorClient {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(60);

  private final ApiClient apiClient;
  private String previousId = "";
  private CompletableFuture<?> previousResult = CompletableFuture.completedFuture("");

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
                .map(
                    endpoint ->
                        apiClient
                            .sendAsync(
                                endpoint.resolve("/v1/regions"),
                                "GET",
                                "",
                                new byte[0],
                                ATTEMPT_TIMEOUT)
                            .handle((_, _) -> endpoint))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /** Submits without blocking. The future never fails. Call it in the order of {@code issuedAt}. */
  public synchronized CompletableFuture<InstructionResult> submit(OperatorInstruction instruction) {
    ObjectNode json = instruction.toJson();
    if (!previousResult.isDone() && !previousId.equals(instruction.instructionId())) {
      json.put("after", previousId);
    }
    byte[] body = json.toString().getBytes(StandardCharsets.UTF_8);
    CompletableFuture<InstructionResult> result =
        new Submission(
                apiClient.getEndpoints(),
                endpoint ->
                    apiClient.sendAsync(
                        endpoint.resolve("/v1/instructions"),
                        "POST",
                        "application/json",
                        body,
                        ATTEMPT_TIMEOUT),
                RESOLUTION_TIMEOUT)
            .start();
    previousId = instruction.instructionId();
    previousResult = result;
    return result;
  }
}
