package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.EnergyProjection.Effort;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/**
 * Divides a booking among regions, pro rata to what each can promise, and builds its setpoints. It
 * is a snapshot, so {@link #divideProfile} may run on another thread.
 */
public final class BookingDivision {
  private final List<RegionOffer> offers;
  private final List<ProvisionalSetpoints> setpoints;
  private final RegionSplit[] splits;
  private final Profile profile;
  private final long[][] baselineWatts;
  private final long[][] levelWatts;
  private final long inputVersion;
  private Optional<Splitter.Infeasible> refusal = Optional.empty();
  private List<EnergyDeficit> deficits = List.of();
  private long availableWatts;

  /** {@code baselineWatts} is by region and point. See {@link #isCurrent} for the version. */
  BookingDivision(
      List<RegionOffer> offers,
      List<ProvisionalSetpoints> setpoints,
      Profile profile,
      long[][] baselineWatts,
      long inputVersion) {
    this.offers = offers;
    this.setpoints = setpoints;
    splits = new RegionSplit[offers.size()];
    this.profile = profile;
    this.baselineWatts = baselineWatts;
    this.inputVersion = inputVersion;
    levelWatts = new long[offers.size()][profile.watts().length];
  }

  /** Call it once, before the getters. */
  public BookingDivision divideProfile(ParallelLoop loop) {
    if (!new ProfilePoints(profile.offsetsMillis(), profile.watts()).isCease()) {
      divideLevels(loop);
    }
    if (refusal.isPresent() && !isConstant()) {
      confirmAvailableWatts(refusal.get(), loop);
    }
    if (refusal.isEmpty()) {
      loop.runIterations(
          splits.length,
          i -> splits[i] = setpoints.get(i).createSplit(levelWatts[i], baselineWatts[i]));
    }
    return this;
  }

  public Splitter.Result getResult() {
    return refusal.isPresent() ? refusal.get() : new Splitter.Feasible(List.of(splits));
  }

  private void divideLevels(ParallelLoop loop) {
    // Quick offers are at most the exact ones, so only a refusal needs those.
    refusal = divideByOffers(loop, offers.size() == 1 ? profile::computePeakWatts : _ -> 0);
    if (refusal.isPresent() && offers.size() > 1) {
      refusal = divideByOffers(loop, _ -> RegionOffer.UNLIMITED_WATTS);
    }
    if (refusal.isEmpty()) {
      listDeficits(loop, _ -> true);
    }
    if (refusal.isEmpty() && deficits.isEmpty()) {
      return;
    }
    boolean isConstant = isConstant();
    if (refusal.isPresent() && !isConstant) {
      return;
    }
    PowerRange[] ranges = computeRanges(loop);
    if (Arrays.stream(ranges).anyMatch(PowerRange::isEmpty)) {
      refusal = refusal.map(old -> replaceAvailableWatts(old, 0));
      return;
    }
    long[] minWatts = Arrays.stream(ranges).mapToLong(PowerRange::minWatts).toArray();
    long[] maxWatts = Arrays.stream(ranges).mapToLong(PowerRange::maxWatts).toArray();
    // Each region then has at least what its later bookings need.
    if (RegionShares.divideAroundBaselines(
        profile, baselineWatts, minWatts, maxWatts, levelWatts)) {
      refusal = Optional.empty();
      // The search for a range has already planned its constant levels.
      listDeficits(loop, i -> Arrays.stream(levelWatts[i]).distinct().count() > 1);
    } else if (isConstant) {
      long watts = profile.watts()[0];
      long maxTotalWatts = Arrays.stream(maxWatts).sum();
      boolean isExport = watts == 0 ? maxTotalWatts > 0 : watts > 0;
      availableWatts = isExport ? maxTotalWatts : Arrays.stream(minWatts).sum();
      refusal = refusal.map(old -> replaceAvailableWatts(old, availableWatts));
    }
  }

  private boolean isConstant() {
    return Arrays.stream(profile.watts()).distinct().count() == 1;
  }

  private PowerRange[] computeRanges(ParallelLoop loop) {
    PowerRange[] ranges = new PowerRange[offers.size()];
    loop.runIterations(ranges.length, i -> ranges[i] = offers.get(i).computeRange());
    return ranges;
  }

