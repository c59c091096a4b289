package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.restriction.RegionRestrictions.Zone;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Proposes shares for some zones of one region. It copies their state at one journal time, so that
 * {@link #proposeShares} may run on another thread.
 */
final class SharePlanner {
  /** A limit that starts later is divided by ratings, because charges will change before then. */
  private static final long LOOK_AHEAD_MILLIS = 30 * 60_000;

  private static final long POWER_DURATION_MILLIS = 10_000;

  private final int regionIndex;
  private final List<Zone> zones;
  private final long timeMillis;
  private final Optional<Assignment> assignment;
  private final BitSet availableOffsets = new BitSet();
  private final Map<Direction, Columns> columnsByDirection = new EnumMap<>(Direction.class);
  private final Map<Direction, int[]> setpoints = new EnumMap<>(Direction.class);

  /**
   * The state in one direction. Each array is by region offset, and covers only {@link #zones}.
   *
   * @param window see {@link #findWindow}
   */
  private record Columns(int[] powerWatts, long[] joules, int[] ratedWatts, Span window) {}

  SharePlanner(DispatchState state, int regionIndex, List<Zone> zones, long timeMillis) {
    this.regionIndex = regionIndex;
    this.zones = zones;
    this.timeMillis = timeMillis;
    assignment = state.getSchedule().findAssignment(regionIndex);
    Region region = state.getFleet().getRegion(regionIndex);
    var offsets = new BitSet();
    for (Zone zone : zones) {
      for (int offset : zone.offsets()) {
        offsets.set(offset);
        availableOffsets.set(offset, region.getCapacityWattHours(offset) > 0);
      }
    }
    var limited =
        new LimitedRegion(
            region,
            state
                .getRestrictions()
                .getRegion(regionIndex)
                .computeBatteryLimits(new Span(timeMillis, timeMillis + POWER_DURATION_MILLIS)));
    for (Direction direction : Direction.values()) {
      columnsByDirection.put(
          direction,
          copyColumns(
              limited,
              offsets,
              direction,
              findWindow(state.getSchedule(), regionIndex, direction, timeMillis)));
    }
  }

  private static Columns copyColumns(
      LimitedRegion limited, BitSet offsets, Direction direction, Span window) {
    Capacity capacity =
        limited.computeResplitCapacity(
            direction, POWER_DURATION_MILLIS, Long.MAX_VALUE, /* countsPresentLevel= */ true);
    int length = offsets.length();
    var columns = new Columns(new int[length], new long[length], new int[length], window);
    for (int offset = offsets.nextSetBit(0); offset >= 0; offset = offsets.nextSetBit(offset + 1)) {
      columns.powerWatts()[offset] = capacity.getWatts(offset);
      columns.joules()[offset] = limited.region().getUsableJoules(offset, direction);
      columns.ratedWatts()[offset] = limited.region().getRatedWatts(offset, direction);
    }
    return columns;
  }

  /**
   * Returns the times whose limits the shares must suit. Only setpoints protect their shares, so
   * the look-ahead stops at the first power that has none. A booking needs the shares of the
   * tightest limit during its span, and the rest of a running level those of the limit that follows
   * its setpoints. A limit that ends before the region's next power needs none.
   */
  static Span findWindow(Schedule schedule, int regionIndex, Direction direction, long timeMillis) {
    long maxMillis = timeMillis + LOOK_AHEAD_MILLIS;
    long startMillis = Span.INFINITE_MILLIS;
    long horizonMillis = maxMillis;
    for (Schedule.Level level : schedule.getLevels(regionIndex)) {
      long endMillis = level.span().endMillis();
      if (endMillis <= timeMillis || level.profile().findPeakIndex(direction) < 0) {
        continue;
      }
      startMillis = Math.min(startMillis, level.span().startMillis());
      if (!schedule.isAssigned(level)) {
        horizonMillis = endMillis - 1;
        break;
      }
      long assignedEndMillis =
          schedule.findAssignment(regionIndex).orElseThrow().profile().getEndMillis();
      if (assignedEndMillis < endMillis) {
        horizonMillis = assignedEndMillis + RegionRestrictions.TIMING_MARGIN_MILLIS;
        break;
      }
    }
    horizonMillis = Math.clamp(horizonMillis, timeMillis, maxMillis);
    return new Span(
        startMillis > horizonMillis ? timeMillis : Math.max(timeMillis, startMillis),
        horizonMillis);
  }

  /**
   * Returns the next shares of the zones in which they differ. No battery may still follow a
   * setpoint above its present share.
   */
  List<ZoneShares> proposeShares() {
    return zones.stream().map(this::proposeZoneShares).flatMap(Optional::stream).toList();
  }

  private Optional<ZoneShares> proposeZoneShares(Zone zone) {
    ZoneShares present = zone.shares();
    if (present != null && present.regionIndex() != regionIndex) {
      // Empty shares make the zone's new region wait for the leases of the former one.
      return Optional.of(
          new ZoneShares(zone.zoneId(), regionIndex, new int[0], new long[0], new long[0]));
    }
    var next =
        new ZoneShares(
            zone.zoneId(),
            regionIndex,
            zone.batteryIndexes(),
            computeShares(zone, Direction.EXPORT),
            computeShares(zone, Direction.IMPORT));
    return present != null
            && Arrays.equals(next.batteryIndexes(), present.batteryIndexes())
            && Arrays.equals(next.exportShares(), present.exportShares())
            && Arrays.equals(next.importShares(), present.importShares())
        ? Optional.empty()
        : Optional.of(next);
  }

  private long[] computeShares(Zone zone, Direction direction) {
    long[] shares = zone.listShares(regionIndex, direction);
    ZoneShares present = zone.shares();
    // The share of a battery that has left the zone is not free until this step has dropped it.
    long freeShare =
        ZoneShares.WHOLE
            - (present == null
                ? 0
                : Arrays.stream(
                        direction == Direction.EXPORT
                            ? present.exportShares()
                            : present.importShares())
                    .sum());
    Columns columns = Objects.requireNonNull(columnsByDirection.get(direction));
    StoredRestriction tightest =
        findTightestLimit(zone, direction, columns.window(), timeMillis).orElse(null);
    if (tightest == null) {
      return shares;
    }
    long[] ratedWatts = mapOffsets(zone, offset -> columns.ratedWatts()[offset]);
    int limitWatts = tightest.getLimitWatts(direction);
    ShareCalculator calculator;
    if (tightest.startMillis() > timeMillis + LOOK_AHEAD_MILLIS) {
      long[] powerWatts =
          mapOffsets(
              zone, offset -> availableOffsets.get(offset) ? columns.ratedWatts()[offset] : 0);
      calculator =
          new ShareCalculator(
              limitWatts, powerWatts, mapOffsets(zone, _ -> Long.MAX_VALUE), ratedWatts);
    } else {
      calculator =
          new ShareCalculator(
              limitWatts,
              mapOffsets(zone, offset -> columns.powerWatts()[offset]),
              mapOffsets(zone, offset -> columns.joules()[offset]),
              ratedWatts);
    }
    return calculator.computeNextShares(
        shares,
        freeShare,
        () -> {
          int[] watts = setpoints.computeIfAbsent(direction, this::decodePeakSetpoints);
          return mapOffsets(zone, offset -> offset < watts.length ? Math.abs(watts[offset]) : 0);
        });
  }

  /**
   * Returns the lowest limit above 0 W during {@code window}, or else the lowest before it, or else
   * the next.
   */
  static Optional<StoredRestriction> findTightestLimit(
      Zone zone, Direction direction, Span window, long timeMillis) {
    return zone.restrictions().stream()
        .filter(
            stored ->
                stored.endMillis() > timeMillis
                    && stored.getLimitWatts(direction) > 0
                    && stored.getLimitWatts(direction) != BatteryLimits.UNLIMITED)
        .min(
            Comparator.comparingLong(
                    (StoredRestriction stored) ->
                        Math.max(stored.startMillis(), window.endMillis()))
                .thenComparing(stored -> stored.endMillis() <= window.startMillis())
                .thenComparingInt(stored -> stored.getLimitWatts(direction)));
  }

  private int[] decodePeakSetpoints(Direction direction) {
    return assignment
        .filter(latest -> latest.profile().hasPowerAfter(timeMillis))
        .filter(latest -> latest.profile().findPeakIndex(direction) >= 0)
        .map(latest -> latest.split().decodeSetpoints(latest.profile().findPeakIndex(direction)))
        .orElse(new int[0]);
  }

  private static long[] mapOffsets(Zone zone, IntToLongFunction function) {
    long[] values = new long[zone.offsets().length];
    Arrays.setAll(values, i -> function.applyAsLong(zone.offsets()[i]));
    return values;
  }
}
