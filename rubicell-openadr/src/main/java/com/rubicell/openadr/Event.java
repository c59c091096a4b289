package com.rubicell.openadr;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An OpenADR event with its times resolved.
 *
 * @param version its {@code modificationDateTime}
 * @param intervals one cycle, before repetition or truncation
 * @param isFrozen whether what was submitted for it stays, and nothing more is
 * @param end the time until which the intervals repeat, or at which they are truncated
 */
record Event(
    String id,
    String programId,
    long priority,
    Instant createdAt,
    String version,
    List<Interval> intervals,
    Instant end,
    List<Model.ReportDescriptor> reportDescriptors,
    boolean isFrozen) {
  static final String SETPOINT = "DISPATCH_SETPOINT";
  static final String EXPORT_LIMIT = "EXPORT_CAPACITY_LIMIT";
  static final String IMPORT_LIMIT = "IMPORT_CAPACITY_LIMIT";

  /** The lowest priority number ranks first, and then the latest event. */
  static final Comparator<Event> PRECEDENCE =
      Comparator.comparingLong(Event::priority)
          .thenComparing(Event::createdAt, Comparator.reverseOrder())
          .thenComparing(Event::id);

  private static final Duration LEAD_TIME = Duration.ofHours(47);

  /** Exceeds {@link #LEAD_TIME}, so that no instance cancels what another has just booked. */
  private static final Duration HORIZON = Duration.ofDays(2);

  private static final Duration MAX_BOOKING_DURATION = Duration.ofHours(24);
  private static final Duration ROLLING_BLOCK_DURATION = Duration.ofMinutes(30);
  private static final int MAX_SEGMENT_COUNT = 1000;

  /** An interval, whose values of one payload type divide it equally. */
  record Interval(int id, TimeRange range, Map<String, List<Long>> wattsByType) {}

  Event freeze() {
    return new Event(
        id, programId, priority, createdAt, version, intervals, end, reportDescriptors, true);
  }

  static Optional<Instant> findLastEnd(List<Interval> intervals) {
    return intervals.stream().map(interval -> interval.range.end()).max(Comparator.naturalOrder());
  }

  /** Returns the first cycle's intervals, as the event's duration truncates them. */
  List<Interval> listReportedIntervals() {
    return intervals.stream()
        .filter(interval -> interval.range.start().isBefore(end))
        .map(
            interval ->
                new Interval(
                    interval.id,
                    interval.range.intersect(new TimeRange(interval.range.start(), end)),
                    interval.wattsByType))
        .toList();
  }

  /** Returns the values of {@code payloadType} from {@code now} to the horizon. */
  List<Segment> listSegments(String payloadType, Instant now) {
    List<Segment> segments = new ArrayList<>();
    if (intervals.stream().noneMatch(interval -> interval.wattsByType.containsKey(payloadType))) {
      return segments;
    }
    var lifetime = new TimeRange(intervals.getFirst().range.start(), end);
    var window = new TimeRange(now, now.plus(HORIZON));
    Duration cycle = Duration.between(lifetime.start(), findLastEnd(intervals).orElseThrow());
    for (Duration shift =
            cycle.multipliedBy(
                Math.max(0, Duration.between(lifetime.start(), now).dividedBy(cycle)));
        lifetime.start().plus(shift).isBefore(lifetime.intersect(window).end());
        shift = shift.plus(cycle)) {
      for (Interval interval : intervals) {
        List<Long> values = interval.wattsByType.getOrDefault(payloadType, List.of());
        Instant start = interval.range.start().plus(shift);
        long millis = interval.range.getDuration().toMillis();
        for (int i = 0; i < values.size(); i++) {
          var range =
              new TimeRange(
                  start.plusMillis(Math.multiplyExact(millis, i) / values.size()),
                  start.plusMillis(Math.multiplyExact(millis, i + 1) / values.size()));
          addSegments(segments, payloadType, range, values.get(i), window);
        }
      }
      if (segments.size() > MAX_SEGMENT_COUNT) {
        throw new IllegalArgumentException(
            "the event has over " + MAX_SEGMENT_COUNT + " values in the next 48 hours");
      }
    }
    return segments;
  }

  /**
   * No fleet has the energy for an unbounded setpoint, so that is booked in rolling blocks. The
   * event's end does not shorten a setpoint's source, so that it keeps its ids and its overrides.
   */
  private void addSegments(
      List<Segment> segments, String payloadType, TimeRange source, long watts, TimeRange window) {
    TimeRange range = source.intersect(new TimeRange(source.start(), end));
    if (range.intersect(window).isEmpty()) {
      return;
    }
    if (!payloadType.equals(SETPOINT)) {
      segments.add(new Segment(id, programId, range, range, watts, LEAD_TIME, isFrozen));
      return;
    }
    boolean isUnbounded = range.end().equals(TimeRange.UNBOUNDED_END);
    Duration step = isUnbounded ? ROLLING_BLOCK_DURATION : MAX_BOOKING_DURATION;
    long elapsedCount =
        Math.max(0, Duration.between(range.start(), window.start()).dividedBy(step));
    for (Instant start = range.start().plus(step.multipliedBy(elapsedCount));
        start.isBefore(range.intersect(window).end());
        start = start.plus(step)) {
      var block = new TimeRange(start, start.plus(step));
      segments.add(
          new Segment(
              id,
              programId,
              block.intersect(source),
              block.intersect(range),
              watts,
              isUnbounded ? step : LEAD_TIME,
              isFrozen));
    }
  }
}
