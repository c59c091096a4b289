package com.rubicell.benchmarks.leader;

import com.rubicell.loadtest.workload.ScheduledInstruction;
import java.math.BigDecimal;
import java.util.List;

/** What a second identity sends beside the workload of {@link LeaderBenchmark}. */
enum ExtraLoad {
  /** One instruction for each region, in every second. */
  EVERY_REGION,
  /** The whole fleet changes direction four times a second. */
  REVERSALS,
  /** A booking for the whole fleet in every second. */
  BOOKINGS,
  REGION_FLOOD,
  FLEET_FLOOD,
  REGION_CEASE_FLOOD,
  FLEET_CEASE_FLOOD;

  /** A flood keeps this many requests unanswered, which is an api node's limit for ceases. */
  static final int FLOOD_REQUEST_COUNT = 1024;

  private static final int WATTS_PER_BATTERY = 300;

  /** Returns the time between two requests, or 0 for a flood. */
  long getIntervalNanos(int regionCount) {
    return switch (this) {
      case EVERY_REGION -> 1_000_000_000L / regionCount;
      case REVERSALS -> 250_000_000;
      case BOOKINGS -> 1_000_000_000;
      case REGION_FLOOD, FLEET_FLOOD, REGION_CEASE_FLOOD, FLEET_CEASE_FLOOD -> 0;
    };
  }

  ScheduledInstruction createInstruction(int number, List<String> regionIds, int batteryCount) {
    boolean isRegional = this == EVERY_REGION || this == REGION_FLOOD || this == REGION_CEASE_FLOOD;
    boolean isCease = this == REGION_CEASE_FLOOD || this == FLEET_CEASE_FLOOD;
    int sign = (isRegional ? number / regionIds.size() : number) % 2 == 0 ? 1 : -1;
    // The smallest region has over a tenth of the mean size.
    long watts =
        (long) sign * WATTS_PER_BATTERY * batteryCount / (isRegional ? 10L * regionIds.size() : 1);
    return new ScheduledInstruction(
        0,
        "extra-" + number,
        isRegional ? List.of(regionIds.get(number % regionIds.size())) : List.of(),
        isCease ? 0 : watts,
        isCease ? 1 : 60,
        BigDecimal.ZERO,
        List.of(),
        this == BOOKINGS ? 600_000 + 60_000 * number : 0);
  }
}
