package com.rubicell.openadr;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The times from {@code start} until before {@code end}. */
record TimeRange(Instant start, Instant end) {
  /** The end of an interval with an infinite duration. */
  static final Instant UNBOUNDED_END = Instant.parse("2200-01-01T00:00:00Z");

  boolean isEmpty() {
    return !start.isBefore(end);
  }

  boolean contains(Instant time) {
    return !time.isBefore(start) && time.isBefore(end);
  }

  boolean overlaps(TimeRange other) {
    return !intersect(other).isEmpty();
  }

  Duration getDuration() {
    return Duration.between(start, end);
  }

  TimeRange intersect(TimeRange other) {
    return new TimeRange(
        start.isAfter(other.start) ? start : other.start,
        end.isBefore(other.end) ? end : other.end);
  }

  TimeRange dropBefore(Instant time) {
    return intersect(new TimeRange(time, end));
  }

  /** Returns the parts that are in none of {@code others}, in order. */
  List<TimeRange> subtract(Collection<TimeRange> others) {
    List<TimeRange> parts = new ArrayList<>();
    TimeRange remainder = this;
    for (TimeRange other :
        others.stream()
            .filter(other -> !intersect(other).isEmpty())
            .sorted(Comparator.comparing(TimeRange::start))
            .toList()) {
      parts.add(new TimeRange(remainder.start, other.start));
      remainder = remainder.dropBefore(other.end);
    }
    parts.add(remainder);
    parts.removeIf(TimeRange::isEmpty);
    return parts;
  }
}
