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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** {@code gb-balancing/3} for one region, as in docs/spec/algorithms.md. */
public final class LadderBalancingAlgorithm {
  private final RegionLadder ladder;
  private final RegionBaseline baseline;
  private final BigInteger systemPrice;

  /** In the order of the ladder's pairs. */
  private final Band[] bands;

  /** One pair's range of deviations from the baseline, and its volumes. */
  private static final class Band {
    private final Pair pair;
    private final int direction;
    private final long minJoules;
    private final long maxJoules;
    private final ExactSum offerJoules = new ExactSum();
    private final ExactSum bidJoules = new ExactSum();

    /** The magnitude of the part of the final schedule that lies in the band. */
    private final ExactSum inForceJoules = new ExactSum();

    private BigInteger nonDeliveredJoules = BigInteger.ZERO;

    /** The band starts {@code innerWatts} from the baseline. */
    Band(Pair pair, long innerWatts, boolean isOutermost) {
      this.pair = pair;
      direction = Integer.signum(pair.pairId());
      long outerWatts = isOutermost ? Long.MAX_VALUE : innerWatts + pair.bandWatts();
      minJoules = direction > 0 ? innerWatts : -outerWatts;
      maxJoules = direction > 0 ? outerWatts : -innerWatts;
    }

    long computeChange(long previousDeviation, long deviation) {
      return Math.clamp(deviation, minJoules, maxJoules)
          - Math.clamp(previousDeviation, minJoules, maxJoules);
    }

    /** Converts a price to the pay for a joule in the band's direction. */
    BigInteger applyDirection(BigInteger price) {
      return direction > 0 ? price : price.negate();
    }

    BigInteger getRate() {
      return applyDirection(
          BigInteger.valueOf(direction > 0 ? pair.offerPrice() : pair.bidPrice()));
    }
  }

  public LadderBalancingAlgorithm(RegionLadder ladder, RegionBaseline baseline, long systemPrice) {
    this.ladder = ladder;
    this.baseline = baseline;
    this.systemPrice = BigInteger.valueOf(systemPrice);
    List<Pair> pairs = ladder.pairs();
    bands = new Band[pairs.size()];
    int negativeCount = ladder.countNegativePairs();
    for (int direction : new int[] {1, -1}) {
      long innerWatts = 0;
      int outermostIndex = direction > 0 ? bands.length - 1 : 0;
      for (int i = direction > 0 ? negativeCount : negativeCount - 1;
          i != outermostIndex + direction;
          i += direction) {
        bands[i] = new Band(pairs.get(i), innerWatts, i == outermostIndex);
        innerWatts += pairs.get(i).bandWatts();
      }
    }
  }

  /** Settles the region. Call it once. {@code spans} are in journal order. */
  public GbBalancingResult settleRegion(
      Ruleset ruleset,
      PeriodInterval interval,
      List<AcceptedSpan> spans,
      Deviations deviations,
      List<WindowDelivery> deliveries) {
    new ScheduleChanges(interval, baseline, this::addChange).applySpans(spans);
    for (Band band : bands) {
      for (long deviation : deviations.joulesBySecond()) {
        band.inForceJoules.add(Math.abs(band.computeChange(0, deviation)));
      }
    }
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

  private void addChange(int second, long previousJoules, long joules) {
    if (!baseline.coversSecond(second)) {
      return;
    }
    long previousDeviation = previousJoules - baseline.getJoules(second);
    long deviation = joules - baseline.getJoules(second);
    for (Band band : bands) {
      long change = band.computeChange(previousDeviation, deviation);
      (change > 0 ? band.offerJoules : band.bidJoules).add(change);
    }
  }

  /**
   * Assigns one direction's undelivered energy to its pairs, best paid first, and returns its
   * magnitude. Within what missing readings leave open, a joule is undelivered if that costs money.
   */
  private BigInteger allocateNonDelivery(int direction, List<WindowDelivery> deliveries) {
    List<Band> side =
        Arrays.stream(bands)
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
    Pair pair = band.pair;
    BigInteger offer = band.offerJoules.getValue();
    BigInteger bid = band.bidJoules.getValue();
    return new PairResult(
        pair.pairId(),
        pair.bandWatts(),
        pair.offerPrice(),
        pair.bidPrice(),
        offer,
        bid,
        band.applyDirection(band.nonDeliveredJoules).longValueExact(),
        rounder.roundValue(offer.multiply(BigInteger.valueOf(pair.offerPrice()))),
        rounder.roundValue(bid.multiply(BigInteger.valueOf(pair.bidPrice()))));
  }

  private static <T> BigInteger sumValues(List<T> items, Function<T, BigInteger> selector) {
    return items.stream().map(selector).reduce(BigInteger.ZERO, BigInteger::add);
  }
}
