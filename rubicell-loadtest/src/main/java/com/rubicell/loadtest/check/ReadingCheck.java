package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.FleetRow;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Checks that statements count each acknowledged reading exactly once (P3), battery by battery. */
final class ReadingCheck {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final List<String> TOTALS_COLUMNS =
      List.of("battery_id", "readings_counted", "metered_j");

  private record BatteryTotal(String batteryId, int readingCount, long joules) {}

  private final List<FleetRow> fleet;
  private final Map<String, Integer> rowsById = new HashMap<>();
  private final long startNanos;
  private final long[] outageEndNanos;
  private final int periodSeconds;
  private final Violations violations;
  private final Map<Long, PeriodTotals> totalsByPeriod = new ConcurrentHashMap<>();
  private final long[] connectedNanos;

  /** For each row, the time from the start of a second to the creation of its live reading. */
  private final long[] creationDelayNanos;

  private final long[] newestSeconds;
  private long lastEventNanos;

  ReadingCheck(Workload workload, long startNanos, int periodSeconds, Violations violations) {
    this.startNanos = startNanos;
    this.periodSeconds = periodSeconds;
    this.violations = violations;
    fleet = workload.fleet();
    fleet.forEach(row -> rowsById.put(row.batteryId(), rowsById.size()));
    outageEndNanos =
        workload.listEvents(Outage.class).stream()
            .mapToLong(
                outage ->
                    startNanos + (outage.offsetMillis() + outage.durationMillis()) * 1_000_000)
            .sorted()
            .toArray();
    connectedNanos = new long[fleet.size()];
    creationDelayNanos = new long[fleet.size()];
    newestSeconds = new long[fleet.size()];
  }

  /** Sums the readings in the histories and adds their latencies to {@code report}. */
  void readHistories(Path historyDirectory, ObjectNode report) throws IOException {
    Latencies latencies = new Latencies();
    long drainNanos = 0;
    for (HistoryScan scan :
        BatteryHistoryReader.replayHistories(historyDirectory, HistoryScan::new)) {
      latencies.addAll(scan.liveLatencies);
      lastEventNanos = Math.max(lastEventNanos, scan.latestNanos);
      drainNanos = Math.max(drainNanos, scan.maxDrainNanos);
    }
    report.set("reading_ack_ms", latencies.toJson());
    report.put("backlog_drain_s", Math.round(drainNanos / 1e7) / 100.0);
    totalsByPeriod.forEach(
        (period, totals) -> {
          if (totals.countOutstanding() != 0) {
            violations.add(
                Kind.P5_READING_NOT_ACCEPTED,
                totals.countOutstanding()
                    + " readings of period "
                    + period
                    + " were never acknowledged");
          }
        });
  }

  long getLastEventSecond() {
    return Math.max(startNanos, lastEventNanos) / NANOS_PER_SECOND;
  }

  Map<Long, Long> countAcknowledgedByPeriod() {
    Map<Long, Long> counts = new TreeMap<>();
    totalsByPeriod.forEach((period, totals) -> counts.put(period, totals.countAcknowledged()));
    return counts;
  }

  /** Checks the latest revision of every period, and returns the number of readings they count. */
  long checkStatements(Collection<PublishedStatement> latestRevisions, PublishedJournal journal) {
    Map<Long, Long> unsettledCounts = countAcknowledgedByPeriod();
    latestRevisions.forEach(statement -> unsettledCounts.remove(statement.period()));
    unsettledCounts.forEach(
        (period, count) ->
            violations.add(
                Kind.P3_READING_LOST,
                "period " + period + " has " + count + " acknowledged readings and no statement"));
    return latestRevisions.parallelStream()
        .mapToLong(statement -> checkStatement(statement, journal))
        .sum();
  }

