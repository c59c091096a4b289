package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;

/** A booking for which a region is projected to lack energy. */
public record BookingAtRisk(String instructionId, String regionId, long missingWattHours) {
  static BookingAtRisk fromJson(JsonNode json) {
    return new BookingAtRisk(
        json.path("instruction_id").asText(),
        json.path("region_id").asText(),
        json.path("missing_wh").asLong());
  }
}
