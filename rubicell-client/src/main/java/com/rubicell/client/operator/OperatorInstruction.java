package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * An instruction as the grid operator issues it.
 *
 * @param regionIds the target regions; empty for the whole fleet
 * @param pricePerMegawattHour in GBP, with at most five decimals
 * @param profile the total power over the regions, linear between points; export is positive
 */
public record OperatorInstruction(
    String instructionId,
    Instant issuedAt,
    List<String> regionIds,
    BigDecimal pricePerMegawattHour,
    List<Point> profile,
    Optional<Instant> startAt) {
  /** The power at a time after the instruction's start. */
  public record Point(int offsetMillis, long powerWatts) {}

  /** Creates an instruction of constant power that starts on acceptance. */
  public static OperatorInstruction createConstant(
      String instructionId,
      Instant issuedAt,
      List<String> regionIds,
      BigDecimal pricePerMegawattHour,
      long powerWatts,
      int durationSeconds) {
    return new OperatorInstruction(
        instructionId,
        issuedAt,
        regionIds,
        pricePerMegawattHour,
        List.of(
            new Point(0, powerWatts),
            new Point(Math.multiplyExact(durationSeconds, 1000), powerWatts)),
        Optional.empty());
  }

  public ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("instruction_id", instructionId)
            .put("issued_at", issuedAt.toString())
            .put("price_per_mwh", pricePerMegawattHour.toPlainString());
    (regionIds.isEmpty() ? List.of("*") : regionIds).forEach(json.putArray("regions")::add);
    ArrayNode points = json.putArray("profile");
    profile.forEach(
        point ->
            points
                .addObject()
                .put("offset_ms", point.offsetMillis())
                .put("power_w", point.powerWatts()));
    startAt.ifPresent(start -> json.put("start_at", start.toString()));
    return json;
  }
}
