package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The greatest constant power that a region can promise in each direction, as magnitudes.
 *
 * @param requiredWatts the least power, export positive, that a booking must have because later
 *     bookings depend on what it would replace; usually 0
 */
public record RegionCapacity(
    String regionId, long exportWatts, long importWatts, long requiredWatts) {
  static RegionCapacity fromJson(JsonNode json) {
    return new RegionCapacity(
        json.path("region_id").asText(),
        json.path("export_capacity_w").asLong(),
        json.path("import_capacity_w").asLong(),
        json.path("required_w").asLong());
  }
}
