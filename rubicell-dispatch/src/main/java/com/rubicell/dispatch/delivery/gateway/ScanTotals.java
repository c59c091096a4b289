package com.rubicell.dispatch.delivery.gateway;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.model.dispatch.PowerLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** The sums over the reporting sessions of one region, collected during one scan. */
final class ScanTotals {
  long meteredWatts;
  int reportingBatteryCount;

  private final IntArrayList limitedOffsets = new IntArrayList();
  private final ByteArrayOutputStream limits = new ByteArrayOutputStream();
  private long deliveredWatts;
  private long commandedWatts;
  private long lossWatts;
  private long provisionalLossWatts;

  /** Adds a session whose offset is above all earlier ones. */
  void addSession(BatterySession session, long journalTimeMillis) {
    meteredWatts += session.meteredWatts;
    reportingBatteryCount++;
    byte sessionLimits = session.getPowerLimits();
    if (sessionLimits != PowerLimits.NONE) {
      limitedOffsets.add(session.offset);
      limits.write(sessionLimits);
    }
    int setpointWatts =
        session.appliedIndex == 0 ? 0 : session.sent.computeWatts(journalTimeMillis);
    if (!session.hasRecentReading()) {
      deliveredWatts += session.hasAppliedLastSent() ? setpointWatts : 0;
    } else if (session.readingInstructionIndex != 0) {
      deliveredWatts += session.meteredWatts;
    }
    commandedWatts += Math.abs((long) setpointWatts);
    if (session.monitor.isProvisional()) {
      provisionalLossWatts += session.monitor.estimateLossWatts(setpointWatts);
    } else {
      lossWatts += session.monitor.estimateLossWatts(setpointWatts);
    }
  }

  RegionOutput getOutput() {
    return new RegionOutput(deliveredWatts, commandedWatts, lossWatts, provisionalLossWatts);
  }

  GatewayReport.Limits getLimits() {
    return new GatewayReport.Limits(limitedOffsets.toIntArray(), limits.toByteArray());
  }

  boolean hasSameLimits(ScanTotals other) {
    return limitedOffsets.equals(other.limitedOffsets)
        && Arrays.equals(limits.toByteArray(), other.limits.toByteArray());
  }
}
