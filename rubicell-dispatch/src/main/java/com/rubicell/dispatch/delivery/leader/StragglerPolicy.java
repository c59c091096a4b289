package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.leader.TelemetryMerger.RegionTotals;
import java.util.Collection;

/**
 * Finds the gateways whose batteries answer late far more often than the others'. Their setpoints
 * expire and are sent again, which delays most acknowledgements. See journal/stragglers.md.
 */
final class StragglerPolicy {
  /** Field links alone make about 4% of the answers late. */
  private static final int MIN_LATE_PERCENT = 15;

  /** A straggler also has this many times the late answers of the median gateway. */
  private static final int MEDIAN_FACTOR = 3;

  /** Above this share of held batteries, the others' longest links would have to replace them. */
  private static final int MAX_HELD_PERCENT = 60;

  /** Each change of a gateway's priority is journaled for all of its batteries. */
  private static final int DEMAND_MEMORY_MILLIS = 30_000;

  private int thresholdPercent;
  private long demandEndMillis;

  void update(Collection<GatewayFeed> feeds, Collection<RegionTotals> regions, long nowMillis) {
    long heldCount = 0;
    long reportingCount = 0;
    for (RegionTotals region : regions) {
      heldCount += region.telemetry().ownUse().countHeld();
      reportingCount += region.telemetry().reportingBatteryCount();
    }
    if (100 * heldCount > MAX_HELD_PERCENT * reportingCount) {
      demandEndMillis = nowMillis + DEMAND_MEMORY_MILLIS;
    }
    int[] percents =
        feeds.stream()
            .filter(feed -> feed.registration == GatewayFeed.Registration.REGISTERED)
            .mapToInt(feed -> feed.lateAnswerPercent)
            .sorted()
            .toArray();
    thresholdPercent =
        percents.length == 0 || nowMillis < demandEndMillis
            ? Integer.MAX_VALUE
            : Math.max(MIN_LATE_PERCENT, MEDIAN_FACTOR * percents[(percents.length - 1) / 2]);
  }

  /** A straggler must fall to half of the threshold, because it has less load without setpoints. */
  boolean isStraggler(int latePercent, boolean wasStraggler) {
    return latePercent > (wasStraggler ? thresholdPercent / 2 : thresholdPercent);
  }
}
