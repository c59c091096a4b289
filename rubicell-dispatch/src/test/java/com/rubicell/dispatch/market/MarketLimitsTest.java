package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferLadders.RegionLadder;
import com.rubicell.model.dispatch.BidOfferPrices.RegionPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MarketLimitsTest {
  private static final int REGION_COUNT = 1_000;

  private final MarketLedger ledger =
      new MarketLedger(1_800_000, List.of(), MarketLedger.Snapshot.createEmpty(List.of()));

  @Test
  void refusesASmallFileThatMergesIntoTooLargeAnEntry() {
    assertEquals(Optional.empty(), importBaseline(1, 0, 199));
    assertEquals(Optional.empty(), importBaseline(1, 199, 1));

    String detail = importBaseline(1, 200, 1).orElseThrow();

    assertTrue(detail.contains("201000 segments; the limit is 200000"), detail);
    assertEquals(Optional.empty(), importBaseline(1, 199, 1), "a repeat");
    assertEquals(Optional.empty(), importBaseline(2, 200, 1), "another period");
  }

  @Test
  void boundsTheSegmentsOfAllOpenPeriods() {
    List<Baseline.Segment> segments = createSegments(0, 200);
    for (int period = 1; period <= 10; period++) {
      ledger.applyEntry(new Baseline("test", period, segments));
    }

    String detail = importBaseline(11, 0, 1).orElseThrow();

    assertTrue(detail.contains("2001000 segments; the limit is 2000000"), detail);
    ledger.removePeriodsBefore(2);
    assertEquals(Optional.empty(), importBaseline(11, 0, 1));
  }

  @Test
  void boundsThePricesOfAllOpenPeriods() {
    List<RegionLadder> ladders =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(index -> RegionLadder.fromPrices(new RegionPrices(index, 120, 80)))
            .toList();
    for (int period = 1; period < 500; period++) {
      ledger.applyEntry(new BidOfferLadders("test", period, ladders));
    }
    assertEquals(Optional.empty(), importValues(new BidOfferLadders("test", 500, ladders)));

    String detail = importValues(new BidOfferLadders("test", 501, ladders)).orElseThrow();

    assertTrue(detail.contains("1002000 bid-offer pairs; the limit is 1000000"), detail);
    ledger.removePeriodsBefore(2);
    assertEquals(Optional.empty(), importValues(new BidOfferLadders("test", 501, ladders)));
  }

  private Optional<String> importBaseline(long period, int firstSecond, int secondCount) {
    return importValues(new Baseline("test", period, createSegments(firstSecond, secondCount)));
  }

  private Optional<String> importValues(DispatchEntry proposal) {
    var plan = new ImportPlan(ledger, proposal, 0);
    if (plan.findSizeExcess().isEmpty()) {
      plan.getEntries().forEach(ledger::applyEntry);
    }
    return plan.findSizeExcess();
  }

  private static List<Baseline.Segment> createSegments(int firstSecond, int secondCount) {
    List<Baseline.Segment> segments = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < REGION_COUNT; regionIndex++) {
      for (int second = firstSecond; second < firstSecond + secondCount; second++) {
        segments.add(new Baseline.Segment(regionIndex, second, second + 1, second, second));
      }
    }
    return segments;
  }
}
