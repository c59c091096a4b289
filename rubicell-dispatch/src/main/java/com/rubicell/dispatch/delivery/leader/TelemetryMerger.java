package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Sums the gateways' recent summaries, and counts a battery that two of them cover once. */
final class TelemetryMerger {
  private TelemetryMerger() {}

  static RegionTelemetry mergeSummaries(int regionIndex, Collection<GatewayFeed> feeds) {
    long meteredWatts = 0;
    int batteryCount = 0;
    RegionOutput output = RegionOutput.ZERO;
    List<GatewayFeed.RegionCoverage> coverages = new ArrayList<>();
    for (GatewayFeed feed : feeds) {
      if (feed.hasRecentSummaries()) {
        GatewayReport.RegionSummary summary = feed.getSummary(regionIndex);
        meteredWatts += summary.meteredWatts();
        batteryCount += summary.reportingBatteryCount();
        output = output.add(summary.output());
        feed.findCoverage(regionIndex).ifPresent(coverages::add);
      }
    }
    var countedOffsets = new BitSet();
    coverages.forEach(coverage -> countedOffsets.or(coverage.steadyOffsets()));
    long duplicateWatts = 0;
    for (boolean isOverdue : new boolean[] {false, true}) {
      for (GatewayFeed.RegionCoverage coverage : coverages) {
        GatewayReport.Coverage report = coverage.report();
        BitSet overdueRows = BitSet.valueOf(report.overdueRows());
        for (int row = 0; row < report.recentOffsets().length; row++) {
          if (overdueRows.get(row) != isOverdue) {
            continue;
          }
          if (countedOffsets.get(report.recentOffsets()[row])) {
            duplicateWatts += report.deliveredWatts()[row];
            if (report.meteredWatts()[row] != GatewayReport.Coverage.NO_READING) {
              meteredWatts -= report.meteredWatts()[row];
              batteryCount--;
            }
          }
          countedOffsets.set(report.recentOffsets()[row]);
        }
      }
    }
    // The trim uses only ratios of the output's other sums.
    return new RegionTelemetry(
        regionIndex,
        meteredWatts,
        batteryCount,
        output.add(new RegionOutput(-duplicateWatts, 0, 0, 0, RegionOutput.Response.ZERO)));
  }
}
