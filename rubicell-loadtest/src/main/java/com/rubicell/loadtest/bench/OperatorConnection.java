package com.rubicell.loadtest.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.operator.StageTimes;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.model.dispatch.Span;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Adapts the operator client library to the types of a workload and its history. */
final class OperatorConnection implements AutoCloseable {
  private final ApiClient apiClient;
  private final OperatorClient client;
  private final Queue<JsonNode> receipts = new ConcurrentLinkedQueue<>();

  OperatorConnection(ClusterDirectory cluster) throws IOException {
    apiClient = cluster.createApiClient(AccessRole.OPERATOR);
    client = new OperatorClient(apiClient);
    client.connect();
  }

  CompletableFuture<Answer> submitInstruction(ScheduledInstruction row, Instant issuedAt) {
    if (row.isCancellation()) {
      return client
          .cancelInstruction(row.cancelledId(), row.instructionId(), issuedAt)
          .thenApply(this::recordResult);
    }
    return client
        .submit(
            new OperatorInstruction(
                row.instructionId(),
                issuedAt,
                row.regionIds().isEmpty() ? List.of("*") : row.regionIds(),
                row.pricePerMegawattHour(),
                row.listPoints(),
                row.startDelayMillis() == 0
                    ? Optional.empty()
                    : Optional.of(issuedAt.plusMillis(row.startDelayMillis()))))
        .thenApply(this::recordResult);
  }

  Answer fetchAnswer(String instructionId) throws IOException {
    ApiResponse response = apiClient.get("/v1/instructions/" + instructionId);
    if (response.status() == 404) {
      return Answer.UNRESOLVED;
    }
    JsonNode body = response.requireSuccess().parseJson();
    return new Answer(
        body.path("outcome").asText().equals("accepted") ? Status.ACCEPTED : Status.REFUSED,
        body.path("reason").asText(),
        body.path("index").asLong(),
        body.path("entry_hash").asText(),
        0,
        StageTimes.NONE,
        parseSpan(body),
        parseParts(body, "displaced"),
        parseParts(body, "spans"));
  }

  /** Returns the JSON text of each receipt so far. */
  List<String> listReceipts() {
    return receipts.stream().map(JsonNode::toString).toList();
  }

  @Override
  public void close() {
    apiClient.close();
  }

  private Answer recordResult(InstructionResult result) {
    JsonNode receipt = result.body().path("receipt");
    if (receipt.isObject()) {
      receipts.add(receipt);
    }
    return new Answer(
        result.status(),
        result.getReason(),
        result.getIndex(),
        receipt.path("entry_hash").asText(),
        result.getBarrierWaitMicros(),
        result.getStageTimes(),
        parseSpan(result.body()),
        parseParts(result.body(), "displaced"),
        List.of());
  }

  private static List<InstructionRecord.SpanPart> parseParts(JsonNode body, String memberName) {
    List<InstructionRecord.SpanPart> parts = new ArrayList<>();
    for (JsonNode element : body.path(memberName)) {
      long instructionIndex = element.path("instruction_index").asLong(body.path("index").asLong());
      Span span = parseSpan(element);
      for (JsonNode regionId : element.path("regions")) {
        parts.add(new InstructionRecord.SpanPart(instructionIndex, regionId.asText(), span));
      }
    }
    return parts;
  }

  private static Span parseSpan(JsonNode json) {
    return json.has("start_at")
        ? new Span(
            Instant.parse(json.get("start_at").asText()).toEpochMilli(),
            Instant.parse(json.path("end_at").asText()).toEpochMilli())
        : new Span(0, 0);
  }
}
