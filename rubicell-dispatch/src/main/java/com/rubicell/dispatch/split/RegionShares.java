package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.split.Splitter.Infeasible;
import java.util.Arrays;
import java.util.Optional;

/**
 * Divides each direction of a profile among regions, pro rata to their capacities. A region whose
 * shares of the two directions differ passes 0 W at another time than the profile, and so needs
 * more than its share of the energy in one of them.
 */
public final class RegionShares {
  /** Rounding a region's level changes its duration by less than 1/256, unless it is tiny. */
  private static final int ROUNDING_DIVISOR = 256;

  /** Computes capacities. The levels fit the last result for each direction. */
  public interface CapacitySource {
    /** Returns the magnitude of the power that each region can hold for its duration. */
    long[] computeWatts(Direction direction, long[] durationsMillis);
  }

  private final Profile profile;
  private final CapacitySource source;
  private final long[][] levelWatts;

  private RegionShares(Profile profile, CapacitySource source, long[][] levelWatts) {
    this.profile = profile;
    this.source = source;
    this.levelWatts = levelWatts;
  }

  /** Writes the levels to {@code levelWatts[region][point]}. They are invalid after a refusal. */
  public static Optional<Infeasible> divideProfile(
      Profile profile, CapacitySource source, long[][] levelWatts) {
    var shares = new RegionShares(profile, source, levelWatts);
    Optional<Infeasible> refusal = shares.divideProRata(/* countsWholeRamps= */ false);
    if (levelWatts.length == 1 || profile.divideAtZero().watts().length == profile.watts().length) {
      return refusal;
    }
    for (Direction direction : Direction.values()) {
      refusal = selectStricter(refusal, shares.checkRegionLevels(direction));
    }
    if (refusal.isEmpty()) {
      return refusal;
    }
    Infeasible first = refusal.get();
    return shares
        .divideProRata(/* countsWholeRamps= */ true)
        .map(second -> isStricter(second, first) ? first : second);
  }

  /**
   * @param countsWholeRamps whether a ramp through 0 W counts in each direction until its end,
   *     which bounds the energy of any shares
   */
  private Optional<Infeasible> divideProRata(boolean countsWholeRamps) {
    Optional<Infeasible> refusal = Optional.empty();
    for (Direction direction : Direction.values()) {
      long peakWatts = profile.computePeakWatts(direction);
      if (peakWatts == 0) {
        continue;
      }
      long[] durationsMillis = new long[levelWatts.length];
      Arrays.fill(
          durationsMillis,
          computeDurationMillis(
              countsWholeRamps
                  ? Arrays.stream(profile.watts())
                      .map(watts -> direction.getSign() * direction.getMagnitude(watts))
                      .toArray()
                  : profile.watts(),
              direction));
      long[] regionWatts = source.computeWatts(direction, durationsMillis);
      long availableWatts = Arrays.stream(regionWatts).sum();
      if (availableWatts < peakWatts && refusal.isEmpty()) {
        refusal = Optional.of(createRefusal(direction, availableWatts, durationsMillis[0]));
      }
      for (int point = 0; point < profile.watts().length && availableWatts > 0; point++) {
        long watts = direction.getMagnitude(profile.watts()[point]);
        if (watts > 0) {
          long[] shares = Proportions.divideTotal(watts, regionWatts);
          for (int i = 0; i < shares.length; i++) {
            levelWatts[i][point] = direction.getSign() * shares[i];
          }
        }
      }
    }
    return refusal;
  }

  /** Checks each level that lasts longer in {@code direction} than the profile does. */
  private Optional<Infeasible> checkRegionLevels(Direction direction) {
    // Rounding can put a region's peak at another point than the profile's.
    long[] peakWatts =
        Arrays.stream(levelWatts)
            .mapToLong(watts -> createLevel(watts).computePeakWatts(direction))
            .toArray();
    long profileMillis = computeDurationMillis(profile.watts(), direction);
    long[] durationsMillis = new long[levelWatts.length];
    Arrays.setAll(
        durationsMillis,
        i -> {
          long millis = peakWatts[i] == 0 ? 0 : computeDurationMillis(levelWatts[i], direction);
          return millis > profileMillis + profileMillis / ROUNDING_DIVISOR ? millis : profileMillis;
        });
    long[] regionWatts = source.computeWatts(direction, durationsMillis);
    Optional<Infeasible> refusal = Optional.empty();
    for (int i = 0; i < regionWatts.length; i++) {
      if (durationsMillis[i] > profileMillis && peakWatts[i] > regionWatts[i]) {
        long watts =
            Proportions.scaleValue(
                profile.computePeakWatts(direction), regionWatts[i], peakWatts[i]);
        refusal =
            selectStricter(
                refusal,
                Optional.of(
                    createRefusal(
                        direction, watts - watts / ROUNDING_DIVISOR, durationsMillis[i])));
      }
    }
    return refusal;
  }

  private long computeDurationMillis(long[] watts, Direction direction) {
    return createLevel(watts).computeFullPowerMillis(direction, 0);
  }

  private Profile createLevel(long[] watts) {
    return new Profile(0, profile.offsetsMillis(), watts);
  }

  private Infeasible createRefusal(Direction direction, long availableWatts, long durationMillis) {
    return new Infeasible(
        direction.getSign() * profile.computePeakWatts(direction),
        direction.getSign() * availableWatts,
        durationMillis);
  }

  private static Optional<Infeasible> selectStricter(
      Optional<Infeasible> first, Optional<Infeasible> second) {
    return first.isEmpty() || (second.isPresent() && isStricter(second.get(), first.get()))
        ? second
        : first;
  }

  /** Returns whether a smaller part of the requested power is available in {@code refusal}. */
  private static boolean isStricter(Infeasible refusal, Infeasible other) {
    return Proportions.scaleValue(1L << 62, refusal.availableWatts(), refusal.requestedWatts())
        < Proportions.scaleValue(1L << 62, other.availableWatts(), other.requestedWatts());
  }
}
