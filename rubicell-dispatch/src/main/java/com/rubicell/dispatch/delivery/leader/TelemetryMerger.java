package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.ChargeOverrun;
import com.rubicell.dispatch.delivery.message.GatewayReport.RegionSummary;
import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.dispatch.delivery.message.OwnUseState;
import com.rubicell.dispatch.delivery.message.RecentBatteries;
import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.OwnUseTable;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps running sums of the gateways' recent summaries, and counts a battery that two of them cover
 * once.
 */
final class TelemetryMerger {
  /**
   * Bounds the regions times gateways that are published while every gateway reports once. Few
   * gateways are published after each report, and 168 gateways in 330 regions 3 times a second.
   */
  private static final int MAX_SUMMARIES_PER_ROUND = 20_000;

  /**
   * What all gateways report of one region.
   *
   * @param overrun includes a silent gateway's last summary, since its batteries may be available
   * @param missedIndex the latest entry that has ended while a battery may follow an older one
   */
  record RegionTotals(
      RegionTelemetry telemetry, ChargeOverrun overrun, long missedIndex, ReadingSums readings) {
    static RegionTotals createEmpty(int regionIndex, OwnUseTable ownUse) {
      return new RegionTotals(
          RegionTelemetry.createEmpty(regionIndex, ownUse),
          ChargeOverrun.ZERO,
          0,
          ReadingSums.ZERO);
    }
  }

  private static final class RegionSums {
    private final Map<GatewayKey, RecentBatteries> recentByGateway = new LinkedHashMap<>();
    private final Object2LongMap<GatewayKey> readingMillisByGateway =
        new Object2LongOpenHashMap<>();
    private RegionOutput output = RegionOutput.ZERO;
    private long meteredWatts;
    private ReadingSums readings = ReadingSums.ZERO;
    private long belowWattHours;
    private long aboveWattHours;
    private long missedIndex;

    /** For each offset, the number of gateways at which the battery is steady. */
    private short[] steadyCounts = {};

    /** For each offset, the last {@link OwnUseState} that one of those gateways has reported. */
    private byte[] steadyStates = {};

    /** The sums by {@link #steadyStates}. */
    private OwnUseSums ownUse = new OwnUseSums(new OwnUseTable());

    void addOutput(GatewayKey key, RegionSummary summary, int sign) {
      output = output.add(summary.output(), sign);
      meteredWatts += sign * summary.meteredWatts();
      readings = readings.add(summary, sign);
      if (sign < 0) {
        readingMillisByGateway.removeLong(key);
      } else if (summary.reportingBatteryCount() > 0) {
        readingMillisByGateway.put(key, summary.readingTimeMillis());
      }
      if (summary.recentBatteries().offsets().length > 0) {
        recentByGateway.compute(key, (_, _) -> sign > 0 ? summary.recentBatteries() : null);
      }
    }

    void addOverrun(RegionSummary summary, int sign) {
      belowWattHours += sign * summary.belowReserveWattHours();
      aboveWattHours += sign * summary.aboveCapacityWattHours();
    }

    void addSteadyOffsets(int[] offsets, int sign) {
      if (offsets.length > 0 && offsets[offsets.length - 1] >= steadyCounts.length) {
        steadyCounts = Arrays.copyOf(steadyCounts, offsets[offsets.length - 1] * 9 / 8 + 1);
        steadyStates = Arrays.copyOf(steadyStates, steadyCounts.length);
      }
      for (int offset : offsets) {
        steadyCounts[offset] += (short) sign;
        if (steadyCounts[offset] == 0) {
          setSteadyState(offset, OwnUseState.ABSENT);
        }
      }
    }

    /** The batteries must be steady. */
    void setSteadyStates(OffsetValues states) {
      for (int row = 0; row < states.offsets().length; row++) {
        setSteadyState(states.offsets()[row], states.values()[row]);
      }
    }

    void replaceOwnUse(OwnUseTable table) {
      ownUse = new OwnUseSums(table);
      for (int offset = 0; offset < steadyStates.length; offset++) {
        ownUse.changeState(offset, OwnUseState.ABSENT, steadyStates[offset]);
      }
    }

    private void setSteadyState(int offset, byte state) {
      ownUse.changeState(offset, steadyStates[offset], state);
      steadyStates[offset] = state;
    }
  }

  private final List<RegionSums> regions = new ArrayList<>();
  private final BitSet changedRegions = new BitSet();
  private int nextRegionIndex;
  private int summaryCredit;

  /** The summaries of {@code gateway} must be recent. */
  void replaceSummary(ReportedGateway gateway, RegionSummary summary) {
    RegionSums sums = changeRegion(summary.regionIndex());
    ReportedGateway.Region region = gateway.getRegion(summary.regionIndex());
    if (region.summary != null) {
      sums.addOutput(gateway.key, region.summary, -1);
      sums.addOverrun(region.summary, -1);
    }
    region.summary = summary;
    sums.addOutput(gateway.key, summary, 1);
    sums.addOverrun(summary, 1);
  }

