package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * What a region can sustain during one half hour. The limits are magnitudes.
 *
 * @param requiredWatts as in {@link RegionCapacity}
 */
public record Declaration(
    String regionId,
    Instant startAt,
    long baselineWatts,
    long exportLimitWatts,
    long importLimitWatts,
    long requiredWatts,
    Instant computedAt) {
  static List<Declaration> listFromJson(JsonNode json) {
    Instant start = Instant.parse(json.path("start_at").asText());
    List<Declaration> declarations = new ArrayList<>();
    for (JsonNode region : json.path("regions")) {
      Instant computedAt = Instant.parse(region.path("computed_at").asText());
      for (int i = 0; i < region.path("baseline_w").size(); i++) {
        declarations.add(
            new Declaration(
                region.path("region_id").asText(),
                start.plusSeconds(i * json.path("interval_s").asLong()),
                region.path("baseline_w").path(i).asLong(),
                region.path("export_limit_w").path(i).asLong(),
                region.path("import_limit_w").path(i).asLong(),
                region.path("required_w").path(i).asLong(),
                computedAt));
      }
    }
    return declarations;
  }
}
