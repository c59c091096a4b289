package com.rubicell.loadtest.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.RestrictionHistory;
import com.rubicell.loadtest.workload.ScheduledRestriction;
import com.rubicell.model.csv.RestrictionCsv;
import com.rubicell.model.dispatch.Restriction;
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

/** Adds a workload's restrictions as an administrator: those of one offset in one file. */
final class RestrictionRun {
  private RestrictionRun() {}

  /** A row whose offset has passed is added at once. */
  static void addRestrictions(
      ClusterDirectory cluster,
      List<ScheduledRestriction> rows,
      long startNanos,
      Path historyDirectory)
      throws IOException, InterruptedException {
    Map<String, Long> guaranteedMillisById = new TreeMap<>();
    List<Long> answerNanos = new ArrayList<>();
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      for (List<ScheduledRestriction> batch : groupRows(rows)) {
        var csv = new StringBuilder();
        RestrictionCsv.write(
            batch.stream().map(row -> row.createRestriction(startNanos / 1_000_000)).toList(), csv);
        HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(batch.getFirst().offsetMillis()));
        long sentNanos = HistoryClock.getEpochNanos();
        Polling.waitForValue(
                "the addition of restrictions",
                () ->
                    Optional.of(
                        new RestrictionClient(client).importFile(csv.toString().getBytes(UTF_8))))
            .guaranteedFromById()
            .forEach((id, time) -> guaranteedMillisById.put(id, time.toEpochMilli()));
        answerNanos.add(HistoryClock.getEpochNanos() - sentNanos);
      }
    }
    new RestrictionHistory(guaranteedMillisById, answerNanos).write(historyDirectory);
  }

  /** Returns runs of rows that have one offset, and fit in one request. */
  private static List<List<ScheduledRestriction>> groupRows(List<ScheduledRestriction> rows) {
    List<List<ScheduledRestriction>> batches = new ArrayList<>();
    int batteryCount = 0;
    for (ScheduledRestriction row : rows) {
      Restriction restriction = row.restriction();
      batteryCount += restriction.batteryIds().size();
      if (batches.isEmpty()
          || batches.getLast().getFirst().offsetMillis() != row.offsetMillis()
          || batches.getLast().size() == RestrictionAddition.MAX_RESTRICTION_COUNT
          || batteryCount > RestrictionAddition.MAX_BATTERY_COUNT) {
        batches.add(new ArrayList<>());
        batteryCount = restriction.batteryIds().size();
      }
      batches.getLast().add(row);
    }
    return batches;
  }
}
