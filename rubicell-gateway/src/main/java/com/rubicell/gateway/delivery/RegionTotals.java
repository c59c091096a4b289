package com.rubicell.gateway.delivery;

import static com.rubicell.gateway.delivery.SessionTable.AWAITS_OWN_USE;
import static com.rubicell.gateway.delivery.SessionTable.EXAMINED;
import static com.rubicell.gateway.delivery.SessionTable.LIMITED;
import static com.rubicell.gateway.delivery.SessionTable.MONITORED;
import static com.rubicell.gateway.delivery.SessionTable.STEADY;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The sums over the reporting sessions of one region, collected during one second. */
final class RegionTotals {
  /** A gateway stops counting a battery that has left after 5 s of silence and one interval. */
  private static final int OVERLAP_MILLIS =
      SessionTiming.SILENCE_TIMEOUT_MILLIS + 3 * SessionTiming.STATUS_INTERVAL_MILLIS;

  private static final int OVERDUE_MILLIS = 3 * SessionTiming.STATUS_INTERVAL_MILLIS / 2;

  private static final int MAX_READING_AGE_SECONDS = 4;

  /** Each own use is repeated this often, for small changes. */
  private static final int OWN_USE_INTERVAL_SECONDS = 30;

  /** A change of own use by this fraction, and by the least setpoint, is reported at once. */
  private static final int OWN_USE_STEP_DIVISOR = 8;

  /** A change by that fraction of such a step is reported within this time. */
  private static final int SMALL_STEP_INTERVAL_SECONDS = 5;

  long meteredWatts;
  int reportingBatteryCount;
  long belowReserveWattHours;
  long aboveCapacityWattHours;

  /** Whether the remaining sessions are being examined, which must not start again. */
  boolean isCompleting;

  private final SessionTable table;
  private boolean hasLimits;
  private final List<RecentBatteries.Battery> recentBatteries = new ArrayList<>();
  private final IntArrayList ownUseRows = new IntArrayList();
  private long deliveredWatts;
  private long uninstructedWatts;
  private long homeWatts;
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
      storedWattHours += session.hasPossibleCharge() ? session.stateOfChargeWattHours : 0;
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
    boolean isMonitored = hasReading && session.hasKnownCommand();
    if (isMonitored) {
      table.setFlags(session.row, MONITORED);
      outputs.addBattery(session.monitor);
    }
    int sessionUninstructedWatts = isMonitored ? getUninstructedWatts(session) : 0;
    int sessionHomeWatts = isMonitored ? OutputTotals.getHomeWatts(session.monitor) : 0;
    uninstructedWatts += sessionUninstructedWatts;
    homeWatts += sessionHomeWatts;
    // A reading that is not monitored follows another gateway's setpoint.
    byte state =
        isMonitored
            ? OutputTotals.getOwnUseState(session.monitor)
            : hasReading || session.state.hasAppliedLastSent()
                ? OwnUseState.HELD
                : OwnUseState.UNMETERED;
    table.ownUseStates[session.row] = state;

