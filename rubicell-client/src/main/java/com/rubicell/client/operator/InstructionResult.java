package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.Receipt;
import java.util.List;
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

  /** Returns the result of a request whose last attempt ended with {@code answer}. */
  static InstructionResult createUnresolved(JsonNode answer) {
    ObjectNode body =
        answer instanceof ObjectNode object
            ? object.deepCopy()
            : JsonNodeFactory.instance.objectNode();
    if (!body.path("outcome").asText().equals("outcome_unknown")) {
      body.put("outcome", "pending").remove("final");
    }
    return new InstructionResult(Status.UNRESOLVED, body);
  }

  /** Returns whether {@code answer} refuses every attempt. No node forwards an invalid request. */
  static boolean refusesEveryAttempt(JsonNode answer) {
    return answer.path("final").asBoolean() || answer.path("reason").asText().equals("invalid");
  }

  /** Returns what this result proves if the same request may have been submitted before. */
  public InstructionResult assumeEarlierSubmission() {
    return status == Status.REFUSED && !refusesEveryAttempt(body) ? createUnresolved(body) : this;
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

  /** Returns the stages of the accepted attempt, or {@link StageTimes#NONE}. */
  public StageTimes getStageTimes() {
    return StageTimes.fromJson(body.path("timing"));
  }

  /** Returns whether the accepted instruction had already ended without reaching any battery. */
  public boolean isUnsent() {
    return body.path("unsent").asBoolean();
  }

  public Optional<Receipt> findReceipt() {
    return Optional.ofNullable(body.get("receipt")).map(Receipt::fromJson);
  }

  /** Returns each part of an older instruction that this one took out of force. */
  public List<InstructionSpan> listDisplacedSpans() {
    return body.path("displaced")
        .valueStream()
        .map(span -> InstructionSpan.fromJson(span.path("instruction_id").asText(), span))
        .toList();
  }

  /** Returns the bookings whose missing energy this instruction increased. */
  public List<BookingAtRisk> listBookingsAtRisk() {
    return body.path("at_risk").valueStream().map(BookingAtRisk::fromJson).toList();
  }

  /** Returns whether the feed reports the bookings at risk instead of this result. */
  public boolean isRiskDeferred() {
    return body.path("at_risk_deferred").asBoolean();
  }

  /**
   * Returns the regions that a cease left unchanged, because an instruction issued later came
   * first.
   */
  public List<String> listSkippedRegionIds() {
    return body.path("skipped_regions").valueStream().map(JsonNode::asText).toList();
  }
}
