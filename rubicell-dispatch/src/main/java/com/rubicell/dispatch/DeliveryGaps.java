package com.rubicell.dispatch;

import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each region's latest run of adjacent spans that no battery confirmed. */
final class DeliveryGaps {
  record Gap(int regionIndex, Span span) {}

  private final Map<Integer, Gap> gapsByRegion = new TreeMap<>();

  DeliveryGaps(List<Gap> snapshot) {
    snapshot.forEach(gap -> gapsByRegion.put(gap.regionIndex(), gap));
  }

  List<Gap> captureSnapshot() {
    return List.copyOf(gapsByRegion.values());
  }

  /**
   * Adds a span without delivery, and returns the milliseconds for which its region had been
   * without delivery at its end. A delivered span needs no call, because it separates the others.
   */
  long extendGap(int regionIndex, Span span) {
    Gap gap = gapsByRegion.get(regionIndex);
    long startMillis =
        gap != null && span.startMillis() <= gap.span().endMillis()
            ? Math.min(gap.span().startMillis(), span.startMillis())
            : span.startMillis();
    gapsByRegion.put(regionIndex, new Gap(regionIndex, new Span(startMillis, span.endMillis())));
    return span.endMillis() - startMillis;
  }
}
