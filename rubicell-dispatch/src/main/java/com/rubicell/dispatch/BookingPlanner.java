package com.rubicell.dispatch;

import com.rubicell.dispatch.PlannedTransfers.Transfer;
import com.rubicell.dispatch.Schedule.Level;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides what regions can promise for a span that starts in the future, and divides a booking
 * among them. It sees the fleet and the schedule at one journal time.
 */
final class BookingPlanner {
  private final Fleet fleet;
  private final Schedule schedule;
  private final PlannedTransfers transfers;
  private final EnergyProjection projection;
  private final boolean hasSpanRule;
  private final long timeMillis;

  BookingPlanner(
      DispatchState state, Schedule schedule, PlannedTransfers transfers, long timeMillis) {
    fleet = state.getFleet();
    hasSpanRule = state.isSpanRuleInForce(timeMillis);
    this.schedule = schedule;
    this.transfers = transfers;
    this.timeMillis = timeMillis;
    transfers.updateIndex(timeMillis);
    projection = new EnergyProjection(fleet, schedule, transfers, timeMillis);
  }

  EnergyProjection getProjection() {
    return projection;
  }

  /** Returns the magnitude of the greatest constant power that the region can book for a span. */
  long computeCapacityWatts(int regionIndex, Direction direction, Span span) {
    int durationMillis = (int) (span.endMillis() - span.startMillis());
    return limitToUnbookedEnergy(
        regionIndex,
        direction,
        span,
        durationMillis,
        Arrays.stream(projectBatteryWatts(regionIndex, direction, span, durationMillis)).sum());
  }

  /**
   * Divides a booking among regions pro rata to what each can promise. Its setpoints are
   * provisional: batteries get those of the re-split that starts it.
   */
  Splitter.Result splitBooking(int[] regionIndexes, Profile profile) {
    Span span = profile.getSpan();
    long[][] levelWatts = new long[regionIndexes.length][profile.watts().length];
    Map<Direction, long[][]> batteryWattsByDirection = new EnumMap<>(Direction.class);
    for (Direction direction : Direction.values()) {
      int peakIndex = profile.findPeakIndex(direction);
      if (peakIndex < 0) {
        continue;
      }
      long fullPowerMillis = profile.computeFullPowerMillis(direction, span.startMillis());
      long[][] batteryWatts = new long[regionIndexes.length][];
      long[] regionWatts = new long[regionIndexes.length];
      for (int i = 0; i < regionIndexes.length; i++) {
        batteryWatts[i] = projectBatteryWatts(regionIndexes[i], direction, span, fullPowerMillis);
        regionWatts[i] =
            limitToUnbookedEnergy(
                regionIndexes[i],
                direction,
                span,
                fullPowerMillis,
                Arrays.stream(batteryWatts[i]).sum());
      }
      batteryWattsByDirection.put(direction, batteryWatts);
      Optional<Splitter.Infeasible> infeasible =
          Splitter.divideAmongRegions(profile, direction, regionWatts, levelWatts);
      if (infeasible.isPresent()) {
        return infeasible.get();
      }
    }
    return new Splitter.Feasible(
        IntStream.range(0, regionIndexes.length)
            .mapToObj(
                i ->
                    Splitter.createSplit(
                        regionIndexes[i],
                        levelWatts[i],
                        watts ->
                            watts == 0
                                ? IntColumn.encode(
                                    new int[fleet.getRegion(regionIndexes[i]).getOffsetCount()])
                                : encodeShares(
                                    watts,
                                    Objects.requireNonNull(
                                        batteryWattsByDirection.get(
                                            watts > 0 ? Direction.EXPORT : Direction.IMPORT))[i])))
            .toList());
  }

  private static byte[] encodeShares(long watts, long[] batteryWatts) {
    long[] shares = Proportions.divideTotal(Math.abs(watts), batteryWatts);
    int[] setpoints = new int[shares.length];
    Arrays.setAll(setpoints, offset -> Long.signum(watts) * (int) shares[offset]);
    return IntColumn.encode(setpoints);
  }

