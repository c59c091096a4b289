package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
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

  private final ExactSum offerJoules = new ExactSum();
  private final ExactSum bidJoules = new ExactSum();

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
    long previousJoules = scheduledJoules[second];
    if (joules != previousJoules) {
      ExactSum volume = joules > previousJoules ? offerJoules : bidJoules;
      volume.add(joules);
      volume.subtract(previousJoules);
      scheduledJoules[second] = joules;
    }
  }

  public GbBalancingResult computeResult(Ruleset ruleset, long deliveredJoules, Prices prices) {
    var baseline = new ExactSum();
    Arrays.stream(baselineJoules).forEach(baseline::add);
    BigInteger offer = offerJoules.getValue();
    BigInteger bid = bidJoules.getValue();
    BigInteger accepted = offer.add(bid);
    BigInteger gap =
        baseline.getValue().add(accepted).subtract(BigInteger.valueOf(deliveredJoules));
    BigInteger nonDeliveredOffer = gap.max(BigInteger.ZERO).min(offer);
    BigInteger nonDeliveredBid = gap.min(BigInteger.ZERO).max(bid);
    BigInteger imbalance = accepted.min(nonDeliveredOffer).max(nonDeliveredBid);
    var offerPrice = BigInteger.valueOf(prices.offerPrice());
    var bidPrice = BigInteger.valueOf(prices.bidPrice());
    var systemPrice = BigInteger.valueOf(prices.systemPrice());
    BigInteger offerMargin = offerPrice.subtract(systemPrice).max(BigInteger.ZERO);
    BigInteger bidMargin = bidPrice.subtract(systemPrice).min(BigInteger.ZERO);
    BigInteger nonDeliveryValue =
        nonDeliveredOffer.multiply(offerMargin).add(nonDeliveredBid.multiply(bidMargin));
    var rounder = new AmountRounder(ruleset);
    return new GbBalancingResult(
        prices.offerPrice(),
        prices.bidPrice(),
        baseline.getValue().longValueExact(),
        offer,
        bid,
        nonDeliveredOffer.longValueExact(),
        nonDeliveredBid.longValueExact(),
        imbalance.longValueExact(),
        rounder.roundValue(offer.multiply(offerPrice)),
        rounder.roundValue(bid.multiply(bidPrice)),
        rounder.roundValue(nonDeliveryValue.negate()).longValueExact(),
        rounder.roundValue(imbalance.multiply(systemPrice).negate()).longValueExact());
  }
}
