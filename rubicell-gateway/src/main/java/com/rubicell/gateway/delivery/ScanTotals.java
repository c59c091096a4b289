package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.delivery.message.ReportSender;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** The sums over the reporting sessions of one region, collected during one scan. */
final class ScanTotals {
  /** A gateway stops counting a battery that has left after 5 s of silence and one scan. */
  private static final int OVERLAP_MILLIS = 8000;

  private static final int OVERDUE_MILLIS = 1500;

  long meteredWatts;
  int reportingBatteryCount;
  long belowReserveWattHours;
  long aboveCapacityWattHours;

  private final IntArrayList limitedOffsets = new IntArrayList();
  private final ByteArrayOutputStream limits = new ByteArrayOutputStream();
  private final IntArrayList steadyOffsets = new IntArrayList();
  private final List<GatewayReport.RecentBattery> recentBatteries = new ArrayList<>();
  private long deliveredWatts;
  private final OutputTotals outputs = new OutputTotals();

  /** Adds a session whose offset is above all earlier ones. */
  void addSession(BatterySession session, long inputMillis, long journalTimeMillis) {
    boolean hasReading = session.hasRecentReading(inputMillis);
    if (hasReading) {
      meteredWatts += session.meteredWatts;
      reportingBatteryCount++;
    }
    if (RegionAvailability.isAvailable(session.region.stateByOffset[session.offset])) {
      long usableWattHours = session.getUsableWattHours();
      belowReserveWattHours += Math.max(0, -usableWattHours);
      aboveCapacityWattHours +=
          Math.max(0, usableWattHours - session.getEnrolment().capacityWattHours());
    }
    byte sessionLimits = session.getPowerLimits();
    if (sessionLimits != PowerLimits.NONE) {
      limitedOffsets.add(session.offset);
      limits.write(sessionLimits);
    }
    int outputWatts = 0;
    if (!hasReading) {
      outputWatts = session.hasAppliedLastSent() ? session.sent.computeWatts(journalTimeMillis) : 0;
    } else if (session.readingInstructionIndex != 0) {
      outputWatts = session.hasKnownCommand() ? session.monitor.outputWatts : session.meteredWatts;
    }
    deliveredWatts += outputWatts;
    boolean isOverdue = inputMillis - session.statusMillis > OVERDUE_MILLIS;
    if (isOverdue || inputMillis - session.onlineMillis < OVERLAP_MILLIS) {
      int readingWatts = hasReading ? session.meteredWatts : GatewayReport.RecentBattery.NO_READING;
      recentBatteries.add(
          new GatewayReport.RecentBattery(session.offset, readingWatts, outputWatts, isOverdue));
    } else {
      steadyOffsets.add(session.offset);
    }
    if (hasReading && session.hasKnownCommand()) {
      outputs.addBattery(session.monitor, session.readingInstructionIndex != 0);
    } else {
      outputs.addUnmeteredBattery(session.hasAppliedLastSent() || !session.hasKnownCommand());
    }
  }

  RegionOutput getOutput() {
    return outputs.createOutput(deliveredWatts);
  }

  void publishTo(ReportSender reportSender, int regionIndex) {
    reportSender.setScan(
        new GatewayReport.RegionSummary(
            regionIndex,
            meteredWatts,
            reportingBatteryCount,
            getOutput(),
            belowReserveWattHours,
            aboveCapacityWattHours,
            recentBatteries),
        new OffsetValues(limitedOffsets.toIntArray(), limits.toByteArray()),
        steadyOffsets.toIntArray());
  }
}
