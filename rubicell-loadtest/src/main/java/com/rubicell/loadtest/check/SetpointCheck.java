package com.rubicell.loadtest.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.check.RegionTimeline.ColumnState;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.model.csv.FleetRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks each setpoint that a battery received against the published journal (P1) and against the
 * times at which the operator received acknowledgements (P2).
 */
final class SetpointCheck {

  private final List<FleetRow> fleet;
  private final CheckOptions options;
  private final Violations violations;
  private final int[] offsetsByRow;
  private final Map<String, RegionTimeline> timelines;
  private final RegionTimeline[] timelinesByRow;
  private final @Nullable ColumnState[] activeColumns;
  private final long[] lastAppliedIndexes;
  private final boolean[] wasConnected;
  private final boolean[] wasDisconnected;

  SetpointCheck(
      List<FleetRow> fleet,
      List<InstructionRecord> records,
      PublishedJournal journal,
      AcknowledgedSpans spans,
      CheckOptions options,
      Violations violations) {
    this.fleet = fleet;
    this.options = options;
    this.violations = violations;
    offsetsByRow = journal.offsetsByRow();
    timelines = RegionTimeline.createTimelines(journal, records, spans);
    timelinesByRow =
        fleet.stream()
            .map(row -> timelines.computeIfAbsent(row.regionId(), _ -> new RegionTimeline()))
            .toArray(RegionTimeline[]::new);
    activeColumns = new ColumnState[fleet.size()];
    lastAppliedIndexes = new long[fleet.size()];
    wasConnected = new boolean[fleet.size()];
    wasDisconnected = new boolean[fleet.size()];
  }

  /** Checks the histories of a workload that ended at {@code endNanos}, and adds their figures. */
  void checkHistories(Path historyDirectory, long endNanos, ObjectNode report) throws IOException {
    if (timelines.values().stream().anyMatch(RegionTimeline::hasFutureStart)) {
      BatteryHistoryReader.replayHistories(historyDirectory, FirstReceiptScan::new);
    }
    timelines.values().forEach(timeline -> timeline.computeSupersessionTimes(options));
    List<HistoryScan> scans =
        BatteryHistoryReader.replayHistories(historyDirectory, () -> new HistoryScan(endNanos));
    for (int row = 0; row < fleet.size(); row++) {
      scans.getFirst().recordIdle(row, endNanos);
      if (wasConnected[row] && !wasDisconnected[row] && offsetsByRow[row] != Integer.MAX_VALUE) {
        timelinesByRow[row].markConnected(offsetsByRow[row]);
      }
    }
    timelines.values().forEach(timeline -> timeline.checkDelivery(endNanos, violations));

    report
        .putObject("setpoints")
        .put("received", scans.stream().mapToLong(scan -> scan.receivedCount).sum())
        .put("applied", scans.stream().mapToLong(scan -> scan.appliedCount).sum())
        .put("continued", scans.stream().mapToLong(scan -> scan.continuedCount).sum());
    report.put(
        "hold_overrun_ms",
        scans.stream().mapToLong(scan -> scan.maxOverrunNanos).max().orElse(0) / 1_000_000);
  }

  private final class FirstReceiptScan implements BatteryRecorder {
    @Override
    public void recordSetpoint(
        int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
      ColumnState state = timelinesByRow[row].findColumn(entryIndex);
      if (state != null) {
        state.firstReceiptNanos.accumulate(timeNanos);
      }
    }

    @Override
    public void recordContinuation(
        int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {
      recordSetpoint(row, timeNanos, entryIndex, powerWatts, /* isApplied= */ true);
    }
  }

  /** Scans one history. Histories have disjoint rows, so scans share the per-row arrays. */
  private final class HistoryScan implements BatteryRecorder {
    private final long endNanos;
    private long receivedCount;
    private long appliedCount;
    private long continuedCount;
    private long maxOverrunNanos;

    HistoryScan(long endNanos) {
      this.endNanos = endNanos;
    }

    @Override
    public void recordConnected(int row, long timeNanos) {
      wasConnected[row] = true;
    }

    @Override
    public void recordDisconnected(int row, long timeNanos) {
      wasDisconnected[row] |= timeNanos < endNanos;
    }

