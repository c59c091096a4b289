package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.check.PowerTrace.Segment;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.RestrictionHistory;
import com.rubicell.loadtest.workload.ScheduledRestriction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Restriction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks each restriction, while it is guaranteed, against the batteries' own histories. */
final class RestrictionCheck implements BatteryRecorder {
  /** Covers the rounding of the sums, and is less than the least possible excess. */
  private static final double TOLERANCE_WATTS = 0.5;

  private final Workload workload;
  private final Violations violations;
  private final @Nullable PowerTrace[] traceByRow;
  private final Map<String, List<PowerTrace>> tracesByZoneId = new HashMap<>();
  private final Map<String, List<PowerTrace>> tracesByBatteryId = new HashMap<>();

  /** A release is a setpoint of 0 W that lasts until its deadline. */
  private final long maxReleaseNanos;

  private double maxLimitShare;

  /** From {@code timeNanos}, a sum of powers changes by a step and in its slope. */
  private record Change(long timeNanos, double watts, double slope) {}

  RestrictionCheck(Workload workload, int deliveryWindowMillis, Violations violations) {
    maxReleaseNanos = (deliveryWindowMillis + 1) * 1_000_000L;
    this.workload = workload;
    this.violations = violations;
    for (ScheduledRestriction row : workload.restrictions()) {
      if (!row.restriction().zoneId().isEmpty()) {
        tracesByZoneId.put(row.restriction().zoneId(), new ArrayList<>());
      }
      row.restriction().batteryIds().forEach(id -> tracesByBatteryId.put(id, new ArrayList<>(1)));
    }
    traceByRow = new PowerTrace[workload.fleet().size()];
    for (int index = 0; index < traceByRow.length; index++) {
      FleetRow row = workload.fleet().get(index);
      addTrace(index, tracesByZoneId.get(row.zoneId().orElse("")));
      addTrace(index, tracesByBatteryId.get(row.batteryId()));
    }
  }

  private void addTrace(int row, @Nullable List<PowerTrace> traces) {
    if (traces != null) {
      PowerTrace trace = Objects.requireNonNullElseGet(traceByRow[row], PowerTrace::new);
      traceByRow[row] = trace;
      traces.add(trace);
    }
  }

  /**
   * Checks a workload that ran from {@code startNanos} to {@code endNanos}, and adds its figures.
   */
  void checkHistories(Path historyDirectory, long startNanos, long endNanos, ObjectNode report)
      throws IOException {
    RestrictionHistory history = RestrictionHistory.read(historyDirectory);
    // Histories have disjoint rows, so their threads share this recorder.
    BatteryHistoryReader.replayHistories(historyDirectory, () -> this);
    Arrays.stream(traceByRow)
        .filter(Objects::nonNull)
        .forEach(trace -> trace.endSetpoint(endNanos));
    int checkedCount = 0;
    for (ScheduledRestriction row : workload.restrictions()) {
      Restriction restriction = row.createRestriction(startNanos / 1_000_000);
      String refusal = history.refusalById().get(restriction.restrictionId());
      if (refusal != null) {
        violations.add(Kind.R1_REFUSED, restriction.restrictionId() + " was not added: " + refusal);
        continue;
      }
      long fromNanos =
          1_000_000
              * Objects.requireNonNull(
                  history.guaranteedMillisById().get(restriction.restrictionId()));
      long toNanos = Math.min(endNanos, 1_000_000 * restriction.endMillis());
      if (fromNanos < toNanos) {
        checkedCount++;
        if (!restriction.zoneId().isEmpty()) {
          checkTraces(restriction, restriction.zoneId(), tracesByZoneId, fromNanos, toNanos);
        }
        restriction
            .batteryIds()
            .forEach(id -> checkTraces(restriction, id, tracesByBatteryId, fromNanos, toNanos));
      }
    }
    var answers = new Latencies();
    history.answerNanos().forEach(answers::recordNanos);
    report
        .putObject("restrictions")
        .put("added", history.guaranteedMillisById().size())
        .put("checked", checkedCount)
        .put("max_use_percent", Math.round(1000 * maxLimitShare) / 10.0)
        .set("answer_ms", answers.toJson());
  }