  private long checkStatement(PublishedStatement statement, PublishedJournal journal) {
    int[] counts = new int[fleet.size()];
    long[] joules = new long[fleet.size()];
    long totalCount = 0;
    for (BatteryTotal total : readTotals(statement.batteryTotalsFile())) {
      Integer row = rowsById.get(total.batteryId());
      totalCount += total.readingCount();
      if (row != null) {
        counts[row] += total.readingCount();
        joules[row] += total.joules();
      } else if (total.readingCount() > 0) {
        violations.add(
            Kind.P3_READING_INVENTED,
            statement.getLabel() + " has " + total + ", which is not in the fleet");
      }
    }
    PeriodTotals expected =
        totalsByPeriod.getOrDefault(statement.period(), new PeriodTotals(fleet.size()));
    ReadingSeconds journaled =
        journal
            .readingSecondsByPeriod()
            .getOrDefault(statement.period(), new ReadingSeconds(fleet.size()));
    for (int row = 0; row < counts.length; row++) {
      BitSet missingOffsets = expected.acknowledgedSeconds.findMissingOffsets(row, journaled);
      if (!missingOffsets.isEmpty()) {
        violations.add(
            Kind.P3_READING_LOST,
            "the journal of "
                + statement.getLabel()
                + " lacks the acknowledged second offsets "
                + missingOffsets
                + " of "
                + fleet.get(row).batteryId());
      }
      int surplusCount = counts[row] - expected.acknowledgedCounts[row];
      if (surplusCount < 0
          || surplusCount > expected.outstandingCounts[row]
          || (surplusCount == 0 && joules[row] != expected.acknowledgedJoules[row])) {
        violations.add(
            switch (Integer.signum(surplusCount)) {
              case -1 -> Kind.P3_READING_LOST;
              case 0 -> Kind.P3_WRONG_ENERGY;
              default -> Kind.P3_READING_INVENTED;
            },
            statement.getLabel()
                + " counts "
                + counts[row]
                + " readings and "
                + joules[row]
                + " J for "
                + fleet.get(row).batteryId()
                + ", but "
                + expected.acknowledgedCounts[row]
                + " readings and "
                + expected.acknowledgedJoules[row]
                + " J were acknowledged");
      }
    }
    return totalCount;
  }

  private static List<BatteryTotal> readTotals(Path file) {
    try {
      return CsvReader.read(
          file,
          TOTALS_COLUMNS,
          row ->
              new BatteryTotal(
                  row.getText("battery_id"),
                  row.getInt("readings_counted"),
                  row.getLong("metered_j")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Scans one history. Histories have disjoint rows, so scans share the per-row arrays. */
  private final class HistoryScan implements BatteryRecorder {
    private final Long2ObjectMap<PeriodTotals> cachedTotals = new Long2ObjectOpenHashMap<>();
    private final Latencies liveLatencies = new Latencies();
    private long maxDrainNanos;
    private long latestNanos;

    @Override
    public void recordSetpoint(
        int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
      latestNanos = timeNanos;
    }

    @Override
    public void recordConnected(int row, long timeNanos) {
      connectedNanos[row] = timeNanos;
    }

    @Override
    public void recordReadingCreated(int row, long timeNanos, long second, int energyJoules) {
      getTotals(second).outstandingCounts[row]++;
      if (second > newestSeconds[row]) {
        newestSeconds[row] = second;
        creationDelayNanos[row] = timeNanos - second * NANOS_PER_SECOND;
      }
    }

    @Override
    public void recordReadingAcknowledged(int row, long timeNanos, long second, int energyJoules) {
      PeriodTotals totals = getTotals(second);
      latestNanos = timeNanos;
      totals.outstandingCounts[row]--;
      totals.acknowledgedCounts[row]++;
      totals.acknowledgedSeconds.addReading(row, (int) (second % periodSeconds));
      totals.acknowledgedJoules[row] += energyJoules;
      long createdNanos = second * NANOS_PER_SECOND + creationDelayNanos[row];
      if (createdNanos >= Math.max(startNanos, connectedNanos[row])) {
        liveLatencies.recordNanos(timeNanos - createdNanos);
        return;
      }
      int outage = outageEndNanos.length - 1;
      while (outage >= 0 && outageEndNanos[outage] > timeNanos) {
        outage--;
      }
      if (outage >= 0 && createdNanos < outageEndNanos[outage]) {
        maxDrainNanos = Math.max(maxDrainNanos, timeNanos - outageEndNanos[outage]);
      }
    }

    @Override
    public void recordReadingRefused(int row, long timeNanos, long second, int energyJoules) {
      getTotals(second).outstandingCounts[row]--;
      violations.add(
          Kind.P5_READING_NOT_ACCEPTED,
          "the reading of "
              + fleet.get(row).batteryId()
              + " for second "
              + second
              + " ("
              + energyJoules
              + " J) was refused");
    }

    private PeriodTotals getTotals(long second) {
      long period = second / periodSeconds;
      PeriodTotals totals = cachedTotals.get(period);
      if (totals == null) {
        totals = totalsByPeriod.computeIfAbsent(period, _ -> new PeriodTotals(fleet.size()));
        cachedTotals.put(period, totals);
      }
      return totals;
    }
  }
}
