package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * A part of an instruction: the times from {@code startAt} until before {@code endAt} in some
 * regions.
 */
public record InstructionSpan(
    String instructionId, Instant startAt, Instant endAt, List<String> regionIds) {
  static InstructionSpan fromJson(String instructionId, JsonNode json) {
    return new InstructionSpan(
        instructionId,
        Instant.parse(json.path("start_at").asText()),
        Instant.parse(json.path("end_at").asText()),
        json.path("regions").valueStream().map(JsonNode::asText).toList());
  }
}
