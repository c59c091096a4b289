package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.model.dispatch.ZoneShares;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Computes the next shares of one zone in one direction. Every array has a value for each of the
 * zone's batteries, as a magnitude.
 *
 * @param powerWatts what a battery could deliver now if the zone had no limit
 * @param joules the energy that it is sure to be able to move
 * @param ratedWatts its rating, whatever its state
 */
record ShareCalculator(int limitWatts, long[] powerWatts, long[] joules, long[] ratedWatts) {
  /** Shares follow energy for instructions of up to about four hours. */
  private static final long MAX_DURATION_SECONDS = 1 << 14;

  private static final long MIN_DURATION_SECONDS = 1 << 6;

  /** An entry holds all the zone's shares, so smaller gains wait. */
  private static final long MIN_POWER_GAIN_DIVISOR = 200;

  private static final long MIN_ENERGY_GAIN_DIVISOR = 20;

  /**
   * Takes one step towards the best shares. It raises shares only by {@code freeShare}, so what it
   * takes from a battery is given to another in a later step.
   *
   * @param freeShare the part of the limit that no battery can still be using
   * @param setpointSource a share is never lowered below the deliverable setpoint that uses it
   */
  long[] computeNextShares(long[] shares, long freeShare, Supplier<long[]> setpointSource) {
    long[] demandWatts = computeDemand();
    if (freeShare < ZoneShares.WHOLE / MIN_POWER_GAIN_DIVISOR
        && !hasGain(shares, powerWatts, MIN_POWER_GAIN_DIVISOR)
        && !hasGain(shares, demandWatts, MIN_ENERGY_GAIN_DIVISOR)) {
      return shares;
    }
    long[] setpointWatts = setpointSource.get();
    long[] targetWatts = computeTargets(demandWatts);
    long[] nextShares = new long[shares.length];
    long[] deficits = new long[shares.length];
    for (int i = 0; i < shares.length; i++) {
      long targetShare = convertToShare(targetWatts[i]);
      long usedWatts = Math.min(limitWatts, selectDeliverableWatts(setpointWatts[i]));
      nextShares[i] = Math.min(shares[i], Math.max(targetShare, convertToShare(usedWatts)));
      deficits[i] = Math.max(0, targetShare - shares[i]);
    }
    // Completing one share after another leaves at most one too small to be delivered.
    long remainingShare = freeShare;
    for (int i = 0; i < shares.length; i++) {
      long addedShare = Math.min(remainingShare, deficits[i]);
      nextShares[i] += addedShare;
      remainingShare -= addedShare;
    }
    return nextShares;
  }

  /** Returns what each battery can hold for the longest duration for which they reach the limit. */
  private long[] computeDemand() {
    long[] demandWatts = new long[powerWatts.length];
    for (long seconds = MAX_DURATION_SECONDS;
        seconds >= MIN_DURATION_SECONDS && sumValues(powerWatts) > limitWatts;
        seconds /= 2) {
      int shift = Long.numberOfTrailingZeros(seconds);
      for (int i = 0; i < demandWatts.length; i++) {
        long watts = Math.min(powerWatts[i], joules[i] >> shift);
        demandWatts[i] = selectDeliverableWatts(watts);
      }
      if (sumValues(demandWatts) >= limitWatts) {
        return demandWatts;
      }
    }
    return powerWatts;
  }

  private boolean hasGain(long[] shares, long[] demandWatts, long minGainDivisor) {
    long usableWatts = 0;
    for (int i = 0; i < shares.length; i++) {
      long shareWatts = ZoneShares.computeWatts(shares[i], limitWatts);
      usableWatts += Math.min(demandWatts[i], selectDeliverableWatts(shareWatts));
    }
    long possibleWatts = Math.min(limitWatts, sumValues(demandWatts));
    return (possibleWatts - usableWatts) * minGainDivisor > possibleWatts;
  }

  /**
   * Divides the limit pro rata to demand. What exceeds all demand goes to the batteries that may
   * need it later, so that one which reconnects need not wait.
   */
  private long[] computeTargets(long[] demandWatts) {
    long surplusWatts = limitWatts - sumValues(demandWatts);
    if (surplusWatts <= 0) {
      return Proportions.divideTotal(limitWatts, selectDeliverable(demandWatts));
    }
    long[] weights = new long[demandWatts.length];
    Arrays.setAll(weights, i -> Math.max(0, ratedWatts[i] - demandWatts[i]));
    if (sumValues(weights) < surplusWatts) {
      return sumValues(ratedWatts) == 0
          ? ratedWatts
          : Proportions.divideTotal(limitWatts, ratedWatts);
    }
    long[] targetWatts = Proportions.divideTotal(surplusWatts, weights);
    Arrays.setAll(targetWatts, i -> targetWatts[i] + demandWatts[i]);
    return targetWatts;
  }

  /** Leaves out the smallest demands, until the share of every other is enough to be delivered. */
  private long[] selectDeliverable(long[] demandWatts) {
    long[] selected = demandWatts.clone();
    long totalWatts = sumValues(demandWatts);
    int[] ascendingIndexes =
        IntStream.range(0, selected.length).filter(i -> selected[i] > 0).toArray();
    IntArrays.stableSort(ascendingIndexes, (a, b) -> Long.compare(selected[a], selected[b]));
    for (int i : ascendingIndexes) {
      if (selected[i] * limitWatts / totalWatts >= Capacity.MIN_WATTS
          || totalWatts - selected[i] < limitWatts) {
        break;
      }
      totalWatts -= selected[i];
      selected[i] = 0;
    }
    return selected;
  }

  /** Returns {@code floor(watts x WHOLE / limitWatts)}, by long division in two steps. */
  private long convertToShare(long watts) {
    int halfBitCount = Long.numberOfTrailingZeros(ZoneShares.WHOLE) / 2;
    long dividend = watts << halfBitCount;
    return ((dividend / limitWatts) << halfBitCount)
        + ((dividend % limitWatts) << halfBitCount) / limitWatts;
  }

  private static long selectDeliverableWatts(long watts) {
    return watts < Capacity.MIN_WATTS ? 0 : watts;
  }

  private static long sumValues(long[] values) {
    long sum = 0;
    for (long value : values) {
      sum += value;
    }
    return sum;
  }
}
