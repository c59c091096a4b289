package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.rubicell.client.operator.InstructionResult.Status;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SubmissionTest {
  private static final String NO_QUORUM =
      "{\"outcome\":\"refused\",\"final\":false,\"reason\":\"no_quorum\"}";
  private final BlockingQueue<CompletableFuture<ApiResponse>> attempts =
      new LinkedBlockingQueue<>();

  private CompletableFuture<InstructionResult> startSubmission(Duration timeout) {
    return new Submission(
            List.of(URI.create("https://localhost:1"), URI.create("https://localhost:2")),
            _ -> {
              var attempt = new CompletableFuture<ApiResponse>();
              attempts.add(attempt);
              return attempt;
            },
            timeout)
        .start();
  }

  private void answerAttempt(String json) throws InterruptedException {
    attempts.take().complete(new ApiResponse(200, json.getBytes(StandardCharsets.UTF_8)));
  }

  @Test
  void acceptsWhileTheOtherNodeIsSilent() throws Exception {
    var result = startSubmission(Duration.ofMinutes(1));
    answerAttempt("{\"outcome\":\"accepted\"}");
    assertEquals(Status.ACCEPTED, result.get().status());
    assertEquals(1, attempts.size());
  }

  @Test
  void keepsResolvingAfterTheCallerCancelsItsFuture() throws Exception {
    startSubmission(Duration.ofMinutes(1)).cancel(false);
    answerAttempt("{\"outcome\":\"pending\"}");
    answerAttempt("{\"outcome\":\"pending\"}");
    assertNotNull(attempts.poll(20, TimeUnit.SECONDS));
  }

  @Test
  void refusesOnlyAfterEveryAttemptEnteredNoLog() throws Exception {
    var result = startSubmission(Duration.ofMinutes(1));
    answerAttempt(NO_QUORUM);
    assertFalse(result.isDone());
    attempts.take().completeExceptionally(new ConnectException());
    assertEquals(Status.REFUSED, result.get().status());
    assertEquals("no_quorum", result.get().getReason());
  }

  @Test
  void resubmitsAfterPendingUntilTheOutcomeIsFinal() throws Exception {
    var result = startSubmission(Duration.ofMinutes(1));
    answerAttempt("{\"outcome\":\"pending\"}");
    answerAttempt(NO_QUORUM);
    answerAttempt(NO_QUORUM);
    answerAttempt("{\"outcome\":\"refused\",\"final\":true,\"reason\":\"expired\"}");
    assertEquals("expired", result.get().getReason());
  }

  @Test
  void neverReportsARefusalAfterALostResponse() throws Exception {
    var result = startSubmission(Duration.ZERO);
    answerAttempt(NO_QUORUM);
    attempts.take().completeExceptionally(new IOException("connection reset"));
    assertEquals(Status.UNRESOLVED, result.get().status());
    assertEquals("pending", result.get().body().path("outcome").asText());
  }

  @Test
  void refusesAnInvalidRequestWhileTheOtherNodeIsSilent() throws Exception {
    var result = startSubmission(Duration.ofMinutes(1));
    answerAttempt("{\"outcome\":\"refused\",\"final\":false,\"reason\":\"invalid\"}");
    assertEquals(Status.REFUSED, result.resultNow().status());
  }
}
