package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OrderedSubmissionTest {
  private final List<String> bodies = new ArrayList<>();
  private final List<CompletableFuture<ApiResponse>> attempts = new ArrayList<>();
  private @Nullable OrderedSubmission lastSubmission;

  @Test
  void keepsFollowingAnInstructionBeforeADecidedResubmission() {
    List.of("a", "decided").forEach(this::submitInstruction);
    answerAttempt(1, "{'outcome':'accepted','index':1}");
    submitInstruction("c");
    assertEquals("{'instruction_id':'c','after':'a','after_timeout_ms':3000}", bodies.getLast());
  }

  @Test
  void followsTheLatestUnresolvedInstruction() {
    List.of("a", "b", "c").forEach(this::submitInstruction);
    answerAttempt(1, "{'outcome':'refused','final':false,'reason':'invalid'}");
    answerAttempt(0, "{'outcome':'accepted','index':1}");
    answerAttempt(3, "{'outcome':'accepted','index':2}");
    submitInstruction("d");
    assertEquals(
        List.of(
            "{'instruction_id':'a'}",
            "{'instruction_id':'b','after':'a','after_timeout_ms':3000}",
            "{'instruction_id':'c','after':'b','after_timeout_ms':3000}",
            "{'instruction_id':'c','after':'a','after_timeout_ms':3000}",
            "{'instruction_id':'d'}"),
        bodies);
  }

  @Test
  void ceaseWaitsOnlyForTheDefaultTimeout() {
    submitInstruction("a");
    submitInstruction("stop", /* isImmediateCease= */ true);
    assertEquals("{'instruction_id':'stop','after':'a'}", bodies.getLast());
  }

  private void submitInstruction(String instructionId) {
    submitInstruction(instructionId, /* isImmediateCease= */ false);
  }

  private void submitInstruction(String instructionId, boolean isImmediateCease) {
    var submission =
        new OrderedSubmission(
            JsonNodeFactory.instance.objectNode().put("instruction_id", instructionId),
            isImmediateCease,
            List.of(URI.create("https://localhost:1")),
            (_, body) -> {
              bodies.add(new String(body, StandardCharsets.UTF_8).replace('"', '\''));
              attempts.add(new CompletableFuture<>());
              return attempts.getLast();
            },
            Duration.ofMinutes(1));
    var _ = submission.startAfter(lastSubmission);
    lastSubmission = submission;
  }

  private void answerAttempt(int attemptIndex, String json) {
    attempts
        .get(attemptIndex)
        .complete(new ApiResponse(200, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
  }
}
