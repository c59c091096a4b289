package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.attestation.Receipt;
import java.util.Optional;

/**
 * What the operator knows about a submitted instruction. {@code body} is the answer that
 * established it.
 */
public record InstructionResult(Status status, JsonNode body) {
  /**
   * {@code UNRESOLVED} means that the instruction may or may not take effect; submit it again to
   * find out.
   */
  public enum Status {
    ACCEPTED,
    REFUSED,
    UNRESOLVED
  }

  /** Returns the reason code, which is empty for an accepted instruction. */
  public String getReason() {
    return body.path("reason").asText();
  }

  /** Returns the journal index, or 0 without an entry. */
  public long getIndex() {
    return body.path("index").asLong();
  }

  public long getBarrierWaitMicros() {
    return body.path("barrier_wait_us").asLong();
  }

  public Optional<Receipt> findReceipt() {
    return Optional.ofNullable(body.get("receipt")).map(Receipt::fromJson);
  }
}
