package com.rubicell.openadr;

import com.rubicell.client.operator.ScheduledSpan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The difference between a region's effective schedule and its spans.
 *
 * @param cancelledIds the instructions to cancel before the bookings, which frees their energy
 * @param overridden the segments that overlap another caller's span
 */
record BookingPlan(Set<String> cancelledIds, List<Segment> bookings, List<Segment> overridden) {
  /**
   * Compares {@code spans} with the effective schedule.
   *
   * @param segmentsByIdPrefix the effective schedule, by the start of the ids that fulfil it
   * @param bookable its parts that are neither refused nor overridden, in order
   * @param reliesOnDisplacement whether to leave to the bookings what they will displace, which
   *     spares the batteries an interruption
   */
  static BookingPlan compute(
      Map<String, List<Segment>> segmentsByIdPrefix,
      List<Segment> bookable,
      List<ScheduledSpan> spans,
      String clientIdPrefix,
      Instant now,
      boolean reliesOnDisplacement) {
    List<TimeRange> foreignRanges = new ArrayList<>();
    List<TimeRange> occupiedRanges = new ArrayList<>();
    Set<String> cancelledIds = new TreeSet<>();
    for (ScheduledSpan span : spans) {
      String id = span.instructionId();
      var range = new TimeRange(span.startAt(), span.endAt());
      if (!id.startsWith(clientIdPrefix)) {
        foreignRanges.add(range);
        occupiedRanges.add(range);
        continue;
      }
      TimeRange remainder = range.dropBefore(now);
      Instant validUntil =
          segmentsByIdPrefix
              .getOrDefault(id.substring(0, id.lastIndexOf('-') + 1), List.of())
              .stream()
              .filter(segment -> segment.range().contains(remainder.start()))
              .map(segment -> segment.range().end())
              .findFirst()
              .orElse(remainder.start());
      if (!validUntil.isBefore(range.end())) {
        occupiedRanges.add(range);
        continue;
      }
      if (reliesOnDisplacement
          && validUntil.isAfter(remainder.start())
          && bookable.stream()
              .anyMatch(
                  segment -> segment.range().start().equals(validUntil) && segment.isDue(now))) {
        occupiedRanges.add(new TimeRange(range.start(), validUntil));
      } else if (!reliesOnDisplacement
          || !range.contains(now)
          || bookable.stream()
              .noneMatch(segment -> segment.range().contains(now) && segment.isDue(now))) {
        cancelledIds.add(id);
      }
    }
    return new BookingPlan(
        cancelledIds,
        bookable.stream()
            .flatMap(
                segment ->
                    segment.range().subtract(occupiedRanges).stream().map(segment::withRange))
            .filter(segment -> segment.isDue(now))
            .toList(),
        segmentsByIdPrefix.values().stream()
            .flatMap(List::stream)
            .filter(
                segment ->
                    foreignRanges.stream()
                        .anyMatch(range -> !range.intersect(segment.range()).isEmpty()))
            .toList());
  }
}