    @Override
    public void recordSetpoint(
        int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
      receivedCount++;
      ColumnState state = timelinesByRow[row].findColumn(entryIndex);
      int offset = offsetsByRow[row];
      if (state == null
          || offset >= state.applied.length
          || state.column.initialWatts()[offset] != powerWatts) {
        addViolation(
            Kind.P1_SETPOINT_NOT_JOURNALED,
            row,
            "received " + powerWatts + " W as entry " + entryIndex);
        return;
      }
      if (powerWatts > fleet.get(row).maxDischargeWatts()
          || -powerWatts > fleet.get(row).maxChargeWatts()) {
        addViolation(
            Kind.P1_WRONG_SPLIT,
            row,
            "received " + powerWatts + " W, beyond its rating, as entry " + entryIndex);
      }
      if (!isApplied) {
        return;
      }
      if (state.isProvisional()) {
        addViolation(
            Kind.P2_DISPLACED_START,
            row,
            "started the provisional setpoint of booking " + entryIndex);
      } else if (timeNanos > state.supersededNanos) {
        addViolation(
            Kind.P2_STALE_START,
            row,
            "started entry "
                + entryIndex
                + " "
                + (timeNanos - state.supersededNanos) / 1_000
                + " us after it was superseded");
      } else if (entryIndex < lastAppliedIndexes[row]) {
        addViolation(
            Kind.P2_STALE_START,
            row,
            "started entry " + entryIndex + " after entry " + lastAppliedIndexes[row]);
      }
      recordIdle(row, timeNanos);
      activeColumns[row] = state.column.holdsBattery(offset) ? state : null;
      lastAppliedIndexes[row] = entryIndex;
      if (!state.applied[offset]) {
        state.applied[offset] = true;
        appliedCount++;
      }
    }

    /**
     * A continuation starts nothing, so it may be late. Each entry's lease stays bounded as before.
     */
    @Override
    public void recordContinuation(
        int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {
      ColumnState state = timelinesByRow[row].findColumn(entryIndex);
      int offset = offsetsByRow[row];
      if (state == null
          || offset >= state.applied.length
          || activeColumns[row] == null
          || !state.column.holdsBattery(offset)
          || entryIndex <= lastAppliedIndexes[row]
          || powerWatts != previousWatts
          || powerWatts != state.column.initialWatts()[offset]
          || state.column.varying().get(offset)) {
        addViolation(
            Kind.P2_WRONG_CONTINUATION,
            row,
            "continued "
                + previousWatts
                + " W of entry "
                + lastAppliedIndexes[row]
                + " with "
                + powerWatts
                + " W as entry "
                + entryIndex);
        return;
      }
      recordIdle(row, timeNanos);
      activeColumns[row] = state;
      lastAppliedIndexes[row] = entryIndex;
      state.continued[offset] = true;
      continuedCount++;
    }

    @Override
    public void recordIdle(int row, long timeNanos) {
      ColumnState state = activeColumns[row];
      activeColumns[row] = null;
      if (state == null) {
        return;
      }
      long holdNanos = SECONDS.toNanos(options.settings().holdTimeoutSeconds());
      long overrunNanos = timeNanos - state.supersededNanos;
      maxOverrunNanos = Math.max(maxOverrunNanos, overrunNanos);
      if (overrunNanos > holdNanos) {
        addViolation(
            Kind.P2_LEASE_OVERRUN,
            row,
            "followed superseded entry "
                + state.column.entryIndex()
                + " for "
                + overrunNanos / 1_000_000
                + " ms");
      } else if (timeNanos - state.computeSpanEndNanos() > 2 * holdNanos
          && state.column.lastSegmentWatts()[offsetsByRow[row]] != 0) {
        // The first lease covers an outage. The next leader may renew it before it journals a stop.
        addViolation(
            Kind.P2_LEASE_OVERRUN,
            row,
            "followed entry "
                + state.column.entryIndex()
                + " for "
                + (timeNanos - state.computeSpanEndNanos()) / 1_000_000
                + " ms after its "
                + state.span);
      }
    }

    private void addViolation(Kind kind, int row, String description) {
      violations.add(
          kind,
          fleet.get(row).batteryId() + " in " + fleet.get(row).regionId() + " " + description);
    }
  }
}
