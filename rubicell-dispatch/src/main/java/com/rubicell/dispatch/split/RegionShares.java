package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.UncontrolledOutput;
import com.rubicell.dispatch.split.Splitter.Infeasible;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Divides a profile among regions, pro rata to their capacities. A region whose shares of the two
 * directions differ passes 0 W at another time than the profile, and meanwhile works against the
 * others. So a ramp through 0 W gets equal shares in both directions if those fit.
 */
public final class RegionShares {
  /** Computes capacities. The levels fit the last result for each direction. */
  public interface CapacitySource {
    /**
     * Returns the greatest power in {@code direction} that each region can hold for a duration. It
     * is negative for a region that cannot reach 0 W.
     */
    long[] computeWatts(Direction direction, long durationMillis);
  }

  /** The profile's peak in one direction, and what each region can give to it. */
  private record Supply(
      Direction direction, long peakWatts, long durationMillis, long[] regionWatts) {
    long sumWatts() {
      return Arrays.stream(regionWatts).sum();
    }

    /** Returns the available part of the peak, in units of 2^-62. */
    long computeCoverage() {
      return Proportions.scaleValue(Math.clamp(sumWatts(), 0, peakWatts), 1L << 62, peakWatts);
    }

    /** Limits each region to the part of this peak that it can give to that of {@code other}. */
    Supply limitTo(Supply other) {
      long[] watts = new long[regionWatts.length];
      Arrays.setAll(
          watts,
          i ->
              Math.min(
                  regionWatts[i],
                  Proportions.scaleValue(
                      Math.clamp(other.regionWatts[i], 0, other.peakWatts << 16),
                      peakWatts,
                      other.peakWatts)));
      return new Supply(direction, peakWatts, durationMillis, watts);
    }
  }

  private RegionShares() {}

  /**
   * Writes the levels to {@code levelWatts[region][point]}, unless it returns a refusal.
   *
   * @param uncontrolledWatts the sum of the regions' {@link UncontrolledOutput}
   * @param baselineWatts by region and point, or empty
   */
  static Optional<Infeasible> divideProfile(
      Profile profile,
      long uncontrolledWatts,
      long[][] baselineWatts,
      CapacitySource source,
      long[][] levelWatts) {
    Optional<Infeasible> excess = findUncontrolledExcess(profile, uncontrolledWatts, source);
    if (excess.isPresent()) {
      return excess;
    }
    if (Arrays.stream(baselineWatts).flatMapToLong(Arrays::stream).anyMatch(watts -> watts != 0)) {
      long durationMillis = profile.getEndMillis() - profile.startMillis();
      long[] maxWatts = source.computeWatts(Direction.EXPORT, durationMillis);
      long[] minWatts =
          Arrays.stream(source.computeWatts(Direction.IMPORT, durationMillis))
              .map(watts -> -watts)
              .toArray();
      if (divideAroundBaselines(profile, baselineWatts, minWatts, maxWatts, levelWatts)) {
        return Optional.empty();
      }
    }
    List<Supply> supplies = listSupplies(profile, source, /* countsWholeRamps= */ false);
    if (levelWatts.length > 1 && profile.divideAtZero().watts().length > profile.watts().length) {
      // The greater peak gives the finer unit.
      supplies.sort(Comparator.comparingLong(Supply::peakWatts));
      Supply common = supplies.getLast().limitTo(supplies.getFirst());
      if (common.sumWatts() >= common.peakWatts()) {
        for (Direction direction : Direction.values()) {
          writeLevels(profile, direction, common.regionWatts(), levelWatts);
        }
        return Optional.empty();
      }
      supplies = listSupplies(profile, source, /* countsWholeRamps= */ true);
      if (supplies.stream().anyMatch(each -> each.computeCoverage() < common.computeCoverage())) {
        return findRefusal(List.of(common));
      }
    }
    Optional<Infeasible> refusal = findRefusal(supplies);
    if (refusal.isEmpty()) {
      supplies.forEach(
          each -> writeLevels(profile, each.direction(), each.regionWatts(), levelWatts));
    }
    return refusal;
  }

