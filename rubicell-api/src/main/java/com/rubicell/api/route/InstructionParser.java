package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns the JSON form of an instruction into a submission. It guesses nothing: an unknown field or
 * inexact number is refused.
 */
final class InstructionParser {
  static final int PRICE_SCALE = 5;
  private static final List<String> INSTRUCTION_FIELDS =
      List.of("regions", "price_per_mwh", "power_w", "duration_s", "profile", "cease", "start_at");
  private static final List<String> FIELDS =
      Stream.of(
              List.of("instruction_id", "issued_at"),
              INSTRUCTION_FIELDS,
              List.of("cancel", "after", "after_timeout_ms", "client_id", "sequence"))
          .flatMap(List::stream)
          .toList();
  private static final List<String> ARRAY_FIELDS = List.of("regions", "profile");
  private static final List<String> POINT_FIELDS = List.of("offset_ms", "power_w");

  private InstructionParser() {}

  static DispatchRequest.Submit parseSubmission(JsonNode json, String caller) {
    boolean isCancellation = json.hasNonNull("cancel");
    var fields = new JsonFields(json, FIELDS);
    OperatorRequest request =
        isCancellation ? parseCancellation(fields) : parseInstruction(json, fields);
    // By default, a cancellation waits for its target, which may still be on its way.
    Optional<String> afterId =
        Stream.of("after", "cancel").filter(fields::hasField).findFirst().map(fields::getText);
    afterId.ifPresent(id -> Fields.requireIdentifier("after", id));
    long afterTimeoutMillis =
        fields.hasField("after_timeout_ms")
            ? fields.getInteger(
                "after_timeout_ms", 0, DispatchRequest.Submit.MAX_AFTER_TIMEOUT_MILLIS)
            : DispatchRequest.Submit.DEFAULT_AFTER_TIMEOUT_MILLIS;
    return new DispatchRequest.Submit(caller, request, afterId, (int) afterTimeoutMillis)
        .withSequence(parseSequence(fields));
  }

  private static Optional<ClientSequence> parseSequence(JsonFields fields) {
    if (fields.hasField("client_id") != fields.hasField("sequence")) {
      throw new IllegalArgumentException(
          "client_id and sequence must both be present or both be absent");
    }
    return fields.hasField("sequence")
        ? Optional.of(
            new ClientSequence(
                fields.getText("client_id"), fields.getInteger("sequence", 0, Long.MAX_VALUE)))
        : Optional.empty();
  }

  private static CancellationRequest parseCancellation(JsonFields fields) {
    for (String name : INSTRUCTION_FIELDS) {
      if (ARRAY_FIELDS.contains(name) ? fields.hasArrayField(name) : fields.hasField(name)) {
        throw new IllegalArgumentException(
            "cancel ends the whole instruction at once, so " + name + " must be absent");
      }
    }
    return new CancellationRequest(
        fields.getText("instruction_id"),
        fields.getTimeMillis("issued_at"),
        fields.getText("cancel"));
  }

  private static InstructionRequest parseInstruction(JsonNode json, JsonFields fields) {
    boolean isConstant = fields.hasField("power_w") || fields.hasField("duration_s");
    boolean isCease = fields.hasField("cease");
    if (Stream.of(isConstant, isCease, fields.hasArrayField("profile"))
                .filter(isPresent -> isPresent)
                .count()
            != 1
        || (isCease && !json.get("cease").booleanValue())) {
      throw new IllegalArgumentException(
          "an instruction has exactly one of: power_w with duration_s, profile, \"cease\": true, or cancel");
    }
    int[] offsetsMillis = {0, InstructionRequest.CEASE_DURATION_MILLIS};
    long[] totalWatts = {0, 0};
    if (isConstant) {
      ProfilePoints points =
          ProfilePoints.createConstant(
              getPower(fields),
              1000
                  * (int)
                      fields.getInteger(
                          "duration_s", 1, InstructionRequest.MAX_DURATION_MILLIS / 1000));
      offsetsMillis = points.offsetsMillis();
      totalWatts = points.watts();
    } else if (!isCease) {
      List<JsonFields> points =
          fields.getArray("profile", 2, InstructionRequest.MAX_POINT_COUNT).stream()
              .map(point -> new JsonFields(point, POINT_FIELDS))
              .toList();
      offsetsMillis =
          points.stream()
              .mapToInt(
                  point ->
                      (int)
                          point.getInteger("offset_ms", 0, InstructionRequest.MAX_DURATION_MILLIS))
              .toArray();
      totalWatts = points.stream().mapToLong(InstructionParser::getPower).toArray();
    }
    List<String> regionIds = fields.getTexts("regions");
    return new InstructionRequest(
        fields.getText("instruction_id"),
        fields.getTimeMillis("issued_at"),
        regionIds.equals(List.of("*")) ? List.of() : regionIds,
        isCease && !fields.hasField("price_per_mwh")
            ? 0
            : fields.getScaledDecimal("price_per_mwh", PRICE_SCALE),
        fields.hasField("start_at")
            ? Optional.of(fields.getTimeMillis("start_at"))
            : Optional.empty(),
        offsetsMillis,
        totalWatts);
  }

  private static long getPower(JsonFields fields) {
    return fields.getInteger(
        "power_w", -InstructionRequest.MAX_WATTS, InstructionRequest.MAX_WATTS);
  }
}
