package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.model.dispatch.Restriction;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Adds, lists and ends restrictions. A change needs an administrator, and may be repeated. */
public final class RestrictionClient {
  private static final String PATH = "/v1/restrictions";

  private final ApiClient client;

  /**
   * The answer to an addition.
   *
   * @param guaranteedFromById for each restriction, the time from which batteries are sure to obey
   *     it
   */
  public record Addition(
      Map<String, Instant> guaranteedFromById, List<BookingAtRisk> atRisk, JsonNode json) {
    public static Addition fromJson(JsonNode json) {
      Map<String, Instant> guaranteedFromById = new LinkedHashMap<>();
      for (JsonNode element : json.path("restrictions")) {
        guaranteedFromById.put(
            element.path("restriction_id").asText(),
            Instant.parse(element.path("guaranteed_from").asText()));
      }
      return new Addition(
          guaranteedFromById,
          json.path("at_risk").valueStream().map(BookingAtRisk::fromJson).toList(),
          json);
    }
  }

  /**
   * A committed restriction.
   *
   * @param state {@code scheduled}, {@code starting}, {@code in_force} or {@code ended}
   */
  public record Status(
      String restrictionId, String state, Optional<Instant> guaranteedFrom, JsonNode json) {
    private static Status fromJson(JsonNode json) {
      return new Status(
          json.path("restriction_id").asText(),
          json.path("state").asText(),
          Optional.ofNullable(json.path("guaranteed_from").textValue()).map(Instant::parse),
          json);
    }
  }

  public RestrictionClient(ApiClient client) {
    this.client = client;
  }

  public Addition addRestriction(Restriction restriction) throws IOException {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("restriction_id", restriction.restrictionId())
            .put("zone_id", restriction.zoneId())
            .put(
                "start_at",
                restriction.startMillis().map(RestrictionClient::formatTime).orElse(null))
            .put("end_at", formatTime(restriction.endMillis()))
            .put("max_export_w", restriction.maxExportWatts().orElse(null))
            .put("max_import_w", restriction.maxImportWatts().orElse(null))
            .put("reserve_wh", restriction.reserveWattHours().orElse(null));
    restriction.batteryIds().forEach(body.putArray("battery_ids")::add);
    return Addition.fromJson(client.postJson(PATH, body));
  }

  /** Adds all the restrictions of a CSV file, or none. */
  public Addition importFile(byte[] content) throws IOException {
    return Addition.fromJson(
        client.send("POST", PATH + "/import", "text/csv", content).requireSuccess().parseJson());
  }

  /** Ends all the restrictions or none, and returns the index of the entry. */
  public long endRestrictions(List<String> restrictionIds) throws IOException {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    restrictionIds.forEach(body.putArray("restriction_ids")::add);
    return client.postJson(PATH + "/end", body).path("index").asLong();
  }

  /**
   * Returns the restrictions in order of their ids.
   *
   * @param parameters {@code include_ended}, and one of {@code zone_id}, {@code battery_id} and
   *     {@code region_id}
   */
  public List<Status> listRestrictions(Map<String, String> parameters) throws IOException {
    var path = new StringBuilder(PATH + "?limit=1000");
    parameters.forEach(
        (name, value) ->
            path.append('&')
                .append(name)
                .append('=')
                .append(URLEncoder.encode(value, StandardCharsets.UTF_8)));
    List<Status> restrictions = new ArrayList<>();
    String afterId = "";
    while (afterId != null) {
      JsonNode page = client.getJson(path + "&after=" + afterId);
      page.path("restrictions").valueStream().map(Status::fromJson).forEach(restrictions::add);
      afterId = page.path("next_after").textValue();
    }
    return restrictions;
  }

  private static String formatTime(long unixMillis) {
    return Instant.ofEpochMilli(unixMillis).toString();
  }
}
