package com.rubicell.loadtest.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.model.csv.FleetRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long each battery waited for the power that the journal holds for it.
 *
 * <p>A wait exists whether or not a setpoint was sent, so no figure improves by leaving batteries
 * out. It ends when the battery applies that entry or a later one, or when it already does what a
 * later entry asks. A battery that is idle and stays idle does not wait.
 */
final class DeliveryMeasurement {
  private static final long DISCONNECTED = Long.MAX_VALUE;

  /**
   * A column that batteries must follow.
   *
   * @param dueNanos the instruction's acknowledgement, or the time of a re-split
   * @param expiryNanos the end of the column's instruction
   * @param measuredRecord the instruction, if this is its own entry and not part of the warm-up
   */
  private record Target(
      SetpointColumn column,
      long dueNanos,
      long expiryNanos,
      @Nullable InstructionRecord measuredRecord) {}

  /** One battery's progress through the targets of its region. */
  private static final class BatteryProgress {
    final List<Target> targets;
    final int offset;
    long oneWayDelayNanos;
    boolean hasOutage;

    /** The index in {@link #targets} of the first one that the battery has not reached. */
    int pendingIndex;

    /** The number of targets that the battery has reached at least once. */
    int reachedCount;

    /** Null while the battery is released. */
    @Nullable SetpointColumn followedColumn;

    long lastChangeNanos;
    long lapseNanos;
    long connectedNanos = DISCONNECTED;

    BatteryProgress(List<Target> targets, int offset) {
      this.targets = targets;
      this.offset = offset;
    }

    boolean needsSetpoint(SetpointColumn column) {
      boolean isHeld = column.holdsBattery(offset);
      if (followedColumn == null) {
        return isHeld;
      }
      return !isHeld
          || column.instructionIndex() != followedColumn.instructionIndex()
          || column.lastSegmentWatts()[offset] != followedColumn.lastSegmentWatts()[offset];
    }
  }

  private final BatteryProgress[] batteries;
  private final long endNanos;

  /** Waits that are open when the workload ends, at {@code endNanos}, count until then. */
  DeliveryMeasurement(
      Workload workload,
      List<InstructionRecord> records,
      PublishedJournal journal,
      boolean hasLinkDelay,
      long endNanos) {
    this.endNanos = endNanos;
    Map<String, List<Target>> targetsByRegion = listTargets(records, journal);
    batteries = new BatteryProgress[workload.fleet().size()];
    int[] connectionRows = workload.listConnectionRows();
    int roundTripMillis = 0;
    for (int row = 0; row < batteries.length; row++) {
      FleetRow battery = workload.fleet().get(row);
      if (hasLinkDelay && Arrays.binarySearch(connectionRows, row) >= 0) {
        roundTripMillis = battery.linkRoundTripMillis();
      }
      batteries[row] =
          new BatteryProgress(
              targetsByRegion.getOrDefault(battery.regionId(), List.of()),
              journal.offsetsByRow()[row]);
      batteries[row].oneWayDelayNanos = MILLISECONDS.toNanos(roundTripMillis) / 2;
    }
    for (Outage outage : workload.listEvents(Outage.class)) {
      for (int row : workload.selectOutageRows(outage)) {
        batteries[row].hasOutage = true;
      }
    }
  }

  void addFigures(Path historyDirectory, ObjectNode report) throws IOException {
    var total = new HistoryScan();
    for (HistoryScan scan :
        BatteryHistoryReader.replayHistories(historyDirectory, HistoryScan::new)) {
      total.deliveries.addAll(scan.deliveries);
      total.regionalDeliveries.addAll(scan.regionalDeliveries);
      total.fleetWideDeliveries.addAll(scan.fleetWideDeliveries);
      total.maxWaitNanos = Math.max(total.maxWaitNanos, scan.maxWaitNanos);
    }
    for (BatteryProgress battery : batteries) {
      total.endSatisfiedWaits(battery, endNanos);
      total.endWaits(battery, battery.targets.size(), endNanos);
    }
    report.set("delivery_ms", total.deliveries.toJson());
    ObjectNode beyondLink = report.putObject("delivery_beyond_link_ms");
    beyondLink.set("regional", total.regionalDeliveries.toJson());
    beyondLink.set("fleet_wide", total.fleetWideDeliveries.toJson());
    report.put("max_setpoint_wait_ms", total.maxWaitNanos / 1_000_000);
  }

