package com.rubicell.loadtest.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.RestrictionHistory;
import com.rubicell.loadtest.workload.ScheduledRestriction;
import com.rubicell.model.csv.RestrictionCsv;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Adds a workload's restrictions as an administrator. Each request is a file of all the rows that
 * are due, so that a slow answer delays a row by at most that answer.
 */
final class RestrictionRun {
  private final ApiClient client;
  private final long startNanos;
  private final Map<String, Long> guaranteedMillisById = new TreeMap<>();
  private final Map<String, String> refusalById = new TreeMap<>();
  private final List<Long> answerNanos = new ArrayList<>();

  private RestrictionRun(ApiClient client, long startNanos) {
    this.client = client;
    this.startNanos = startNanos;
  }

  /** A row whose offset has passed is added at once. */
  static void addRestrictions(
      ClusterDirectory cluster,
      List<ScheduledRestriction> rows,
      long startNanos,
      Path historyDirectory)
      throws IOException, InterruptedException {
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      var run = new RestrictionRun(client, startNanos);
      for (int first = 0; first < rows.size(); ) {
        HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(rows.get(first).offsetMillis()));
        List<ScheduledRestriction> dueRows =
            selectDueRows(
                rows.subList(first, rows.size()),
                NANOSECONDS.toMillis(HistoryClock.getEpochNanos() - startNanos));
        run.addRows(dueRows);
        first += dueRows.size();
      }
      new RestrictionHistory(run.guaranteedMillisById, run.refusalById, run.answerNanos)
          .write(historyDirectory);
    }
  }

  /** Returns the first row, and the later ones that are due and fit in its request. */
  static List<ScheduledRestriction> selectDueRows(
      List<ScheduledRestriction> rows, long offsetMillis) {
    long dueMillis = Math.max(offsetMillis, rows.getFirst().offsetMillis());
    int batteryCount = rows.getFirst().restriction().batteryIds().size();
    int end = 1;
    for (; end < Math.min(rows.size(), RestrictionAddition.MAX_RESTRICTION_COUNT); end++) {
      batteryCount += rows.get(end).restriction().batteryIds().size();
      if (rows.get(end).offsetMillis() > dueMillis
          || batteryCount > RestrictionAddition.MAX_BATTERY_COUNT) {
        break;
      }
    }
    return rows.subList(0, end);
  }

  /** Repeats the request until its answer is final. */
  private void addRows(List<ScheduledRestriction> rows) throws IOException, InterruptedException {
    var csv = new StringBuilder();
    RestrictionCsv.write(
        rows.stream().map(row -> row.createRestriction(startNanos / 1_000_000)).toList(), csv);
    byte[] content = csv.toString().getBytes(UTF_8);
    long sentNanos = HistoryClock.getEpochNanos();
    ApiResponse response =
        Polling.waitForValue(
            "the addition of restrictions",
            () -> {
              ApiResponse answer =
                  client.send("POST", "/v1/restrictions/import", "text/csv", content);
              return Optional.of(answer.status() == 422 ? answer : answer.requireSuccess());
            });
    answerNanos.add(HistoryClock.getEpochNanos() - sentNanos);
    JsonNode body = response.parseJson();
    if (response.status() == 422) {
      String detail = body.path("detail").asText();
      rows.forEach(row -> refusalById.put(row.restriction().restrictionId(), detail));
    } else {
      RestrictionClient.Addition.fromJson(body)
          .guaranteedFromById()
          .forEach((id, time) -> guaranteedMillisById.put(id, time.toEpochMilli()));
    }
  }
}