  /**
   * Refuses a profile that lies wholly between 0 W and the least output that the homes allow. A
   * ramp may pass through that range.
   */
  private static Optional<Infeasible> findUncontrolledExcess(
      Profile profile, long uncontrolledWatts, CapacitySource source) {
    Direction direction = uncontrolledWatts > 0 ? Direction.EXPORT : Direction.IMPORT;
    long peakWatts = profile.computePeakWatts(direction);
    if (peakWatts >= Math.abs(uncontrolledWatts)
        || profile.computePeakWatts(direction.getOpposite()) > 0) {
      return Optional.empty();
    }
    long millis = profile.getEndMillis() - profile.startMillis();
    long leastWatts = -Arrays.stream(source.computeWatts(direction.getOpposite(), millis)).sum();
    int sign = direction.getSign();
    if (peakWatts >= leastWatts) {
      return Optional.empty();
    }
    long mostWatts = Arrays.stream(source.computeWatts(direction, millis)).sum();
    return Optional.of(
        new Infeasible(sign * peakWatts, sign * mostWatts, sign * leastWatts, millis));
  }

  /**
   * Divides the total less the baselines pro rata to how far each region can move from its own, so
   * that none is instructed against the others. A region's level is then not in proportion to the
   * profile, so it must be able to hold each point for the whole duration. Returns false otherwise.
   */
  static boolean divideAroundBaselines(
      Profile profile,
      long[][] baselineWatts,
      long[] minWatts,
      long[] maxWatts,
      long[][] levelWatts) {
    long minTotalWatts = Arrays.stream(minWatts).sum();
    long maxTotalWatts = Arrays.stream(maxWatts).sum();
    if (Arrays.stream(profile.watts()).anyMatch(w -> w < minTotalWatts || w > maxTotalWatts)) {
      return false;
    }
    for (int point = 0; point < profile.watts().length; point++) {
      long changeWatts = profile.watts()[point];
      for (int i = 0; i < levelWatts.length; i++) {
        levelWatts[i][point] = Math.clamp(baselineWatts[i][point], minWatts[i], maxWatts[i]);
        changeWatts -= levelWatts[i][point];
      }
      if (changeWatts != 0) {
        long[] roomWatts = new long[levelWatts.length];
        for (int i = 0; i < roomWatts.length; i++) {
          roomWatts[i] =
              Math.abs((changeWatts > 0 ? maxWatts : minWatts)[i] - levelWatts[i][point]);
        }
        long[] shares = Proportions.divideTotal(Math.abs(changeWatts), roomWatts);
        for (int i = 0; i < shares.length; i++) {
          levelWatts[i][point] += Long.signum(changeWatts) * shares[i];
        }
      }
    }
    return true;
  }

  /**
   * @param countsWholeRamps whether a ramp through 0 W counts in each direction until its end,
   *     which bounds the energy of any shares
   */
  private static List<Supply> listSupplies(
      Profile profile, CapacitySource source, boolean countsWholeRamps) {
    List<Supply> supplies = new ArrayList<>();
    for (Direction direction : Direction.values()) {
      long peakWatts = profile.computePeakWatts(direction);
      if (peakWatts > 0) {
        long[] watts =
            countsWholeRamps
                ? Arrays.stream(profile.watts())
                    .map(value -> direction.getSign() * direction.getMagnitude(value))
                    .toArray()
                : profile.watts();
        long millis =
            new Profile(0, profile.offsetsMillis(), watts).computeFullPowerMillis(direction, 0);
        supplies.add(
            new Supply(direction, peakWatts, millis, source.computeWatts(direction, millis)));
      }
    }
    return supplies;
  }

  /** Names the direction of which the least part is available. */
  private static Optional<Infeasible> findRefusal(List<Supply> supplies) {
    return supplies.stream()
        .filter(supply -> supply.sumWatts() < supply.peakWatts())
        .min(Comparator.comparingLong(Supply::computeCoverage))
        .map(
            supply ->
                new Infeasible(
                    supply.direction().getSign() * supply.peakWatts(),
                    supply.direction().getSign() * supply.sumWatts(),
                    /* leastWatts= */ 0,
                    supply.durationMillis()));
  }

  private static void writeLevels(
      Profile profile, Direction direction, long[] boundWatts, long[][] levelWatts) {
    long[] weights = Arrays.stream(boundWatts).map(watts -> Math.max(0, watts)).toArray();
    for (int point = 0; point < profile.watts().length; point++) {
      long watts = direction.getMagnitude(profile.watts()[point]);
      if (watts > 0) {
        long[] shares = Proportions.divideTotal(watts, weights);
        for (int i = 0; i < shares.length; i++) {
          levelWatts[i][point] = direction.getSign() * shares[i];
        }
      }
    }
  }
}