  /**
   * The sum of the offers ignores what later bookings need of this span. If the profile is refused
   * when it is scaled to that peak, the refusal states the end of the regions' ranges, or else 0.
   */
  private void confirmAvailableWatts(Splitter.Infeasible old, ParallelLoop loop) {
    if (old.leastWatts() != 0 || acceptsPeak(old, old.availableWatts(), loop)) {
      return;
    }
    long watts =
        Arrays.stream(computeRanges(loop))
            .mapToLong(old.requestedWatts() > 0 ? PowerRange::maxWatts : PowerRange::minWatts)
            .sum();
    refusal = Optional.of(replaceAvailableWatts(old, acceptsPeak(old, watts, loop) ? watts : 0));
  }

  /** Returns whether the profile fits if the peak that {@code old} refused is {@code peakWatts}. */
  private boolean acceptsPeak(Splitter.Infeasible old, long peakWatts, ParallelLoop loop) {
    if (Long.signum(peakWatts) != Long.signum(old.requestedWatts())) {
      return false;
    }
    long[] watts =
        Arrays.stream(profile.watts())
            .map(value -> Proportions.scaleValue(value, peakWatts, old.requestedWatts()))
            .toArray();
    var scaled =
        new BookingDivision(
            offers,
            setpoints,
            new Profile(profile.startMillis(), profile.offsetsMillis(), watts),
            baselineWatts,
            inputVersion);
    scaled.divideLevels(loop);
    return scaled.refusal.isEmpty() && scaled.deficits.isEmpty();
  }

  private static Splitter.Infeasible replaceAvailableWatts(Splitter.Infeasible old, long watts) {
    return new Splitter.Infeasible(
        old.requestedWatts(), watts, old.leastWatts(), old.durationMillis());
  }

  /** Returns the greatest level in the profile's direction without deficits, or 0 if unknown. */
  public long getAvailableWatts() {
    return availableWatts;
  }

  private Optional<Splitter.Infeasible> divideByOffers(
      ParallelLoop loop, ToLongFunction<Direction> sufficientWatts) {
    return RegionShares.divideProfile(
        profile,
        offers.stream().mapToLong(offer -> offer.estimateUncontrolledOutput().watts()).sum(),
        offers.size() > 1 ? baselineWatts : new long[0][],
        (direction, millis) -> {
          long[] watts = new long[offers.size()];
          long enoughWatts = sufficientWatts.applyAsLong(direction);
          loop.runIterations(
              watts.length,
              i -> watts[i] = offers.get(i).computeWatts(direction, millis, enoughWatts));
          return watts;
        },
        levelWatts);
  }

  private void listDeficits(ParallelLoop loop, IntPredicate positionFilter) {
    List<List<EnergyDeficit>> lists =
        new ArrayList<>(Collections.nCopies(offers.size(), List.of()));
    loop.runIterations(
        offers.size(), i -> lists.set(i, positionFilter.test(i) ? findDeficits(i) : List.of()));
    deficits = lists.stream().flatMap(List::stream).toList();
  }

  /** Returns the bookings whose missing energy it would increase. */
  public List<EnergyDeficit> getDeficits() {
    return deficits;
  }

  /** Returns whether no entry has since changed the regions' spans or {@code newInputVersion}. */
  boolean isCurrent(Schedule schedule, long newInputVersion, long timeMillis) {
    return inputVersion == newInputVersion
        && offers.stream()
            .map(RegionOffer::projection)
            .allMatch(
                projection ->
                    listOpenLevels(projection.getScheduledLevels(), timeMillis)
                        .equals(
                            listOpenLevels(
                                schedule.getLevels(projection.getRegionIndex()), timeMillis)));
  }

  public int getRegionCount() {
    return offers.size();
  }

  int[] listRegionIndexes() {
    return offers.stream().mapToInt(offer -> offer.projection().getRegionIndex()).toArray();
  }

  Optional<Splitter.Infeasible> getRefusal() {
    return refusal;
  }

  private List<EnergyDeficit> findDeficits(int position) {
    EnergyProjection projection = offers.get(position).projection();
    List<Level> levels = projection.getScheduledLevels();
    if (levels.isEmpty() || levels.getLast().span().endMillis() <= profile.getEndMillis()) {
      return List.of();
    }
    Profile regionProfile =
        offers
            .get(position)
            .estimateUncontrolledOutput()
            .computeBatteryProfile(
                new Profile(profile.startMillis(), profile.offsetsMillis(), levelWatts[position]));
    return projection.findIncreasedDeficits(
        projection.previewInsertion(regionProfile, profile.getSpan()), Effort.FULL);
  }

  private static List<Level> listOpenLevels(List<Level> levels, long timeMillis) {
    return levels.subList(Schedule.findPosition(levels, timeMillis), levels.size());
  }
}
