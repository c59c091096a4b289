package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.delivery.message.GatewayReport.RecentBattery;
import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Sums the gateways' recent summaries, and counts a battery that two of them cover once. */
final class TelemetryMerger {
  /**
   * Bounds the summaries that are read while every gateway reports once. Few gateways are merged
   * after each report, and 168 gateways in 330 regions three times a second.
   */
  private static final int MAX_SUMMARIES_PER_ROUND = 20_000;

  /**
   * What all gateways report of one region.
   *
   * @param overrun includes a silent gateway's last summary, since its batteries may be available
   * @param missedIndex the latest entry that has ended while a battery may follow an older one
   */
  record RegionTotals(RegionTelemetry telemetry, ChargeOverrun overrun, long missedIndex) {
    static RegionTotals createEmpty(int regionIndex) {
      return new RegionTotals(
          new RegionTelemetry(regionIndex, 0, 0, RegionOutput.ZERO), ChargeOverrun.ZERO, 0);
    }
  }

  private final BitSet mergedRegions = new BitSet();
  private int nextRegionIndex;
  private int summaryCredit;

  void invalidateRegion(int regionIndex) {
    mergedRegions.clear(regionIndex);
  }

  void invalidateAllRegions() {
    mergedRegions.clear();
  }

  /** Call it after each report and in each tick. Further regions wait for the next call. */
  List<RegionTotals> mergeChangedRegions(List<ReportedGateway> gateways, int regionCount) {
    List<RegionTotals> totals = new ArrayList<>();
    summaryCredit = Math.min(summaryCredit, 0) + MAX_SUMMARIES_PER_ROUND / (gateways.size() + 1);
    for (int i = 0; i < regionCount && summaryCredit > 0; i++) {
      int regionIndex = nextRegionIndex;
      nextRegionIndex = (regionIndex + 1) % regionCount;
      if (!mergedRegions.get(regionIndex)) {
        mergedRegions.set(regionIndex);
        summaryCredit -= gateways.size();
        totals.add(mergeRegion(regionIndex, gateways));
      }
    }
    return totals;
  }

  private static RegionTotals mergeRegion(int regionIndex, List<ReportedGateway> gateways) {
    long meteredWatts = 0;
    int batteryCount = 0;
    RegionOutput output = RegionOutput.ZERO;
    long belowWattHours = 0;
    long aboveWattHours = 0;
    long missedIndex = 0;
    List<int[]> steadyOffsets = new ArrayList<>();
    List<RecentBattery> recentBatteries = new ArrayList<>();
    for (ReportedGateway gateway : gateways) {
      ReportedGateway.Region region = gateway.getRegion(regionIndex);
      missedIndex = Math.max(missedIndex, region.missedIndex);
      RegionSummary summary = region.summary;
      if (summary == null) {
        continue;
      }
      belowWattHours += summary.belowReserveWattHours();
      aboveWattHours += summary.aboveCapacityWattHours();
      if (gateway.hasRecentSummaries) {
        meteredWatts += summary.meteredWatts();
        batteryCount += summary.reportingBatteryCount();
        output = output.add(summary.output());
        steadyOffsets.add(region.steadyOffsets.offsets());
        recentBatteries.addAll(summary.recentBatteries());
      }
    }
    long duplicateWatts = 0;
    for (RecentBattery duplicate : findDuplicates(recentBatteries, steadyOffsets)) {
      duplicateWatts += duplicate.deliveredWatts();
      if (duplicate.meteredWatts() != RecentBattery.NO_READING) {
        meteredWatts -= duplicate.meteredWatts();
        batteryCount--;
      }
    }
    // The trim uses only ratios of the output's other sums.
    var telemetry =
        new RegionTelemetry(
            regionIndex,
            meteredWatts,
            batteryCount,
            output.add(RegionOutput.ofDelivered(-duplicateWatts)));
    return new RegionTotals(
        telemetry, new ChargeOverrun(belowWattHours, aboveWattHours), missedIndex);
  }

  /** A battery counts where it is steady, or else where its status is not overdue. */
  private static List<RecentBattery> findDuplicates(
      List<RecentBattery> recentBatteries, List<int[]> steadyOffsets) {
    if (recentBatteries.isEmpty()) {
      return List.of();
    }
    var countedOffsets = new BitSet();
    for (int[] offsets : steadyOffsets) {
      for (int offset : offsets) {
        countedOffsets.set(offset);
      }
    }
    List<RecentBattery> duplicates = new ArrayList<>();
    for (boolean isOverdue : new boolean[] {false, true}) {
      for (RecentBattery battery : recentBatteries) {
        if (battery.isOverdue() == isOverdue) {
          if (countedOffsets.get(battery.offset())) {
            duplicates.add(battery);
          }
          countedOffsets.set(battery.offset());
        }
      }
    }
    return duplicates;
  }
}