    // A reading may have waited in its socket while the battery moved to another gateway.
    boolean isOverdue =
        inputMillis - session.statusMillis > OVERDUE_MILLIS
            || (hasReading
                && (int) (journalTimeMillis / 1000) - session.readingSecond
                    > MAX_READING_AGE_SECONDS);
    if (table.hasFlag(session.row, AWAITS_OWN_USE)) {
      if (session.monitor.hasHomePower) {
        table.reportedOwnUse[session.row] = session.monitor.homeWatts;
      }
      ownUseRows.add(session.row);
    } else if (isMonitored && !isOverdue) {
      addOwnUseIfDue(session, journalTimeMillis);
    }
    if (isOverdue || inputMillis - session.onlineMillis < OVERLAP_MILLIS) {
      int readingWatts = hasReading ? session.meteredWatts : RecentBatteries.NO_READING;
      recentBatteries.add(
          new RecentBatteries.Battery(
              session.offset,
              readingWatts,
              outputWatts,
              sessionUninstructedWatts,
              sessionHomeWatts,
              state,
              isOverdue));
    } else {
      table.setFlags(session.row, STEADY);
    }
  }

  private void addOwnUseIfDue(BatterySession session, long journalTimeMillis) {
    ResponseMonitor monitor = session.monitor;
    long phase = journalTimeMillis / 1000 + session.offset;
    long stepWatts =
        Math.max(ResponseMonitor.MIN_WATTS, Math.abs(monitor.homeWatts) / OWN_USE_STEP_DIVISOR);
    if (phase % SMALL_STEP_INTERVAL_SECONDS == 0) {
      stepWatts /= OWN_USE_STEP_DIVISOR;
    }
    // The first value is far from OwnUseTable.UNKNOWN, and a held battery's value is final.
    long changeWatts = Math.abs((long) monitor.homeWatts - table.reportedOwnUse[session.row]);
    if (monitor.hasHomePower
        && (changeWatts >= (monitor.isHeld ? 1 : stepWatts)
            || phase % OWN_USE_INTERVAL_SECONDS == 0)) {
      table.reportedOwnUse[session.row] = monitor.homeWatts;
      ownUseRows.add(session.row);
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
      target.addBattery(session.monitor);
      // The leader may subtract the values that recentBatteries has for any other.
      if (table.hasFlag(session.row, STEADY)) {
        meteredWatts += sign * session.meteredWatts;
        readingTimeSum += sign * session.readingMillis;
        deliveredWatts += sign * getInstructedWatts(session);
        uninstructedWatts += sign * getUninstructedWatts(session);
        homeWatts += sign * OutputTotals.getHomeWatts(session.monitor);
        table.ownUseStates[session.row] = OutputTotals.getOwnUseState(session.monitor);
      }
    }
  }

  private static int getInstructedWatts(BatterySession session) {
    if (session.readingInstructionIndex == 0) {
      return 0;
    }
    return session.hasKnownCommand() ? session.monitor.outputWatts : session.meteredWatts;
  }

  private static int getUninstructedWatts(BatterySession session) {
    return session.readingInstructionIndex == 0 ? session.monitor.outputWatts : 0;
  }

  private RegionOutput getOutput() {
    return outputs
        .createOutput(deliveredWatts, uninstructedWatts, homeWatts)
        .subtract(outdatedOutputs.createOutput(0, 0, 0));
  }

  private long computeReadingTimeMillis(GatewayClock clock) {
    long nowMillis = clock.getNowMillis();
    return reportingBatteryCount == 0
        ? 0
        : clock.getJournalTimeMillis(nowMillis)
            - (reportingBatteryCount * nowMillis - readingTimeSum) / reportingBatteryCount;
  }

  void publishTo(ReportSender reportSender, GatewayRegion region, GatewayClock clock) {
    for (int index = 0; index < ownUseRows.size(); index++) {
      int row = ownUseRows.getInt(index);
      // This follows the interval's readings, any of which may show that the region has homes.
      if (table.hasFlag(row, AWAITS_OWN_USE)
          && table.reportedOwnUse[row] == OwnUseTable.UNKNOWN
          && !Objects.requireNonNull(table.findSession(row))
              .mayShowOwnUse(clock.getNowMillis() - clock.getInputLagMillis())) {
        table.reportedOwnUse[row] = OwnUseTable.NO_OUTPUT;
      }
      // A new session may have replaced the one that was examined, or have no value yet.
      if (table.reportedOwnUse[row] != OwnUseTable.UNKNOWN) {
        reportSender.addOwnUse(region.regionIndex, table.offsets[row], table.reportedOwnUse[row]);
        table.clearFlags(row, AWAITS_OWN_USE);
      }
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
        hasLimits ? selectValues(LIMITED, table.powerLimits) : OffsetValues.EMPTY,
        selectValues(STEADY, table.ownUseStates));
  }

  /** Returns the values of {@code column} in the rows that have {@code flag}. */
  private OffsetValues selectValues(int flag, byte[] column) {
    int[] rows = table.sortRowsByOffset(row -> table.hasFlag(row, flag));
    byte[] values = new byte[rows.length];
    for (int index = 0; index < rows.length; index++) {
      values[index] = column[rows[index]];
    }
    return new OffsetValues(table.selectOffsets(rows), values);
  }
}
