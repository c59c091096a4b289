package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.MeasurementReviser;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The approved meter corrections. No listing names one before a seal holds it, and the baselines
 * that it changes follow one seal later.
 *
 * @param newestSeal a seal that was published when they were fetched
 */
record ApprovedCorrections(StatementClient client, List<JsonNode> corrections, long newestSeal) {
  private static final String PATH = "/v1/meter-corrections";

  /** Call it before listing the periods up to {@code to}. */
  static ApprovedCorrections fetchCorrections(ApiClient apiClient, String to) throws IOException {
    var client = new StatementClient(apiClient);
    var corrections = new ArrayList<JsonNode>();
    for (JsonNode listed : apiClient.getJson(PATH).path("corrections")) {
      if (Set.of("approved", "applied").contains(listed.path("state").asText())) {
        corrections.add(apiClient.getJson(PATH + "/" + listed.path("correction_id").asText()));
      }
    }
    return new ApprovedCorrections(
        client,
        corrections,
        corrections.isEmpty()
            ? 0
            : findLastSeal(client.listStatements(to, Long.toString(Long.MAX_VALUE))));
  }

  /**
   * Throws unless each correction that can change {@code statements} preceded their last seal. A
   * correction is journaled for its periods in ascending order, so only the last one is read.
   *
   * @param statements consecutive periods' revisions, ascending
   */
  void requireInStatements(List<StatementSummary> statements) throws IOException {
    if (statements.isEmpty() || corrections.isEmpty()) {
      return;
    }
    long lastSeal = Math.max(newestSeal, findLastSeal(statements));
    long lastPeriod = statements.getLast().period();
    long periodSeconds = parseSecond(statements.getLast().periodStart()) / lastPeriod;
    long firstPeriod =
        statements.getFirst().period() - MeasurementReviser.MAX_UNUSED_SECONDS / periodSeconds;
    for (JsonNode correction : corrections) {
      long period = Long.MIN_VALUE;
      for (JsonNode row : correction.path("rows")) {
        if (parseSecond(row.path("start_at").asText()) / periodSeconds <= lastPeriod) {
          period = Math.max(period, (parseSecond(row.path("end_at").asText()) - 1) / periodSeconds);
        }
      }
      period = Math.min(period, lastPeriod);
      String id = correction.path("correction_id").asText();
      if (period >= firstPeriod && !isAppliedBeforeSeal(id, period, lastSeal)) {
        throw new IOException(
            "meter correction %s of period %s is approved, but the statements may lack it or its baselines; repeat the command once two seals have followed its approval"
                .formatted(id, period));
      }
    }
  }

  private boolean isAppliedBeforeSeal(String id, long period, long sealNumber) throws IOException {
    Optional<StatementSummary> summary =
        client.listStatements(period, period).stream()
            .filter(revision -> revision.seal() < sealNumber)
            .reduce((_, later) -> later);
    return summary.isPresent()
        && Statement.parse(client.getStatement(period, summary.get().revision())).regions().stream()
            .map(Statement.Region::meterCorrections)
            .filter(Objects::nonNull)
            .flatMap(effect -> effect.corrections().stream())
            .anyMatch(reference -> reference.correctionId().equals(id));
  }

  private static long findLastSeal(List<StatementSummary> statements) {
    return statements.stream().mapToLong(StatementSummary::seal).max().orElse(0);
  }

  private static long parseSecond(String time) {
    return Instant.parse(time).getEpochSecond();
  }
}
