package com.rubicell.dispatch.market;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Baseline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class BaselineLimitsTest {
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

  private Optional<String> importBaseline(long period, int firstSecond, int secondCount) {
    var plan =
        new ImportPlan(
            ledger, new Baseline("test", period, createSegments(firstSecond, secondCount)), 0);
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
