package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.SessionTable.EXAMINED;
import static com.rubicell.gateway.delivery.SessionTable.LIMITED;
import static com.rubicell.gateway.delivery.SessionTable.MONITORED;
import static com.rubicell.gateway.delivery.SessionTable.STEADY;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.List;

/** The sums over the reporting sessions of one region, collected during one second. */
final class RegionTotals {
  /** A gateway stops counting a battery that has left after 5 s of silence and one interval. */
  private static final int OVERLAP_MILLIS =
      SessionTiming.SILENCE_TIMEOUT_MILLIS + 3 * SessionTiming.STATUS_INTERVAL_MILLIS;

  private static final int OVERDUE_MILLIS = 3 * SessionTiming.STATUS_INTERVAL_MILLIS / 2;

  private static final int MAX_READING_AGE_SECONDS = 4;

  long meteredWatts;
  int reportingBatteryCount;
  long belowReserveWattHours;
  long aboveCapacityWattHours;

  /** Whether the remaining sessions are being examined, which must not start again. */
  boolean isCompleting;

  private final SessionTable table;
  private boolean hasLimits;
  private final List<RecentBatteries.Battery> recentBatteries = new ArrayList<>();
  private long deliveredWatts;
  private long storedWattHours;

  /** The sum of the readings' times of arrival. It may overflow, unlike the sum of their ages. */
  private long readingTimeSum;

  private final OutputTotals outputs = new OutputTotals();
  private final OutputTotals outdatedOutputs = new OutputTotals();

  RegionTotals(SessionTable table) {
    this.table = table;
    table.clearFlagsOfAllRows(EXAMINED | MONITORED | STEADY | LIMITED);
  }

  void addSession(BatterySession session, long inputMillis, long journalTimeMillis) {
    boolean hasReading = session.hasRecentReading(inputMillis);
    if (hasReading) {
      meteredWatts += session.meteredWatts;
      reportingBatteryCount++;
      storedWattHours += session.stateOfChargeWattHours;
      readingTimeSum += session.readingMillis;
    }
    if (RegionAvailability.isAvailable(table.states[session.row])) {
      long usableWattHours = session.getUsableWattHours();
      belowReserveWattHours += Math.max(0, -usableWattHours);
      aboveCapacityWattHours +=
          Math.max(0, usableWattHours - session.getEnrolment().capacityWattHours());
    }
    byte sessionLimits = session.getPowerLimits();
    if (sessionLimits != PowerLimits.NONE) {
      hasLimits = true;
      table.setFlags(session.row, LIMITED);
      table.powerLimits[session.row] = sessionLimits;
    }
    int outputWatts = 0;
    if (hasReading) {
      outputWatts = getInstructedWatts(session);
    } else if (session.state.hasAppliedLastSent()) {
      outputWatts = session.state.sent.computeWatts(journalTimeMillis);
    }
    deliveredWatts += outputWatts;
    int releasedWatts;
    if (hasReading && session.hasKnownCommand()) {
      table.setFlags(session.row, MONITORED);
      releasedWatts = outputs.addBattery(session.monitor, session.readingInstructionIndex != 0);
    } else if (!hasReading && inputMillis - session.onlineMillis < OVERLAP_MILLIS) {
      // The leader still counts this battery's home among the missing ones.
      releasedWatts = 0;
    } else {
      releasedWatts =
          outputs.addUnmeteredBattery(
              session.state.hasAppliedLastSent() || !session.hasKnownCommand());
    }
    // A reading may have waited in its socket while the battery moved to another gateway.
    boolean isOverdue =
        inputMillis - session.statusMillis > OVERDUE_MILLIS
            || (hasReading
                && (int) (journalTimeMillis / 1000) - session.readingSecond
                    > MAX_READING_AGE_SECONDS);
    if (isOverdue || inputMillis - session.onlineMillis < OVERLAP_MILLIS) {
      int readingWatts = hasReading ? session.meteredWatts : RecentBatteries.NO_READING;
      recentBatteries.add(
          new RecentBatteries.Battery(
              session.offset, readingWatts, outputWatts, releasedWatts, isOverdue));
    } else {
      table.setFlags(session.row, STEADY);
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

  private void addMonitoredSession(BatterySession session, OutputTotals target, long sign) {
    if (table.hasFlag(session.row, MONITORED)) {
      target.addBattery(session.monitor, session.readingInstructionIndex != 0);
      // The leader may subtract the values that recentBatteries has for any other.
      if (table.hasFlag(session.row, STEADY)) {
        meteredWatts += sign * session.meteredWatts;
        readingTimeSum += sign * session.readingMillis;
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

  private long computeReadingTimeMillis(GatewayClock clock) {
    long nowMillis = clock.getNowMillis();
    return reportingBatteryCount == 0
        ? 0
        : clock.getJournalTimeMillis(nowMillis)
            - (reportingBatteryCount * nowMillis - readingTimeSum) / reportingBatteryCount;
  }

  void publishTo(ReportSender reportSender, GatewayRegion region, GatewayClock clock) {
    int[] rows =
        hasLimits ? table.sortRowsByOffset(row -> table.hasFlag(row, LIMITED)) : new int[0];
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
            RecentBatteries.create(recentBatteries),
            storedWattHours,
            computeReadingTimeMillis(clock)),
        new OffsetValues(table.selectOffsets(rows), limits),
        table.selectOffsets(table.sortRowsByOffset(row -> table.hasFlag(row, STEADY))));
  }
}
