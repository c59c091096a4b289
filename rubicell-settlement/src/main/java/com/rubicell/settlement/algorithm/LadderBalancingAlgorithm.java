package com.rubicell.settlement.algorithm;

import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.GbBalancingResult.PairResult;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** {@code gb-balancing/3} and {@code /4} for one region, as in docs/spec/baselines.md. */
public final class LadderBalancingAlgorithm {
  private final Ruleset ruleset;
  private final RegionLadder ladder;
  private final RegionBaseline baseline;
  private final BigInteger systemPrice;

  /** Ascending by pair id. */
  private final List<Band> bands = new ArrayList<>();

  /** One pair's range of deviations from the baseline, and its volumes. */
  private static final class Band {
    private static final long UNLIMITED = Long.MAX_VALUE;

    private final int pairId;
    private final long bandWatts;
    private final long offerPrice;
    private final long bidPrice;
    private final int direction;

    /** The distance from the baseline at which the band starts. */
    private final long innerWatts;

    /** The distance at which it ends, unless {@link #opposedOuterWatts} applies. */
    private long outerWatts;

    /** The distance at which it ends if the baseline has the opposite sign to the band. */
    private long opposedOuterWatts;

    private final ExactSum offerJoules = new ExactSum();
    private final ExactSum bidJoules = new ExactSum();

    /** The magnitude of the part of the final schedule that lies in the band. */
    private final ExactSum inForceJoules = new ExactSum();

    private BigInteger nonDeliveredJoules = BigInteger.ZERO;

    Band(int pairId, long bandWatts, long offerPrice, long bidPrice, long innerWatts) {
      this.pairId = pairId;
      this.bandWatts = bandWatts;
      this.offerPrice = offerPrice;
      this.bidPrice = bidPrice;
      this.innerWatts = innerWatts;
      direction = Integer.signum(pairId);
      outerWatts = innerWatts + bandWatts;
      opposedOuterWatts = outerWatts;
    }

    long computeChange(long baselineJoules, long previousDeviation, long deviation) {
      long endWatts = direction * baselineJoules < 0 ? opposedOuterWatts : outerWatts;
      long minJoules = direction > 0 ? innerWatts : -endWatts;
      long maxJoules = direction > 0 ? endWatts : -innerWatts;
      return Math.clamp(deviation, minJoules, maxJoules)
          - Math.clamp(previousDeviation, minJoules, maxJoules);
    }

    /** Converts a price to the pay for a joule in the band's direction. */
    BigInteger applyDirection(BigInteger price) {
      return direction > 0 ? price : price.negate();
    }

    BigInteger getRate() {
      return applyDirection(BigInteger.valueOf(direction > 0 ? offerPrice : bidPrice));
    }
  }

  public LadderBalancingAlgorithm(
      Ruleset ruleset, RegionLadder ladder, RegionBaseline baseline, long systemPrice) {
    this.ruleset = ruleset;
    this.ladder = ladder;
    this.baseline = baseline;
    this.systemPrice = BigInteger.valueOf(systemPrice);
    List<Pair> pairs = ladder.pairs();
    int negativeCount = ladder.countNegativePairs();
    bands.addAll(createBands(pairs.subList(0, negativeCount).reversed()).reversed());
    bands.addAll(createBands(pairs.subList(negativeCount, pairs.size())));
  }

  /**
   * Returns the bands of one side, innermost first. From version 4 on, the outermost pair does not
   * extend against the baseline's sign. That volume has an unsubmitted pair with prices of 0.
   */
  private List<Band> createBands(List<Pair> pairs) {
    var side = new ArrayList<Band>();
    long innerWatts = 0;
    for (Pair pair : pairs) {
      side.add(
          new Band(
              pair.pairId(), pair.bandWatts(), pair.offerPrice(), pair.bidPrice(), innerWatts));
      innerWatts += pair.bandWatts();
    }
    Band outermost = side.getLast();
    outermost.outerWatts = Band.UNLIMITED;
    if (ruleset.hasOwnUseRule() && outermost.bandWatts > 0) {
      side.add(new Band(outermost.pairId + outermost.direction, 0, 0, 0, innerWatts));
    }
    side.getLast().opposedOuterWatts = Band.UNLIMITED;
    return side;
  }

