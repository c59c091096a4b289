package com.rubicell.settlement.span;

import java.util.ArrayList;
import java.util.List;

/** A span, and those after it in a list that differ from it only in region and levels. */
public record SpanGroup(CarriedSpan first, List<Member> others) {
  /** {@code levelWatts} has a value for each point of the first span. */
  public record Member(int regionIndex, long[] levelWatts) {}

  public static List<SpanGroup> groupSpans(List<CarriedSpan> spans) {
    List<SpanGroup> groups = new ArrayList<>(1);
    for (CarriedSpan span : spans) {
      if (!groups.isEmpty() && groups.getLast().canHold(span)) {
        groups.getLast().others.add(new Member(span.regionIndex(), span.levelWatts()));
      } else {
        groups.add(new SpanGroup(span, new ArrayList<>()));
      }
    }
    return groups;
  }

  public static List<CarriedSpan> expandGroups(List<SpanGroup> groups) {
    List<CarriedSpan> spans = new ArrayList<>(groups.size());
    for (SpanGroup group : groups) {
      CarriedSpan first = group.first;
      spans.add(first);
      for (Member member : group.others) {
        spans.add(
            new CarriedSpan(
                first.instructionIndex(),
                first.instructionId(),
                first.price(),
                first.isCease(),
                first.profileStartMillis(),
                first.pointOffsetsMillis(),
                member.regionIndex(),
                member.levelWatts(),
                first.span()));
      }
    }
    return spans;
  }

  /** The index of an instruction determines its id, price and times. */
  private boolean canHold(CarriedSpan span) {
    return span.instructionIndex() == first.instructionIndex() && span.span().equals(first.span());
  }
}
