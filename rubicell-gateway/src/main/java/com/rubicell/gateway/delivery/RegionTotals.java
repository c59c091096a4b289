package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The sums over the reporting sessions of one region, collected during one second. */
final class RegionTotals {
  /** A gateway stops counting a battery that has left after 5 s of silence and one interval. */
  private static final int OVERLAP_MILLIS =
      SessionTiming.SILENCE_TIMEOUT_MILLIS + 3 * SessionTiming.STATUS_INTERVAL_MILLIS;

  private static final int OVERDUE_MILLIS = 3 * SessionTiming.STATUS_INTERVAL_MILLIS / 2;

  long meteredWatts;
  int reportingBatteryCount;
  long belowReserveWattHours;
  long aboveCapacityWattHours;

  /** The sessions that are included, or that were examined and found offline. */
  final BitSet examinedRows = new BitSet();

  /** Whether the remaining sessions are being examined, which must not start again. */
  boolean isCompleting;

  private final BitSet limitedRows = new BitSet();
  private final BitSet steadyRows = new BitSet();
  private final List<RecentBatteries.Battery> recentBatteries = new ArrayList<>();
  private long deliveredWatts;
  private final OutputTotals outputs = new OutputTotals();
  private final OutputTotals outdatedOutputs = new OutputTotals();
  private final BitSet monitoredRows = new BitSet();

  void addSession(BatterySession session, long inputMillis, long journalTimeMillis) {
    boolean hasReading = session.hasRecentReading(inputMillis);
    if (hasReading) {
      meteredWatts += session.meteredWatts;
      reportingBatteryCount++;
    }
    if (RegionAvailability.isAvailable(session.region.table.states[session.row])) {
      long usableWattHours = session.getUsableWattHours();
      belowReserveWattHours += Math.max(0, -usableWattHours);
      aboveCapacityWattHours +=
          Math.max(0, usableWattHours - session.getEnrolment().capacityWattHours());
    }
    byte sessionLimits = session.getPowerLimits();
    if (sessionLimits != PowerLimits.NONE) {
      limitedRows.set(session.row);
      session.region.table.powerLimits[session.row] = sessionLimits;
    }
    int outputWatts = 0;
    if (hasReading) {
      outputWatts = getInstructedWatts(session);
    } else if (session.state.hasAppliedLastSent()) {
      outputWatts = session.state.sent.computeWatts(journalTimeMillis);
    }
    deliveredWatts += outputWatts;
    boolean isOverdue = inputMillis - session.statusMillis > OVERDUE_MILLIS;
    if (isOverdue || inputMillis - session.onlineMillis < OVERLAP_MILLIS) {
      int readingWatts = hasReading ? session.meteredWatts : RecentBatteries.NO_READING;
      recentBatteries.add(
          new RecentBatteries.Battery(session.offset, readingWatts, outputWatts, isOverdue));
    } else {
      steadyRows.set(session.row);
    }
    if (hasReading && session.hasKnownCommand()) {
      monitoredRows.set(session.row);
      outputs.addBattery(session.monitor, session.readingInstructionIndex != 0);
    } else {
      outputs.addUnmeteredBattery(session.state.hasAppliedLastSent() || !session.hasKnownCommand());
    }
  }

  /**
   * Call this before, and {@link #endMonitorChange} after, each change of a session's monitor. The
   * sums must describe one moment, or a rotation could count only one of its two batteries as held.
   */
  void beginMonitorChange(BatterySession session) {
    addMonitoredSession(session, outdatedOutputs, -1);
  }

  void endMonitorChange(BatterySession session) {
    addMonitoredSession(session, outputs, 1);
  }

  /** Returns the totals to continue with once the row's session has ended. */
  RegionTotals removeSession(int row) {
    monitoredRows.clear(row);
    // Not every sum can drop one battery, so the other sessions are examined again.
    return examinedRows.get(row) && !isCompleting ? new RegionTotals() : this;
  }

  private void addMonitoredSession(BatterySession session, OutputTotals target, long sign) {
    if (monitoredRows.get(session.row)) {
      target.addBattery(session.monitor, session.readingInstructionIndex != 0);
      // The leader may subtract the values that recentBatteries has for any other.
      if (steadyRows.get(session.row)) {
        meteredWatts += sign * session.meteredWatts;
        deliveredWatts += sign * getInstructedWatts(session);
      }
    }
  }

  private static int getInstructedWatts(BatterySession session) {
    if (session.readingInstructionIndex == 0) {
      return 0;
    }
    return session.hasKnownCommand() ? session.monitor.outputWatts : session.meteredWatts;
  }

  private RegionOutput getOutput() {
    return outputs.createOutput(deliveredWatts).subtract(outdatedOutputs.createOutput(0));
  }

  void publishTo(ReportSender reportSender, GatewayRegion region) {
    SessionTable table = region.table;
    int[] rows = table.sortRowsByOffset(limitedRows);
    byte[] limits = new byte[rows.length];
    for (int index = 0; index < rows.length; index++) {
      limits[index] = table.powerLimits[rows[index]];
    }
    reportSender.setScan(
        new GatewayReport.RegionSummary(
            region.regionIndex,
            meteredWatts,
            reportingBatteryCount,
            getOutput(),
            belowReserveWattHours,
            aboveCapacityWattHours,
            RecentBatteries.create(recentBatteries)),
        new OffsetValues(table.selectOffsets(rows), limits),
        table.selectOffsets(table.sortRowsByOffset(steadyRows)));
  }
}
