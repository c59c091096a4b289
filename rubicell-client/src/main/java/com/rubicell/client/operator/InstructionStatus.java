package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What has become of an instruction id. {@code body} is the API's answer. */
public record InstructionStatus(JsonNode body) {
  /** The state of an accepted instruction, over all its regions. */
  public enum State {
    SCHEDULED,
    ACTIVE,
    COMPLETED,
    SUPERSEDED,
    CANCELLED
  }

  /** Returns the state, which a refusal or a cancellation does not have. */
  public Optional<State> findState() {
    return Optional.ofNullable(body.get("state"))
        .map(state -> State.valueOf(state.asText().toUpperCase(Locale.ROOT)));
  }

  /** Returns when and where the instruction was, is or will be in force. */
  public List<InstructionSpan> listSpans() {
    return body.path("spans")
        .valueStream()
        .map(span -> InstructionSpan.fromJson(body.path("instruction_id").asText(), span))
        .toList();
  }

  /** Returns the id of what superseded or cancelled the instruction. */
  public Optional<String> findEndingId() {
    return Optional.ofNullable(body.path("ended_by").get("instruction_id")).map(JsonNode::asText);
  }
}
