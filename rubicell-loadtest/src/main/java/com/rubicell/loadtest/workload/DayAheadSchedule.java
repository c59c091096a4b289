package com.rubicell.loadtest.workload;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.Money;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds adjacent half-hour bookings in every region to a workload. */
public final class DayAheadSchedule {
  /**
   * The bookings are submitted from this long before offset 0, so no latency figure includes them.
   */
  static final int LEAD_MILLIS = 10_000;

  private static final int BLOCK_SECONDS = 1800;
  private static final int FIRST_START_MILLIS = 30_000;

  /**
   * Each block moves 1/40 of its region's capacity, and twelve go in one direction: a 30% cycle.
   */
  private static final int CAPACITY_DIVISOR = 40;

  private static final int BLOCKS_PER_DIRECTION = 12;

  private DayAheadSchedule() {}

  public static Workload addBookings(Workload workload, int blockCount) {
    Fields.requireRange("the number of booked blocks", blockCount, 0, 96);
    Map<String, Long> wattHoursByRegion = new LinkedHashMap<>();
    workload
        .fleet()
        .forEach(
            row ->
                wattHoursByRegion.merge(row.regionId(), (long) row.capacityWattHours(), Long::sum));
    List<ScheduledInstruction> instructions = new ArrayList<>();
    for (int block = 0; block < blockCount; block++) {
      int sign = (block + BLOCKS_PER_DIRECTION / 2) / BLOCKS_PER_DIRECTION % 2 == 0 ? 1 : -1;
      for (Map.Entry<String, Long> region : wattHoursByRegion.entrySet()) {
        int offsetMillis =
            (LEAD_MILLIS - 1_000) * instructions.size() / (blockCount * wattHoursByRegion.size())
                - LEAD_MILLIS;
        instructions.add(
            new ScheduledInstruction(
                offsetMillis,
                "booking-" + instructions.size(),
                List.of(region.getKey()),
                sign * region.getValue() * (3600 / BLOCK_SECONDS) / CAPACITY_DIVISOR,
                BLOCK_SECONDS,
                BigDecimal.valueOf(10_000_000, Money.PRICE_SCALE),
                List.of(),
                FIRST_START_MILLIS + block * BLOCK_SECONDS * 1_000 - offsetMillis));
      }
    }
    instructions.addAll(workload.instructions());
    instructions.sort(Comparator.comparingLong(ScheduledInstruction::offsetMillis));
    return new Workload(workload.fleet(), instructions, workload.events(), workload.restrictions());
  }
}
