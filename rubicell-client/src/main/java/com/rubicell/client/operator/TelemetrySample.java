package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The regions at one time. */
public record TelemetrySample(JsonNode body) {
  /** {@code measurement} is empty if {@code reportingCount} is 0. */
  public record Region(
      String regionId,
      long instructedWatts,
      int batteryCount,
      int reportingCount,
      Optional<Measurement> measurement) {}

  /**
   * Sums over the reporting batteries, with the mean age of their readings at the sample's time.
   */
  public record Measurement(long meteredWatts, long storedWattHours, Duration age) {}

  /** Returns the Unix second of the sample, after which a stream can resume. */
  public long getId() {
    return body.path("id").asLong();
  }

  public Instant getTime() {
    return Instant.parse(body.path("time").asText());
  }

  public List<Region> listRegions() {
    return body.path("regions").valueStream().map(TelemetrySample::parseRegion).toList();
  }

  private static Region parseRegion(JsonNode json) {
    return new Region(
        json.path("region_id").asText(),
        json.path("instructed_w").asLong(),
        json.path("battery_count").asInt(),
        json.path("reporting_count").asInt(),
        json.optional("metered_w")
            .map(
                watts ->
                    new Measurement(
                        watts.asLong(),
                        json.path("stored_wh").asLong(),
                        Duration.ofMillis(json.path("age_ms").asLong()))));
  }
}
