package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The few sets of limits under which a region's spans run. Tier 0 has no limits, and the last has
 * the tightest of all. The limits of all later tiers have the same offsets.
 *
 * @param tierSource gives the tier of a span, on any thread
 */
public record LimitTiers(List<BatteryLimits> limits, ToIntFunction<Span> tierSource) {
  public static final LimitTiers NONE = new LimitTiers(List.of(BatteryLimits.NONE), _ -> 0);
}