  private static Map<String, List<Target>> listTargets(
      List<InstructionRecord> records, PublishedJournal journal) {
    Map<Long, InstructionRecord> recordsByIndex = RegionTimeline.indexAcceptedRecords(records);
    Map<String, List<Target>> targetsByRegion = new HashMap<>();
    for (SetpointColumn column : journal.columns()) {
      InstructionRecord record = recordsByIndex.get(column.instructionIndex());
      boolean isResplit = column.entryIndex() != column.instructionIndex();
      // A booking's own setpoints are never sent; a re-split starts it.
      if (record != null && (isResplit || record.instruction().startDelayMillis() == 0)) {
        targetsByRegion
            .computeIfAbsent(column.regionId(), _ -> new ArrayList<>())
            .add(
                new Target(
                    column,
                    isResplit ? MILLISECONDS.toNanos(column.timeMillis()) : record.answeredNanos(),
                    record.computeEndNanos(),
                    isResplit || !record.isMeasured() ? null : record));
      }
    }
    return targetsByRegion;
  }

  /** Scans one history. Histories have disjoint rows, so scans share {@link #batteries}. */
  private final class HistoryScan implements BatteryRecorder {
    private final Latencies deliveries = new Latencies();
    private final Latencies regionalDeliveries = new Latencies();
    private final Latencies fleetWideDeliveries = new Latencies();
    private long maxWaitNanos;

    @Override
    public void recordConnected(int row, long timeNanos) {
      batteries[row].connectedNanos = timeNanos;
    }

    @Override
    public void recordDisconnected(int row, long timeNanos) {
      if (timeNanos >= endNanos) {
        return;
      }
      BatteryProgress battery = batteries[row];
      endSatisfiedWaits(battery, timeNanos);
      if (battery.pendingIndex < battery.targets.size()) {
        Target target = battery.targets.get(battery.pendingIndex);
        recordConnectedWait(battery, target, limitToExpiry(battery, target, timeNanos));
      }
      battery.connectedNanos = DISCONNECTED;
    }

    @Override
    public void recordSetpoint(
        int row, long timeNanos, long entryIndex, int powerWatts, boolean isApplied) {
      if (!isApplied || timeNanos >= endNanos) {
        return;
      }
      BatteryProgress battery = batteries[row];
      endSatisfiedWaits(battery, timeNanos);
      int index = findTarget(battery, entryIndex);
      if (index >= 0) {
        endWaits(battery, index + 1, timeNanos);
        SetpointColumn column = battery.targets.get(index).column();
        if (column.holdsBattery(battery.offset)) {
          battery.followedColumn = column;
          battery.lastChangeNanos = timeNanos;
        } else {
          stopBattery(battery, timeNanos);
        }
      }
    }

    @Override
    public void recordContinuation(
        int row, long timeNanos, long entryIndex, int previousWatts, int powerWatts) {
      recordSetpoint(row, timeNanos, entryIndex, powerWatts, /* isApplied= */ true);
    }

    @Override
    public void recordIdle(int row, long timeNanos) {
      BatteryProgress battery = batteries[row];
      if (battery.followedColumn == null || timeNanos >= endNanos) {
        return;
      }
      endSatisfiedWaits(battery, timeNanos);
      stopBattery(battery, timeNanos);
      boolean isUpToDate =
          battery.pendingIndex == battery.targets.size()
              || battery.targets.get(battery.pendingIndex).dueNanos() > timeNanos;
      if (isUpToDate) {
        // If its lease has lapsed, the battery waits for its current target again.
        battery.pendingIndex--;
        battery.lapseNanos = timeNanos;
      }
    }

