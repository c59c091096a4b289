package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * {@code gb-balancing} for one region, as in docs/spec/algorithms.md. Both versions are frozen: a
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

  /** {@code baselineSegments} have points on whole seconds. The baseline is zero elsewhere. */
  public GbBalancingAlgorithm(PeriodInterval interval, List<PowerProfile> baselineSegments) {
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

  /** Computes the volumes of version 1 from {@code instructions}, which are in journal order. */
  public void applyInstructions(List<RegionInstruction> instructions) {
    for (RegionInstruction instruction : instructions) {
      applyProfile(roundUpToSeconds(instruction.profile()));
      if (instruction.hasExpiredSuccessor()) {
        restoreBaseline(0);
      }
    }
  }

  /** Computes the volumes of version 2 from {@code spans}, which are in journal order. */
  public void applySpans(List<AcceptedSpan> spans) {
    long[] displacingIndexBySecond = new long[interval.seconds()];
    for (AcceptedSpan accepted : spans) {
      RegionInstruction instruction = accepted.instruction();
      PowerProfile profile = roundUpToSeconds(instruction.profile());
      long firstWatts = profile.watts()[0];
      boolean isConstant = Arrays.stream(profile.watts()).allMatch(watts -> watts == firstWatts);
      int endSecond = interval.ceilToOffset(instruction.span().endMillis());
      for (int second = interval.ceilToOffset(instruction.span().startMillis());
          second < endSecond;
          second++) {
        if (displacingIndexBySecond[second] != instruction.entryIndex()) {
          setLevel(second, baselineJoules[second]);
        }
        setLevel(second, isConstant ? firstWatts : computeLevel(profile, second));
        displacingIndexBySecond[second] = accepted.displacingIndex();
      }
    }
    for (int second = 0; second < interval.seconds(); second++) {
      if (displacingIndexBySecond[second] != AcceptedSpan.NOT_DISPLACED) {
        setLevel(second, baselineJoules[second]);
      }
    }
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

  public GbBalancingResult computeResult(Ruleset ruleset, long deliveredJoules, Prices prices) {
    long baseline = Arrays.stream(baselineJoules).reduce(0, Math::addExact);
    long accepted = offerJoules + bidJoules;
    long gap = Math.subtractExact(Math.addExact(baseline, accepted), deliveredJoules);
    long nonDeliveredOffer = Math.clamp(gap, 0, offerJoules);
    long nonDeliveredBid = Math.clamp(gap, bidJoules, 0);
    long imbalance = Math.clamp(accepted, nonDeliveredBid, nonDeliveredOffer);
    long offerMargin = Math.max(Math.subtractExact(prices.offerPrice(), prices.systemPrice()), 0);
    long bidMargin = Math.min(Math.subtractExact(prices.bidPrice(), prices.systemPrice()), 0);
    BigInteger nonDeliveryValue =
        Money.computeValue(nonDeliveredOffer, offerMargin)
            .add(Money.computeValue(nonDeliveredBid, bidMargin));
    var rounder = new AmountRounder(ruleset);
    return new GbBalancingResult(
        prices.offerPrice(),
        prices.bidPrice(),
        baseline,
        offerJoules,
        bidJoules,
        nonDeliveredOffer,
        nonDeliveredBid,
        imbalance,
        rounder.roundProduct(offerJoules, prices.offerPrice()),
        rounder.roundProduct(bidJoules, prices.bidPrice()),
        rounder.roundValue(nonDeliveryValue.negate()),
        rounder.roundValue(Money.computeValue(imbalance, prices.systemPrice()).negate()));
  }
}
