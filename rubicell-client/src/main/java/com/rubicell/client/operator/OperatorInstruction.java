package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An instruction as the grid operator issues it.
 *
 * @param regionIds the target regions; {@code List.of("*")} for the whole fleet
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
  public OperatorInstruction {
    if (regionIds.isEmpty()) {
      throw new IllegalArgumentException("regionIds must name a region, or * for the whole fleet");
    }
  }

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
    ProfilePoints points =
        ProfilePoints.createConstant(powerWatts, Math.multiplyExact(durationSeconds, 1000));
    return new OperatorInstruction(
        instructionId,
        issuedAt,
        regionIds,
        pricePerMegawattHour,
        Arrays.stream(points.offsetsMillis())
            .mapToObj(offset -> new Point(offset, powerWatts))
            .toList(),
        Optional.empty());
  }

  /** Creates an instruction that ends all others in its regions, bookings included. */
  public static OperatorInstruction createCease(
      String instructionId, Instant issuedAt, List<String> regionIds) {
    return new OperatorInstruction(
        instructionId,
        issuedAt,
        regionIds,
        BigDecimal.ZERO,
        List.of(new Point(0, 0), new Point(InstructionRequest.CEASE_DURATION_MILLIS, 0)),
        Optional.empty());
  }

  /** Returns this instruction as a booking from {@code start}. */
  public OperatorInstruction withStartAt(Instant start) {
    return new OperatorInstruction(
        instructionId, issuedAt, regionIds, pricePerMegawattHour, profile, Optional.of(start));
  }

  boolean isImmediateCease() {
    return startAt.isEmpty()
        && profile.equals(createCease(instructionId, issuedAt, regionIds).profile());
  }

  public ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("instruction_id", instructionId)
            .put("issued_at", issuedAt.toString())
            .put("price_per_mwh", pricePerMegawattHour.toPlainString());
    regionIds.forEach(json.putArray("regions")::add);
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