  /** The summaries of {@code gateway} must be recent. */
  void applySteadyOffsets(ReportedGateway gateway, OffsetValues.Delta delta) {
    RegionSums sums = changeRegion(delta.regionIndex());
    ReportedGateway.Region region = gateway.getRegion(delta.regionIndex());
    sums.addSteadyOffsets(delta.removedOffsets(), -1);
    sums.addSteadyOffsets(region.steadyOffsets.selectAbsentOffsets(delta.addedOrChanged()), 1);
    sums.setSteadyStates(delta.addedOrChanged());
    region.steadyOffsets = region.steadyOffsets.applyDelta(delta);
  }

  /** {@code table} holds the region's journaled values, and must never be modified. */
  void replaceOwnUse(int regionIndex, OwnUseTable table) {
    changeRegion(regionIndex).replaceOwnUse(table);
  }

  OwnUseTable getOwnUse(int regionIndex) {
    return getRegion(regionIndex).ownUse.getTable();
  }

  void recordMissedIndex(int regionIndex, long missedIndex) {
    if (missedIndex > getRegion(regionIndex).missedIndex) {
      changeRegion(regionIndex).missedIndex = missedIndex;
    }
  }

  void setRecentSummaries(ReportedGateway gateway, boolean hasRecentSummaries) {
    if (hasRecentSummaries == gateway.hasRecentSummaries) {
      return;
    }
    gateway.hasRecentSummaries = hasRecentSummaries;
    int sign = hasRecentSummaries ? 1 : -1;
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      ReportedGateway.Region region = gateway.getRegion(regionIndex);
      changeRegion(regionIndex).addSteadyOffsets(region.steadyOffsets.offsets(), sign);
      if (hasRecentSummaries) {
        regions.get(regionIndex).setSteadyStates(region.steadyOffsets);
      }
      if (region.summary != null) {
        regions.get(regionIndex).addOutput(gateway.key, region.summary, sign);
      }
    }
  }

  void removeGateway(ReportedGateway gateway) {
    setRecentSummaries(gateway, false);
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      RegionSummary summary = gateway.getRegion(regionIndex).summary;
      if (summary != null) {
        changeRegion(regionIndex).addOverrun(summary, -1);
      }
    }
  }

  /** Call it after each report and in each tick. Further regions wait for the next call. */
  List<RegionTotals> publishChangedRegions(int gatewayCount) {
    List<RegionTotals> totals = new ArrayList<>();
    summaryCredit = Math.min(summaryCredit, 0) + MAX_SUMMARIES_PER_ROUND / (gatewayCount + 1);
    for (; summaryCredit > 0 && !changedRegions.isEmpty(); summaryCredit -= gatewayCount) {
      int regionIndex = changedRegions.nextSetBit(nextRegionIndex);
      regionIndex = regionIndex < 0 ? changedRegions.nextSetBit(0) : regionIndex;
      nextRegionIndex = regionIndex + 1;
      changedRegions.clear(regionIndex);
      totals.add(createTotals(regionIndex, regions.get(regionIndex)));
    }
    return totals;
  }

  /** A battery counts where it is steady, or else where its status is not overdue. */
  private static RegionTotals createTotals(int regionIndex, RegionSums sums) {
    long meteredWatts = sums.meteredWatts;
    int batteryCount = sums.readings.batteryCount();
    long deliveredWatts = 0;
    long uninstructedWatts = 0;
    long homeWatts = 0;
    OwnUseSums ownUse = sums.ownUse.copy();
    var countedOffsets = new BitSet();
    for (boolean isOverdue : new boolean[] {false, true}) {
      for (RecentBatteries recent : sums.recentByGateway.values()) {
        int endRow = isOverdue ? recent.offsets().length : recent.firstOverdueRow();
        for (int row = isOverdue ? recent.firstOverdueRow() : 0; row < endRow; row++) {
          int offset = recent.offsets()[row];
          if (countedOffsets.get(offset)
              || (offset < sums.steadyCounts.length && sums.steadyCounts[offset] > 0)) {
            deliveredWatts += recent.deliveredWatts()[row];
            uninstructedWatts += recent.uninstructedWatts()[row];
            homeWatts += recent.homeWatts()[row];
            if (recent.meteredWatts()[row] != RecentBatteries.NO_READING) {
              meteredWatts -= recent.meteredWatts()[row];
              batteryCount--;
            }
          } else {
            ownUse.changeState(offset, OwnUseState.ABSENT, recent.states()[row]);
          }
          countedOffsets.set(offset);
        }
      }
    }
    // The trim uses only ratios of the output's other sums.
    RegionOutput output =
        sums.output.subtract(RegionOutput.ofPowers(deliveredWatts, uninstructedWatts, homeWatts));
    return new RegionTotals(
        new RegionTelemetry(regionIndex, meteredWatts, batteryCount, output, ownUse),
        new ChargeOverrun(sums.belowWattHours, sums.aboveWattHours),
        sums.missedIndex,
        sums.readings.withOldestMillis(
            sums.readingMillisByGateway.values().longStream().min().orElse(Long.MAX_VALUE)));
  }

  private RegionSums changeRegion(int regionIndex) {
    changedRegions.set(regionIndex);
    return getRegion(regionIndex);
  }

  private RegionSums getRegion(int regionIndex) {
    while (regions.size() <= regionIndex) {
      regions.add(new RegionSums());
    }
    return regions.get(regionIndex);
  }
}