  /**
   * Returns the power that each battery is projected to hold for {@code durationMillis} from the
   * span's start: by offset, and then those that will have moved in. A battery that leaves before
   * the span's end has none.
   */
  private long[] projectBatteryWatts(
      int regionIndex, Direction direction, Span span, long durationMillis) {
    Region region = fleet.getRegion(regionIndex);
    long transferMillis = transfers.getEffectiveMillis();
    Storage members = Storage.ofRegion(region);
    List<Transfer> arrivals = List.of();
    if (transferMillis <= span.startMillis()) {
      arrivals = transfers.listArrivals(regionIndex);
      for (Transfer departure : transfers.listDepartures(regionIndex)) {
        members = members.subtract(departure.getStorage());
      }
      members = arrivals.stream().map(Transfer::getStorage).reduce(members, Storage::add);
    }
    Storage.ChargeShift shift =
        members.computeShiftTo(
            projection.projectStorage(regionIndex, span.startMillis(), direction));
    var watts = new LongArrayList(region.getOffsetCount());
    for (int offset = 0; offset < region.getOffsetCount(); offset++) {
      watts.add(projectWatts(region, offset, shift, direction, durationMillis));
    }
    if (transferMillis < span.endMillis()) {
      for (Transfer departure : transfers.listDepartures(regionIndex)) {
        departure.getOffsets().stream().forEach(offset -> watts.set(offset, 0));
      }
    }
    for (Transfer arrival : arrivals) {
      Region source = fleet.getRegion(arrival.getSourceIndex());
      arrival.getOffsets().stream()
          .forEach(
              offset -> watts.add(projectWatts(source, offset, shift, direction, durationMillis)));
    }
    return watts.toLongArray();
  }

  private static long projectWatts(
      Region region,
      int offset,
      Storage.ChargeShift shift,
      Direction direction,
      long durationMillis) {
    long joules = shift.applyTo(Storage.ofBattery(region, offset)).getUsableJoules(direction);
    return Math.min(region.getLimitWatts(offset, direction), joules * 1000 / durationMillis);
  }

  /**
   * Returns the greatest power up to {@code maxWatts} that takes no energy from a booking after the
   * span. Such a booking's deficit grows with the power, so a bisection finds it.
   */
  private long limitToUnbookedEnergy(
      int regionIndex, Direction direction, Span span, long fullPowerMillis, long maxWatts) {
    List<Level> levels = schedule.getLevels(regionIndex);
    int firstSurvivor =
        Schedule.findPosition(levels, hasSpanRule ? span.endMillis() : Span.INFINITE_MILLIS);
    if (firstSurvivor == levels.size()) {
      return maxWatts;
    }
    var competingIndexes = new LongOpenHashSet();
    for (Level level : levels.subList(firstSurvivor, levels.size())) {
      if (level.profile().findPeakIndex(direction) >= 0) {
        competingIndexes.add(level.instructionIndex());
      }
    }
    long feasibleWatts = 0;
    long infeasibleWatts = maxWatts + 1;
    for (long watts = maxWatts;
        watts > feasibleWatts;
        watts = (feasibleWatts + infeasibleWatts) / 2) {
      Profile profile =
          Profile.createConstant(
              span.startMillis(), (int) fullPowerMillis, direction.getSign() * watts);
      List<Level> newLevels =
          schedule.previewInsertion(
              Level.createCandidate(regionIndex, profile, span), span.endMillis(), timeMillis);
      if (projection.findIncreasedDeficits(regionIndex, newLevels).stream()
          .anyMatch(deficit -> competingIndexes.contains(deficit.instructionIndex()))) {
        infeasibleWatts = watts;
      } else {
        feasibleWatts = watts;
      }
    }
    return feasibleWatts;
  }
}
