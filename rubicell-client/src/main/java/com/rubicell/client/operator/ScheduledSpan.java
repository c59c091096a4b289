package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * One span of a region's schedule.
 *
 * @param profile the region's power, with offsets from {@code startAt}
 * @param missingWattHours the energy that the region is projected to lack for it
 */
public record ScheduledSpan(
    String instructionId,
    Instant startAt,
    Instant endAt,
    List<OperatorInstruction.Point> profile,
    long missingWattHours) {
  public static ScheduledSpan fromJson(JsonNode json) {
    return new ScheduledSpan(
        json.path("instruction_id").asText(),
        Instant.parse(json.path("start_at").asText()),
        Instant.parse(json.path("end_at").asText()),
        json.path("profile")
            .valueStream()
            .map(
                point ->
                    new OperatorInstruction.Point(
                        point.path("offset_ms").asInt(), point.path("power_w").asLong()))
            .toList(),
        json.path("missing_wh").asLong());
  }
}
