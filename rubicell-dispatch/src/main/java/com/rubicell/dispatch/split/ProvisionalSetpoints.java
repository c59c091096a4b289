package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitSnapshot;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.model.column.DictionaryEncoder;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * A snapshot from which any thread can build a booking's setpoints for one region. They are
 * provisional: batteries get those of the re-split that starts it.
 */
final class ProvisionalSetpoints {
  private final int regionIndex;
  private final LimitSnapshot limits;
  private final BatteryLimits restrictedLimits;
  private final Map<Direction, LongArrayList> arrivingWatts = new EnumMap<>(Direction.class);

  /** It covers the batteries that the region has throughout {@code span}. */
  ProvisionalSetpoints(
      Fleet fleet,
      int regionIndex,
      BatteryLimits restrictedLimits,
      Span span,
      long transferMillis) {
    this.regionIndex = regionIndex;
    this.restrictedLimits = restrictedLimits;
    Region region = fleet.getRegion(regionIndex);
    limits = region.copyLimits(i -> i == regionIndex || span.endMillis() <= transferMillis);
    for (Direction direction : Direction.values()) {
      var watts = new LongArrayList();
      for (int sourceIndex : fleet.listSourceIndexes(regionIndex)) {
        fleet
            .getRegion(sourceIndex)
            .getHistogram()
            .streamLimitWatts(
                direction, i -> i == regionIndex && span.startMillis() >= transferMillis)
            .forEach(watts::add);
      }
      arrivingWatts.put(direction, watts);
    }
  }

  /**
   * The released output is the baseline, and the setpoints are pro rata to the power limits. Where
   * those do not cover the rest of the level, less is released.
   */
  RegionSplit createSplit(long[] levelWatts, long[] baselineWatts) {
    Map<Direction, long[]> limitsByDirection = new EnumMap<>(Direction.class);
    LongFunction<long[]> limitSource =
        watts ->
            limitsByDirection.computeIfAbsent(
                watts > 0 ? Direction.EXPORT : Direction.IMPORT, this::listLimitWatts);
    long[] setpointWatts = new long[levelWatts.length];
    long[] releasedWatts = new long[levelWatts.length];
    for (int point = 0; point < levelWatts.length; point++) {
      long watts = levelWatts[point] - baselineWatts[point];
      long maxWatts = watts == 0 ? 0 : Proportions.sumValues(limitSource.apply(watts));
      setpointWatts[point] = Math.clamp(watts, -maxWatts, maxWatts);
      releasedWatts[point] = levelWatts[point] - setpointWatts[point];
    }
    return Splitter.createSplit(
            regionIndex,
            setpointWatts,
            watts ->
                DictionaryEncoder.encodeValues(
                    watts == 0
                        ? new int[limits.classByOffset().length]
                        : divideWatts(watts, limitSource.apply(watts))))
        .withTerms(releasedWatts, new long[0]);
  }

  /** Returns the power limits by offset, and then those of the arrivals. */
  private long[] listLimitWatts(Direction direction) {
    var watts = LongArrayList.wrap(limits.listWatts(direction));
    for (int row = 0; row < restrictedLimits.offsets().length; row++) {
      int offset = restrictedLimits.offsets()[row];
      watts.set(offset, Math.min(watts.getLong(offset), restrictedLimits.getWatts(direction)[row]));
    }
    watts.addAll(arrivingWatts.getOrDefault(direction, new LongArrayList()));
    return watts.size() == watts.elements().length ? watts.elements() : watts.toLongArray();
  }

  /** Watts left by rounding go, one each, to the first batteries that have room. */
  private static int[] divideWatts(long watts, long[] limitWatts) {
    int[] setpoints = new int[limitWatts.length];
    int sign = Long.signum(watts);
    long missingWatts = Math.abs(watts);
    long ratio = Proportions.scaleValue(1L << 62, missingWatts, Proportions.sumValues(limitWatts));
    for (int i = 0; i < setpoints.length; i++) {
      int share = (int) Math.multiplyHigh(4 * limitWatts[i], ratio);
      setpoints[i] = sign * share;
      missingWatts -= share;
    }
    for (int i = 0; missingWatts > 0; i++) {
      if (Math.abs(setpoints[i]) < limitWatts[i]) {
        setpoints[i] += sign;
        missingWatts--;
      }
    }
    return setpoints;
  }
}
