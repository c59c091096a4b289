package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders.Pair;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/** One region's market inputs for consecutive periods. It is empty if the region is unknown. */
public record MarketValues(List<PeriodValues> periods) implements DispatchReply {
  /**
   * The inputs of one period.
   *
   * @param isFixed whether no import can change the values any more
   */
  public record PeriodValues(
      long period,
      String algorithm,
      Optional<RegionPrices> prices,
      @Since(6) List<Pair> pairs,
      List<Baseline.Segment> baseline,
      @Since(6) Optional<Measurement> measuredBaseline,
      boolean isFixed) {}
}