  private void checkTraces(
      Restriction restriction,
      String subjectId,
      Map<String, List<PowerTrace>> tracesById,
      long fromNanos,
      long toNanos) {
    List<Segment> segments =
        tracesById.getOrDefault(subjectId, List.of()).stream()
            .flatMap(trace -> trace.getSegments().stream())
            .filter(segment -> segment.startNanos() < toNanos && fromNanos < segment.endNanos())
            .filter(
                segment ->
                    segment.startWatts() != 0
                        || segment.endWatts() != 0
                        || segment.endNanos() - segment.startNanos() > maxReleaseNanos)
            .toList();
    String prefix = subjectId + " under " + restriction.restrictionId();
    if (restriction.isOptOut() && !segments.isEmpty()) {
      violations.add(
          Kind.R1_OPT_OUT_IGNORED, prefix + " followed a setpoint: " + segments.getFirst());
      return;
    }
    for (int sign : new int[] {1, -1}) {
      Optional<Integer> limit =
          sign > 0 ? restriction.maxExportWatts() : restriction.maxImportWatts();
      if (limit.isPresent()) {
        double peakWatts = computePeakWatts(segments, sign, fromNanos, toNanos);
        maxLimitShare = Math.max(maxLimitShare, peakWatts / Math.max(1, limit.get()));
        if (peakWatts > limit.get() + TOLERANCE_WATTS) {
          violations.add(
              Kind.R1_LIMIT_EXCEEDED,
              prefix
                  + " followed "
                  + Math.round(sign * peakWatts)
                  + " W, beyond the limit of "
                  + limit.get()
                  + " W");
        }
      }
    }
  }

  /** Returns the greatest sum of the segments that have {@code sign}, as a magnitude. */
  private static double computePeakWatts(
      List<Segment> segments, int sign, long fromNanos, long toNanos) {
    List<Change> changes = new ArrayList<>();
    for (Segment segment : segments) {
      if (sign * (segment.startWatts() + segment.endWatts()) > 0) {
        long startNanos = Math.max(fromNanos, segment.startNanos());
        long endNanos = Math.min(toNanos, segment.endNanos());
        double slope = sign * segment.computeSlope();
        changes.add(new Change(startNanos, sign * segment.computeWatts(startNanos), slope));
        changes.add(new Change(endNanos, -sign * segment.computeWatts(endNanos), -slope));
      }
    }
    // At one time, a battery's old setpoint ends before its new one starts.
    changes.sort(Comparator.comparingLong(Change::timeNanos).thenComparingDouble(Change::watts));
    double watts = 0;
    double slope = 0;
    double peakWatts = 0;
    long timeNanos = fromNanos;
    for (Change change : changes) {
      watts += slope * (change.timeNanos() - timeNanos);
      peakWatts = Math.max(peakWatts, Math.max(watts, watts + change.watts()));
      watts += change.watts();
      slope += change.slope();
      timeNanos = change.timeNanos();
    }
    return peakWatts;
  }

  @Override
  public void recordSetpoint(
      int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
    PowerTrace trace = traceByRow[row];
    if (trace != null && isApplied) {
      trace.startSetpoint(timeNanos, powerWatts);
    }
  }

  @Override
  public void recordProfilePoint(int row, long timeNanos, int powerWatts) {
    PowerTrace trace = traceByRow[row];
    if (trace != null) {
      trace.addPoint(timeNanos, powerWatts);
    }
  }

  @Override
  public void recordContinuation(
      int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {
    recordSetpoint(row, timeNanos, entryIndex, powerWatts, /* isApplied= */ true);
  }

  @Override
  public void recordIdle(int row, long timeNanos) {
    PowerTrace trace = traceByRow[row];
    if (trace != null) {
      trace.endSetpoint(timeNanos);
    }
  }
}
