package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the approved meter corrections that no seal holds yet, which no listing can name. */
final class ApprovedCorrections {
  private static final String PATH = "/v1/meter-corrections";

  private ApprovedCorrections() {}

  /**
   * Throws unless the latest of {@code statements} have each approved correction of their periods.
   * A correction is journaled for its periods in ascending order, so only the last one is read.
   *
   * @param statements consecutive periods' revisions, ascending
   */
  static void requireInStatements(ApiClient apiClient, List<StatementSummary> statements)
      throws IOException {
    if (statements.isEmpty()) {
      return;
    }
    var latestByStartSecond = new TreeMap<Long, StatementSummary>();
    statements.forEach(item -> latestByStartSecond.put(parseSecond(item.periodStart()), item));
    long periodSeconds = latestByStartSecond.lastKey() / statements.getLast().period();
    long spanEndSecond = latestByStartSecond.lastKey() + periodSeconds;
    Map<StatementSummary, List<String>> idsByStatement = new HashMap<>();
    for (JsonNode listed : apiClient.getJson(PATH).path("corrections")) {
      if (!Set.of("approved", "applied").contains(listed.path("state").asText())) {
        continue;
      }
      String id = listed.path("correction_id").asText();
      long lastSecond = -1;
      for (JsonNode row : apiClient.getJson(PATH + "/" + id).path("rows")) {
        if (parseSecond(row.path("start_at").asText()) < spanEndSecond) {
          lastSecond = Math.max(lastSecond, parseSecond(row.path("end_at").asText()) - 1);
        }
      }
      var last = latestByStartSecond.floorEntry(lastSecond);
      if (last != null) {
        idsByStatement.computeIfAbsent(last.getValue(), _ -> new ArrayList<>()).add(id);
      }
    }
    for (var entry : idsByStatement.entrySet()) {
      Set<String> appliedIds = listAppliedIds(new StatementClient(apiClient), entry.getKey());
      for (String id : entry.getValue()) {
        if (!appliedIds.contains(id)) {
          throw new IOException(
              "meter correction %s is approved, but no revision of period %s has it yet; repeat the command after the next seal"
                  .formatted(id, entry.getKey().period()));
        }
      }
    }
  }

  private static Set<String> listAppliedIds(StatementClient client, StatementSummary summary)
      throws IOException {
    return Statement.parse(client.getStatement(summary.period(), summary.revision()))
        .regions()
        .stream()
        .map(Statement.Region::meterCorrections)
        .filter(Objects::nonNull)
        .flatMap(effect -> effect.corrections().stream())
        .map(Statement.CorrectionReference::correctionId)
        .collect(Collectors.toSet());
  }

  private static long parseSecond(String time) {
    return Instant.parse(time).getEpochSecond();
  }
}
