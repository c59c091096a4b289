package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.SplitOrder;
import com.rubicell.dispatch.fleet.UsableEnergy;
import com.rubicell.dispatch.fleet.WaterFilling;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.Optional;

/**
 * Follows the energy of each battery of a region within its charge level, from its setpoints. The
 * journal shows a whole level less as soon as a battery leaves one, and an order by those figures
 * would drain the wrong batteries. A new leader starts again from the levels.
 */
final class EnergyTracker {
  private final Region region;

  /** The energy that each battery is sure to have at {@link #sampleMillis}, by direction. */
  private final long[][] joules = new long[2][0];

  private long sampleMillis;

  /** The states at {@link #sampleMillis}, until the first advance reads them. */
  private byte[] initialStates;

  /** It only copies the states, so that an instruction for now does not wait. */
  EnergyTracker(Region region, long timeMillis) {
    this.region = region;
    sampleMillis = timeMillis;
    initialStates = Arrays.copyOf(region.getStates(), region.getOffsetCount());
  }

  long getSampleMillis() {
    return sampleMillis;
  }

  /** Follows the region's latest setpoints from the last sample up to a time. */
  void advanceTo(long timeMillis, Optional<Schedule.Assignment> assignment) {
    if (initialStates.length > 0) {
      applyChargeLevels(initialStates, initialStates.length);
      initialStates = new byte[0];
    }
    assignment.ifPresent(latest -> followSetpoints(latest, timeMillis));
    applyChargeLevels(region.getStates(), region.getOffsetCount());
    sampleMillis = timeMillis;
  }

  private void followSetpoints(Schedule.Assignment assignment, long timeMillis) {
    Profile profile = assignment.profile();
    long fromMillis = Math.max(sampleMillis, assignment.timeMillis());
    if (fromMillis > sampleMillis) {
      // These stand for the setpoints of the instructions that they have replaced since.
      moveEnergy(assignment.split().decodeSetpoints(0), fromMillis - sampleMillis);
    }
    for (int point = 0; point + 1 < profile.watts().length; point++) {
      long segmentStartMillis = profile.startMillis() + profile.offsetsMillis()[point];
      long segmentEndMillis = profile.startMillis() + profile.offsetsMillis()[point + 1];
      long lower = Math.max(fromMillis, segmentStartMillis);
      long upper = Math.min(timeMillis, segmentEndMillis);
      if (lower < upper) {
        long lastMillis =
            Proportions.scaleValue(
                upper - lower,
                (lower + upper) / 2 - segmentStartMillis,
                segmentEndMillis - segmentStartMillis);
        moveEnergy(assignment.split().decodeSetpoints(point), upper - lower - lastMillis);
        moveEnergy(assignment.split().decodeSetpoints(point + 1), lastMillis);
      }
    }
  }

  /** Corrects each battery's energy to the range of its journaled charge level. */
  private void applyChargeLevels(byte[] states, int offsetCount) {
    for (Direction direction : Direction.values()) {
      long[] previous = joules[direction.ordinal()];
      long[] present = Arrays.copyOf(previous, offsetCount);
      for (int offset = 0; offset < present.length; offset++) {
        int level = RegionAvailability.getChargeLevel(states[offset]);
        int wattHours = region.getCapacityWattHours(offset);
        long minJoules = UsableEnergy.computeJoules(direction, level, wattHours);
        long maxJoules =
            UsableEnergy.computeJoules(direction, level + direction.getSign(), wattHours);
        present[offset] =
            wattHours == 0
                ? Long.MIN_VALUE / 2
                : offset < previous.length
                    ? Math.clamp(present[offset], minJoules, maxJoules)
                    : minJoules;
      }
      joules[direction.ordinal()] = present;
    }
  }

  /**
   * Returns little more than {@code requiredWatts} of {@code limits}, on the batteries that {@code
   * order} uses first for a duration. Deprioritized links stay as a last resort.
   */
  Capacity applyOrder(Capacity limits, SplitOrder order, long requiredWatts, long durationMillis) {
    Direction direction = limits.direction();
    long seconds = Math.ceilDiv(durationMillis, 1000);
    long[] maxShares = new long[limits.offsetCount()];
    Arrays.setAll(maxShares, i -> isDeprioritized(limits, i) ? 0 : limits.getWatts(i) * seconds);
    long[] shares = new long[maxShares.length];
    Arrays.setAll(shares, i -> Math.clamp(joules[direction.ordinal()][i], 0, maxShares[i]));
    if (reduceShares(shares, requiredWatts * seconds, direction, order) > 0) {
      // The rest must come from energy that the batteries are not sure to have.
      System.arraycopy(maxShares, 0, shares, 0, shares.length);
      reduceShares(shares, requiredWatts * seconds, direction, SplitOrder.SAME_DIRECTION);
    }
    return limits.replaceWatts(
        offset ->
            isDeprioritized(limits, offset)
                ? limits.getWatts(offset)
                : Math.min(
                    limits.getWatts(offset),
                    shares[offset] == 0
                        ? 0
                        : Math.max(
                            Capacity.MIN_WATTS, (int) Math.ceilDiv(shares[offset], seconds))));
  }

  private long reduceShares(
      long[] shares, long requiredJoules, Direction direction, SplitOrder order) {
    Direction priority = order.getPriority(direction);
    return new WaterFilling()
        .reduceShares(
            shares,
            requiredJoules,
            joules[priority.ordinal()],
            region.listLimitWatts(priority, _ -> true),
            priority == direction);
  }

  private static boolean isDeprioritized(Capacity capacity, int offset) {
    return capacity.getLinkClass(offset) == RegionAvailability.DEPRIORITIZED_LINK_CLASS;
  }

  private void moveEnergy(int[] setpoints, long millis) {
    for (int offset = 0; offset < Math.min(setpoints.length, joules[0].length); offset++) {
      long exportedJoules = setpoints[offset] * millis / 1000;
      long storedJoules =
          exportedJoules > 0 ? -exportedJoules : UsableEnergy.deductLoss(-exportedJoules);
      joules[0][offset] += storedJoules;
      joules[1][offset] += exportedJoules;
    }
  }
}
