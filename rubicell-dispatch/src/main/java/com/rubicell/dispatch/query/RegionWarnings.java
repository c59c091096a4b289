package com.rubicell.dispatch.query;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.market.MarketLedger;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.BookingPlanner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Describes the regions that cannot deliver their bookings, or will refuse instructions. */
final class RegionWarnings {
  private RegionWarnings() {}

  /**
   * Returns the task that finds the region's bookings which its batteries cannot deliver in full.
   */
  static Supplier<List<Schedule.Level>> captureBookings(BookingPlanner planner, int regionIndex) {
    if (!planner.hasBooking(regionIndex)) {
      return List::of;
    }
    EnergyProjection projection = planner.getProjection(regionIndex);
    return () -> {
      List<Schedule.Level> levels = projection.getScheduledLevels();
      long[] missingWattHours = projection.computeMissingWattHours(Effort.FULL);
      return IntStream.range(0, levels.size())
          .filter(i -> missingWattHours[i] > 0)
          .mapToObj(levels::get)
          .filter(level -> level.span().startMillis() > planner.getTimeMillis())
          .toList();
    };
  }

  /** {@code bookings} is the result of {@link #captureBookings}. */
  static List<String> listWarnings(
      DispatchState state, List<Schedule.Level> bookings, int regionIndex, long timeMillis) {
    OptionalLong marketPeriod =
        findNextMarketPeriod(state.getMarket(), state.getPeriod(timeMillis) + 1);
    List<String> messages = new ArrayList<>();
    Region region = state.getFleet().getRegion(regionIndex);

    if (!bookings.isEmpty()) {
      long firstIndex = bookings.getFirst().instructionIndex();
      messages.add(
          "region "
              + region.getRegionId()
              + " lacks the power or energy for "
              + bookings.size()
              + " of its bookings, starting with '"
              + state.getEvents().findInstructionId(firstIndex).orElse("#" + firstIndex)
              + "'; they are settled as accepted unless the operator amends or cancels them");
    }
    if (marketPeriod.isPresent()
        && state.getMarket().getFirstPricedPeriod(regionIndex) > marketPeriod.getAsLong()) {
      messages.add(
          "region "
              + region.getRegionId()
              + " has no bid and offer prices for gb-balancing at "
              + Instant.ofEpochMilli(state.getPeriodStartMillis(marketPeriod.getAsLong()))
              + ", and refuses instructions until 'rubicell market bid-offer-prices' imports them");
    }
    return messages;
  }

  private static OptionalLong findNextMarketPeriod(MarketLedger market, long firstPeriod) {
    return market.getRulesets().stream()
        .mapToLong(ruleset -> Math.max(firstPeriod, ruleset.effectivePeriod()))
        .filter(market.getTimeline()::usesMarketInputs)
        .min();
  }
}
