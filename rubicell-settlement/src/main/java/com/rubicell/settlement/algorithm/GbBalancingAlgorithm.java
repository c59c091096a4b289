package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.statement.GbBalancingResult;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * {@code gb-balancing/1} for one region, as in docs/spec/algorithms.md. The algorithm is frozen: a
 * change of any result needs a new version.
 */
public final class GbBalancingAlgorithm {
  private final PeriodInterval interval;
  private final long[] baselineJoules;
  private final long[] scheduledJoules;

  /** The schedule equals the baseline from this second offset on. */
  private int scheduleEndSecond;

  private long offerJoules;
  private long bidJoules;

  /** The prices of one region and period. */
  public record Prices(long offerPrice, long bidPrice, long systemPrice) {}

  private GbBalancingAlgorithm(PeriodInterval interval, List<PowerProfile> baselineSegments) {
    this.interval = interval;
    baselineJoules = new long[interval.seconds()];
    for (PowerProfile segment : baselineSegments) {
      int endSecond = interval.ceilToOffset(segment.getEndMillis());
      for (int second = interval.ceilToOffset(segment.getStartMillis());
          second < endSecond;
          second++) {
        baselineJoules[second] = computeLevel(segment, second);
      }
    }
    scheduledJoules = baselineJoules.clone();
  }

  /**
   * Settles one region.
   *
   * @param baselineSegments profiles with points on whole seconds; the baseline is zero elsewhere
   * @param instructions in journal order
   */
  public static GbBalancingResult settleRegion(
      PeriodInterval interval,
      List<PowerProfile> baselineSegments,
      List<RegionInstruction> instructions,
      long meteredJoules,
      Prices prices) {
    var algorithm = new GbBalancingAlgorithm(interval, baselineSegments);
    for (RegionInstruction instruction : instructions) {
      algorithm.applyProfile(roundUpToSeconds(instruction.profile()));
      if (instruction.hasExpiredSuccessor()) {
        algorithm.restoreBaseline(0);
      }
    }
    return algorithm.computeResult(meteredJoules, prices);
  }

  private static PowerProfile roundUpToSeconds(PowerProfile profile) {
    long[] timesMillis = profile.timesMillis().clone();
    for (int i = 0; i < timesMillis.length; i++) {
      timesMillis[i] -= Math.ceilMod(timesMillis[i], PeriodInterval.MILLIS_PER_SECOND);
    }
    return new PowerProfile(timesMillis, profile.watts());
  }

  private long computeLevel(PowerProfile profile, int second) {
    long startMillis = interval.toMillis(second);
    return profile.integrateJoules(startMillis, startMillis + PeriodInterval.MILLIS_PER_SECOND);
  }

  private void applyProfile(PowerProfile profile) {
    int endSecond = interval.ceilToOffset(profile.getEndMillis());
    for (int second = interval.ceilToOffset(profile.getStartMillis());
        second < endSecond;
        second++) {
      setLevel(second, computeLevel(profile, second));
    }
    restoreBaseline(endSecond);
  }

  private void restoreBaseline(int fromSecond) {
    for (int second = fromSecond; second < scheduleEndSecond; second++) {
      setLevel(second, baselineJoules[second]);
    }
    scheduleEndSecond = fromSecond;
  }

  private void setLevel(int second, long joules) {
    long change = Math.subtractExact(joules, scheduledJoules[second]);
    scheduledJoules[second] = joules;
    offerJoules = Math.addExact(offerJoules, Math.max(change, 0));
    bidJoules = Math.addExact(bidJoules, Math.min(change, 0));
  }

  private GbBalancingResult computeResult(long meteredJoules, Prices prices) {
    long baseline = Arrays.stream(baselineJoules).reduce(0, Math::addExact);
    long accepted = offerJoules + bidJoules;
    long gap = Math.subtractExact(Math.addExact(baseline, accepted), meteredJoules);
    long nonDeliveredOffer = Math.clamp(gap, 0, offerJoules);
    long nonDeliveredBid = Math.clamp(gap, bidJoules, 0);
    long imbalance = Math.clamp(accepted, nonDeliveredBid, nonDeliveredOffer);
    long offerMargin = Math.max(Math.subtractExact(prices.offerPrice(), prices.systemPrice()), 0);
    long bidMargin = Math.min(Math.subtractExact(prices.bidPrice(), prices.systemPrice()), 0);
    BigInteger nonDeliveryValue =
        Money.computeValue(nonDeliveredOffer, offerMargin)
            .add(Money.computeValue(nonDeliveredBid, bidMargin));
    return new GbBalancingResult(
        prices.offerPrice(),
        prices.bidPrice(),
        baseline,
        offerJoules,
        bidJoules,
        nonDeliveredOffer,
        nonDeliveredBid,
        imbalance,
        Money.computePence(offerJoules, prices.offerPrice()),
        Money.computePence(bidJoules, prices.bidPrice()),
        Money.roundToPence(nonDeliveryValue.negate()),
        Money.roundToPence(Money.computeValue(imbalance, prices.systemPrice()).negate()));
  }
}
