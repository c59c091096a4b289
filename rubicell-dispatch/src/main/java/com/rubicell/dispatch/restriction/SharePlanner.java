package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.restriction.RegionRestrictions.Zone;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** Proposes shares for the zones of one region, from its state at one journal time. */
final class SharePlanner {
  /** A limit that starts later is divided by ratings, because charges will change before then. */
  private static final long LOOK_AHEAD_MILLIS = 30 * 60_000;

  private static final long POWER_DURATION_MILLIS = 10_000;

  private final DispatchState state;
  private final int regionIndex;
  private final Region region;
  private final RegionRestrictions restrictions;
  private final long timeMillis;
  private final Map<Direction, Capacity> capacities = new EnumMap<>(Direction.class);
  private final Map<Direction, int[]> setpoints = new EnumMap<>(Direction.class);

  SharePlanner(DispatchState state, int regionIndex, long timeMillis) {
    this.state = state;
    this.regionIndex = regionIndex;
    this.timeMillis = timeMillis;
    region = state.getFleet().getRegion(regionIndex);
    restrictions = state.getRestrictions().getRegion(regionIndex);
  }

  /**
   * Returns the zone's next shares, if they differ. No battery may still follow a setpoint above
   * its present share.
   */
  Optional<ZoneShares> proposeShares(Zone zone) {
    ZoneShares present = zone.shares();
    if (present != null && present.regionIndex() != regionIndex) {
      // A zone has two regions only until its planned moves take effect. Empty shares make the
      // new region wait for the leases of the former one.
      return state
              .getRestrictions()
              .getRegion(present.regionIndex())
              .hasZone(state.getFleet().getZones().findNumber(zone.zoneId()))
          ? Optional.empty()
          : Optional.of(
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
    long[] shares = restrictions.listShares(zone, direction);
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
    StoredRestriction tightest = findTightestLimit(zone, direction).orElse(null);
    if (tightest == null) {
      return shares;
    }
    long[] ratedWatts = mapOffsets(zone, offset -> region.getRatedWatts(offset, direction));
    int limitWatts = tightest.getLimitWatts(direction);
    ShareCalculator calculator;
    if (tightest.startMillis() > timeMillis + LOOK_AHEAD_MILLIS) {
      long[] powerWatts =
          mapOffsets(
              zone,
              offset ->
                  region.getCapacityWattHours(offset) == 0
                      ? 0
                      : region.getRatedWatts(offset, direction));
      calculator =
          new ShareCalculator(
              limitWatts, powerWatts, mapOffsets(zone, _ -> Long.MAX_VALUE), ratedWatts);
    } else {
      Capacity capacity = capacities.computeIfAbsent(direction, this::computeCapacity);
      calculator =
          new ShareCalculator(
              limitWatts,
              mapOffsets(zone, capacity::getWatts),
              mapOffsets(zone, offset -> region.getUsableJoules(offset, direction)),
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

  /** Returns the lowest limit above 0 W that is in force or near, or else the next. */
  private Optional<StoredRestriction> findTightestLimit(Zone zone, Direction direction) {
    return zone.restrictions().stream()
        .filter(
            stored ->
                stored.endMillis() > timeMillis
                    && stored.getLimitWatts(direction) > 0
                    && stored.getLimitWatts(direction) != BatteryLimits.UNLIMITED)
        .min(
            Comparator.comparingLong(
                    (StoredRestriction stored) ->
                        Math.max(stored.startMillis(), timeMillis + LOOK_AHEAD_MILLIS))
                .thenComparingInt(stored -> stored.getLimitWatts(direction)));
  }

  private Capacity computeCapacity(Direction direction) {
    return new LimitedRegion(
            region,
            restrictions.computeBatteryLimits(
                new Span(timeMillis, timeMillis + POWER_DURATION_MILLIS)))
        .computeResplitCapacity(
            direction, POWER_DURATION_MILLIS, Long.MAX_VALUE, /* countsPresentLevel= */ true);
  }

  private int[] decodePeakSetpoints(Direction direction) {
    return state
        .getSchedule()
        .findAssignment(regionIndex)
        .filter(assignment -> assignment.profile().hasPowerAfter(timeMillis))
        .filter(assignment -> assignment.profile().findPeakIndex(direction) >= 0)
        .map(
            assignment ->
                assignment.split().decodeSetpoints(assignment.profile().findPeakIndex(direction)))
        .orElse(new int[0]);
  }

  private static long[] mapOffsets(Zone zone, IntToLongFunction function) {
    long[] values = new long[zone.offsets().length];
    Arrays.setAll(values, i -> function.applyAsLong(zone.offsets()[i]));
    return values;
  }
}