  /** Settles the region. Call it once. {@code spans} are in journal order. */
  public GbBalancingResult settleRegion(
      PeriodInterval interval,
      List<AcceptedSpan> spans,
      Deviations deviations,
      List<WindowDelivery> deliveries) {
    new ScheduleChanges(interval, baseline, this::addChange).applySpans(spans);
    for (Band band : bands) {
      for (int second = 0; second < interval.seconds(); second++) {
        band.inForceJoules.add(
            Math.abs(
                band.computeChange(
                    baseline.getJoules(second), 0, deviations.joulesBySecond()[second])));
      }
    }
    bands.removeIf(this::isUnusedAndUnsubmitted);
    BigInteger nonDeliveredOffer = allocateNonDelivery(1, deliveries);
    BigInteger nonDeliveredBid = allocateNonDelivery(-1, deliveries).negate();
    BigInteger imbalance = nonDeliveredOffer.add(nonDeliveredBid);
    var rounder = new AmountRounder(ruleset);
    var pairs = new ArrayList<PairResult>();
    BigInteger nonDeliveryValue = BigInteger.ZERO;
    for (Band band : bands) {
      pairs.add(createPairResult(band, rounder));
      BigInteger margin = band.getRate().subtract(band.applyDirection(systemPrice));
      nonDeliveryValue =
          nonDeliveryValue.add(band.nonDeliveredJoules.multiply(margin.max(BigInteger.ZERO)));
    }
    RegionPrices prices = ladder.toPrices();
    return new GbBalancingResult(
        prices.offerPrice(),
        prices.bidPrice(),
        baseline.sumJoules(),
        sumValues(pairs, PairResult::offerJ),
        sumValues(pairs, PairResult::bidJ),
        nonDeliveredOffer.longValueExact(),
        nonDeliveredBid.longValueExact(),
        imbalance.longValueExact(),
        sumValues(pairs, PairResult::offerPence),
        sumValues(pairs, PairResult::bidPence),
        rounder.roundValue(nonDeliveryValue.negate()).longValueExact(),
        rounder.roundValue(imbalance.multiply(systemPrice).negate()).longValueExact(),
        pairs);
  }

  private boolean isUnusedAndUnsubmitted(Band band) {
    return band.offerJoules.getValue().signum() == 0
        && band.bidJoules.getValue().signum() == 0
        && ladder.pairs().stream().noneMatch(pair -> pair.pairId() == band.pairId);
  }

  private void addChange(int second, long previousJoules, long joules) {
    if (!baseline.coversSecond(second)) {
      return;
    }
    long previousDeviation = previousJoules - baseline.getJoules(second);
    long deviation = joules - baseline.getJoules(second);
    for (Band band : bands) {
      long change = band.computeChange(baseline.getJoules(second), previousDeviation, deviation);
      (change > 0 ? band.offerJoules : band.bidJoules).add(change);
    }
  }

  /**
   * Assigns one direction's undelivered energy to its pairs, best paid first, and returns its
   * magnitude. Within what missing readings leave open, a joule is undelivered if that costs money.
   */
  private BigInteger allocateNonDelivery(int direction, List<WindowDelivery> deliveries) {
    List<Band> side =
        bands.stream()
            .filter(band -> band.direction == direction)
            .sorted(Comparator.comparing(Band::getRate).reversed())
            .toList();
    List<WindowDelivery> windows =
        deliveries.stream().filter(window -> window.direction() == direction).toList();
    BigInteger instructed = sumValues(side, band -> band.inForceJoules.getValue());
    BigInteger costly =
        sumValues(
            side,
            band ->
                band.getRate().max(band.applyDirection(systemPrice)).signum() > 0
                    ? band.inForceJoules.getValue()
                    : BigInteger.ZERO);
    BigInteger nonDelivered =
        costly
            .min(instructed.subtract(sumValues(windows, WindowDelivery::minJoules)))
            .max(instructed.subtract(sumValues(windows, WindowDelivery::maxJoules)))
            .max(BigInteger.ZERO)
            .min(instructed);
    BigInteger remaining = nonDelivered;
    for (Band band : side) {
      band.nonDeliveredJoules = remaining.min(band.inForceJoules.getValue());
      remaining = remaining.subtract(band.nonDeliveredJoules);
    }
    return nonDelivered;
  }

  private static PairResult createPairResult(Band band, AmountRounder rounder) {
    BigInteger offer = band.offerJoules.getValue();
    BigInteger bid = band.bidJoules.getValue();
    return new PairResult(
        band.pairId,
        band.bandWatts,
        band.offerPrice,
        band.bidPrice,
        offer,
        bid,
        band.applyDirection(band.nonDeliveredJoules).longValueExact(),
        rounder.roundValue(offer.multiply(BigInteger.valueOf(band.offerPrice))),
        rounder.roundValue(bid.multiply(BigInteger.valueOf(band.bidPrice))));
  }

  private static <T> BigInteger sumValues(List<T> items, Function<T, BigInteger> selector) {
    return items.stream().map(selector).reduce(BigInteger.ZERO, BigInteger::add);
  }
}
