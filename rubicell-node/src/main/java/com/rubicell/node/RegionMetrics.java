package com.rubicell.node;

import com.rubicell.dispatch.request.DispatchReply;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes each region's power and availability while this replica leads, and logs lasting
 * shortfalls.
 */
final class RegionMetrics {
  static final long INTERVAL_NANOS = 5_000_000_000L;

  private static final Logger LOGGER = LoggerFactory.getLogger(RegionMetrics.class);

  /** Settlement's default tolerance is 1/50 of the level. */
  private static final int TOLERANCE_DIVISOR = 50;

  /** A minute of samples, which is longer than any healthy battery's response. */
  private static final int LASTING_SAMPLE_COUNT = 12;

  private final MultiGauge power;
  private final MultiGauge batteries;
  private final Map<String, Integer> shortSampleCountByRegion = new HashMap<>();

  RegionMetrics(MeterRegistry registry) {
    power =
        MultiGauge.builder("rubicell.region.power.watts")
            .description(
                "A region's instructed, metered and undelivered power, and its capacity for half an hour")
            .register(registry);
    batteries =
        MultiGauge.builder("rubicell.region.batteries")
            .description("A region's batteries by availability")
            .register(registry);
  }

  void recordRegions(List<DispatchReply.RegionStatus> regions) {
    List<MultiGauge.Row<?>> powerRows = new ArrayList<>();
    List<MultiGauge.Row<?>> batteryRows = new ArrayList<>();
    for (DispatchReply.RegionStatus region : regions) {
      Tags tags = Tags.of("region", region.regionId());
      Map.of(
              "instructed",
              region.instructedWatts(),
              "metered",
              region.meteredWatts(),
              "shortfall",
              region.shortfallWatts(),
              "excess",
              region.excessWatts(),
              "export_capacity",
              region.exportCapacityWatts(),
              "import_capacity",
              region.importCapacityWatts())
          .forEach(
              (kind, watts) -> powerRows.add(MultiGauge.Row.of(tags.and("kind", kind), watts)));
      Map.of(
              "available",
              region.availableCount(),
              "offline",
              region.offlineCount(),
              "slow_link",
              region.slowLinkCount(),
              "not_delivering",
              region.notDeliveringCount(),
              "clock_skew",
              region.clockSkewCount(),
              "identity_conflict",
              region.identityConflictCount(),
              "excluded",
              region.excludedCount())
          .forEach(
              (state, count) ->
                  batteryRows.add(MultiGauge.Row.of(tags.and("state", state), count)));
      logShortfall(region);
    }
    power.register(powerRows, /* overwrite= */ true);
    batteries.register(batteryRows, /* overwrite= */ true);
  }

  private void logShortfall(DispatchReply.RegionStatus region) {
    if (TOLERANCE_DIVISOR * Math.abs(region.shortfallWatts())
        <= Math.abs(region.instructedWatts())) {
      shortSampleCountByRegion.remove(region.regionId());
    } else if (shortSampleCountByRegion.merge(region.regionId(), 1, Integer::sum)
        == LASTING_SAMPLE_COUNT) {
      LOGGER.warn(
          "Region {} has been short for a minute: shortfall_w {}, instructed_w {}, {} of {} batteries available",
          region.regionId(),
          region.shortfallWatts(),
          region.instructedWatts(),
          region.availableCount(),
          region.countBatteries());
    }
  }
}
