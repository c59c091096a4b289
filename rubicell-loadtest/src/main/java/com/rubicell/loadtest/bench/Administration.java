package com.rubicell.loadtest.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/** The administrator's requests in a run. Each is idempotent and is repeated until it succeeds. */
public final class Administration {
  private static final int ROWS_PER_IMPORT = 250_000;

  private Administration() {}

  /**
   * Enrols {@code fleet} from the cluster's {@code settlement_start}, so that backlogs are valid.
   */
  public static void enrolFleet(ClusterDirectory cluster, List<FleetRow> fleet)
      throws IOException, InterruptedException {
    String path =
        "/v1/fleet?enrolled_from=" + cluster.configuration().getSettings().settlementStartSecond();
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      for (List<FleetRow> rows :
          fleet.stream().gather(Gatherers.windowFixed(ROWS_PER_IMPORT)).toList()) {
        StringBuilder csv = new StringBuilder();
        FleetCsv.write(rows, csv);
        Polling.waitForValue(
            "the fleet import",
            () ->
                Optional.of(
                    client
                        .send("POST", path, "text/csv", csv.toString().getBytes(UTF_8))
                        .requireSuccess()));
      }
    }
  }

  /** Makes the next seal also revise the periods that are over a day old. */
  static void requestRevisions(ClusterDirectory cluster) throws IOException, InterruptedException {
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      Polling.waitForValue(
          "the revision request",
          () ->
              Optional.of(client.postJson("/v1/revisions", JsonNodeFactory.instance.objectNode())));
    }
  }

  /**
   * Publishes the latest ruleset with {@code changes}, or with another tolerance if there are none,
   * and returns its first period.
   */
  static long changeRuleset(ClusterDirectory cluster, Map<String, Long> changes)
      throws IOException, InterruptedException {
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      JsonNode rulesets =
          Polling.waitForValue(
              "the rulesets", () -> Optional.of(client.getJson("/v1/rulesets").path("rulesets")));
      JsonNode ruleset = rulesets.path(rulesets.size() - 1).path("ruleset");
      ObjectNode parameters = ruleset.withObjectProperty("parameters");
      changes.forEach(parameters::put);
      if (changes.isEmpty()) {
        parameters.put("tolerance_bp", (parameters.path("tolerance_bp").asInt() + 100) % 10_000);
      }
      return Polling.waitForValue(
              "the ruleset change", () -> Optional.of(client.postJson("/v1/rulesets", ruleset)))
          .path("effective_period")
          .asLong();
    }
  }
}