    /**
     * A stop also serves the newer entries that release the battery and were submitted before it.
     */
    private void stopBattery(BatteryProgress battery, long timeNanos) {
      int endIndex = battery.pendingIndex;
      for (; endIndex < battery.targets.size(); endIndex++) {
        Target target = battery.targets.get(endIndex);
        InstructionRecord record = target.measuredRecord();
        if (target.column().holdsBattery(battery.offset)
            || (record == null ? target.dueNanos() : record.scheduledNanos()) > timeNanos) {
          break;
        }
      }
      endWaits(battery, endIndex, timeNanos);
      battery.followedColumn = null;
      battery.lastChangeNanos = timeNanos;
    }

    /** Ends the waits up to each target that is due by {@code timeNanos} and needs no setpoint. */
    private void endSatisfiedWaits(BatteryProgress battery, long timeNanos) {
      for (int index = battery.pendingIndex; index < battery.targets.size(); index++) {
        Target target = battery.targets.get(index);
        if (target.dueNanos() > timeNanos) {
          return;
        }
        if (!battery.needsSetpoint(target.column())) {
          endWaits(battery, index + 1, Math.max(battery.lastChangeNanos, target.dueNanos()));
        }
      }
    }

    /** Ends the waits for all targets before {@code endIndex}. */
    private void endWaits(BatteryProgress battery, int endIndex, long timeNanos) {
      for (; battery.pendingIndex < endIndex; battery.pendingIndex++) {
        Target target = battery.targets.get(battery.pendingIndex);
        if (battery.needsSetpoint(target.column())) {
          long waitEndNanos = limitToExpiry(battery, target, timeNanos);
          recordConnectedWait(battery, target, waitEndNanos);
          InstructionRecord record = target.measuredRecord();
          if (record != null && battery.pendingIndex >= battery.reachedCount) {
            recordDelivery(battery, record, waitEndNanos);
          }
        }
      }
      battery.reachedCount = Math.max(battery.reachedCount, endIndex);
    }

    private void recordConnectedWait(BatteryProgress battery, Target target, long timeNanos) {
      long startNanos =
          Math.max(target.dueNanos(), Math.max(battery.connectedNanos, battery.lapseNanos));
      maxWaitNanos = Math.max(maxWaitNanos, timeNanos - startNanos);
    }

    private void recordDelivery(BatteryProgress battery, InstructionRecord record, long timeNanos) {
      if (battery.hasOutage && battery.connectedNanos > record.scheduledNanos()) {
        return; // The workload itself had disconnected the battery.
      }
      long nanos = timeNanos - record.scheduledNanos();
      deliveries.recordNanos(nanos);
      (record.instruction().regionIds().isEmpty() ? fleetWideDeliveries : regionalDeliveries)
          .recordNanos(nanos - battery.oneWayDelayNanos);
    }
  }

  /** An idle battery stops waiting when the instruction ends. */
  private static long limitToExpiry(BatteryProgress battery, Target target, long timeNanos) {
    return battery.followedColumn == null
        ? Math.min(timeNanos, Math.max(battery.lastChangeNanos, target.expiryNanos()))
        : timeNanos;
  }

  /**
   * Searches from the pending target, which is nearly always close. Returns -1 for an unknown
   * entry.
   */
  private static int findTarget(BatteryProgress battery, long entryIndex) {
    List<Target> targets = battery.targets;
    int index = battery.pendingIndex - 1;
    while (index + 1 < targets.size()
        && targets.get(index + 1).column().entryIndex() <= entryIndex) {
      index++;
    }
    while (index >= 0 && targets.get(index).column().entryIndex() != entryIndex) {
      index--;
    }
    return index;
  }
}
