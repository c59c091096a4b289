package com.rubicell.settlement.span;

import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The spans that a later entry may still cut. Those of one region are disjoint and ascend. */
public final class OpenSpans {
  private final NavigableMap<Integer, List<CarriedSpan>> spansByRegion = new TreeMap<>();
  private long sizeBound;

  /** Returns the sum of {@link CarriedSpan#computeSizeBound}. */
  public long getSizeBound() {
    return sizeBound;
  }

  /** Returns the spans in ascending order of region index, then start. */
  public List<CarriedSpan> listSpans() {
    var result = new ArrayList<CarriedSpan>();
    spansByRegion.values().forEach(result::addAll);
    return result;
  }

  /** Adds a span that overlaps no other of its region. */
  public void addSpan(CarriedSpan span) {
    List<CarriedSpan> spans = getRegionSpans(span.regionIndex());
    spans.add(findFirstEndingAfter(spans, span.span().startMillis()), span);
    sizeBound += span.computeSizeBound();
  }

  /**
   * Applies {@code cut}.
   *
   * @param displacedConsumer gets the parts that are no longer in force
   * @param endedConsumer gets the spans of a replacement's regions that have ended, which are
   *     removed
   */
  public void applyCut(
      SpanCut cut, Consumer<CarriedSpan> displacedConsumer, Consumer<CarriedSpan> endedConsumer) {
    if (cut instanceof SpanCut.Replacement replacement) {
      for (int regionIndex : replacement.regionIndexes()) {
        List<CarriedSpan> spans = getRegionSpans(regionIndex);
        int index = findFirstEndingAfter(spans, replacement.startMillis());
        while (index < spans.size()
            && spans.get(index).span().startMillis() < replacement.endMillis()) {
          Span remainder =
              spans
                  .get(index)
                  .span()
                  .cut(replacement.startMillis(), replacement.endMillis(), cut.timeMillis());
          index = shrinkSpan(spans, index, remainder, displacedConsumer);
        }
        removeEnded(spans, cut.timeMillis(), endedConsumer);
      }
    } else if (cut instanceof SpanCut.Removal removal) {
      for (List<CarriedSpan> spans : spansByRegion.values()) {
        for (int index = 0; index < spans.size(); ) {
          CarriedSpan span = spans.get(index);
          index =
              span.instructionId().equals(removal.targetId())
                  ? shrinkSpan(spans, index, span.span().endAt(cut.timeMillis()), displacedConsumer)
                  : index + 1;
        }
      }
    }
  }

  /** Removes the spans that end at or before {@code timeMillis}. */
  public void removeEnded(long timeMillis) {
    spansByRegion.values().forEach(spans -> removeEnded(spans, timeMillis, _ -> {}));
  }

  private void removeEnded(
      List<CarriedSpan> spans, long timeMillis, Consumer<CarriedSpan> consumer) {
    List<CarriedSpan> ended = spans.subList(0, findFirstEndingAfter(spans, timeMillis));
    for (CarriedSpan span : ended) {
      sizeBound -= span.computeSizeBound();
      consumer.accept(span);
    }
    ended.clear();
  }

  /** Returns the index of the following span. */
  private int shrinkSpan(
      List<CarriedSpan> spans, int index, Span remainder, Consumer<CarriedSpan> displacedConsumer) {
    CarriedSpan span = spans.get(index);
    Span displaced = span.span().subtract(remainder);
    if (displaced.isEmpty()) {
      return index + 1;
    }
    displacedConsumer.accept(span.withSpan(displaced));
    sizeBound -= span.computeSizeBound();
    if (remainder.isEmpty()) {
      spans.remove(index);
      return index;
    }
    spans.set(index, span.withSpan(remainder));
    sizeBound += spans.get(index).computeSizeBound();
    return index + 1;
  }

  private List<CarriedSpan> getRegionSpans(int regionIndex) {
    return spansByRegion.computeIfAbsent(regionIndex, _ -> new ArrayList<>());
  }

  private static int findFirstEndingAfter(List<CarriedSpan> spans, long timeMillis) {
    int low = 0;
    int high = spans.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (spans.get(middle).span().endMillis() <= timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
