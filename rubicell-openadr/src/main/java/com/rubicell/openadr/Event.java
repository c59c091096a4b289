package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An OpenADR event with its times resolved.
 *
 * @param intervals one cycle, before repetition or truncation
 * @param end the time until which the intervals repeat, or at which they are truncated
 */
record Event(
    String id,
    String programId,
    long priority,
    Instant createdAt,
    List<Interval> intervals,
    Instant end,
    List<Model.ReportDescriptor> reportDescriptors) {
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
  private static final BigDecimal MAX_KILOWATTS = BigDecimal.valueOf(1_000_000_000);
  private static final BigDecimal MAX_LIMIT_KILOWATTS = BigDecimal.valueOf(1_000_000);
  private static final Pattern DURATION = Pattern.compile("P([^T]*)(T.+)?");

  /** An interval, whose values of one payload type divide it equally. */
  record Interval(int id, TimeRange range, Map<String, List<Long>> wattsByType) {}

  /**
   * Parses an event for a target that follows {@code payloadTypes}.
   *
   * @throws IllegalArgumentException if the event cannot be followed
   */
  static Event parse(Model.Event message, List<String> payloadTypes, Instant now) {
    try {
      Instant createdAt = parseTime(message.createdDateTime());
      List<Interval> intervals = parseIntervals(message, payloadTypes);
      Instant end =
          intervals.stream()
              .map(interval -> interval.range.end())
              .max(Comparator.naturalOrder())
              .orElse(createdAt);
      if (!message.duration().isEmpty() && !intervals.isEmpty()) {
        end = addDuration(intervals.getFirst().range.start(), message.duration());
      }
      var event =
          new Event(
              message.id(),
              message.programID(),
              Objects.requireNonNullElse(message.priority(), Long.MAX_VALUE),
              createdAt,
              intervals,
              end,
              message.reportDescriptors());
      for (String payloadType : payloadTypes) {
        var _ = event.listSegments(payloadType, now);
      }
      return event;
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("invalid time or duration: " + e.getMessage(), e);
    }
  }

  /** Returns the values of {@code payloadType} from {@code now} to the horizon. */
  List<Segment> listSegments(String payloadType, Instant now) {
    List<Segment> segments = new ArrayList<>();
    if (intervals.stream().noneMatch(interval -> interval.wattsByType.containsKey(payloadType))) {
      return segments;
    }
    var lifetime = new TimeRange(intervals.getFirst().range.start(), end);
    var window = new TimeRange(now, now.plus(HORIZON));
    Duration cycle = Duration.between(lifetime.start(), intervals.getLast().range.end());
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
          addSegments(segments, payloadType, range.intersect(lifetime), values.get(i), window);
        }
      }
      if (segments.size() > MAX_SEGMENT_COUNT) {
        throw new IllegalArgumentException(
            "the event has over " + MAX_SEGMENT_COUNT + " values in the next 48 hours");
      }
    }
    return segments;
  }

  /** No fleet has the energy for an unbounded setpoint, so that is booked in rolling blocks. */
  private void addSegments(
      List<Segment> segments, String payloadType, TimeRange range, long watts, TimeRange window) {
    if (range.intersect(window).isEmpty()) {
      return;
    }
    if (!payloadType.equals(SETPOINT)) {
      segments.add(new Segment(id, programId, range, range, watts, LEAD_TIME));
      return;
    }
    boolean isUnbounded = range.end().equals(TimeRange.UNBOUNDED_END);
    Duration step = isUnbounded ? ROLLING_BLOCK_DURATION : MAX_BOOKING_DURATION;
    long elapsedCount =
        Math.max(0, Duration.between(range.start(), window.start()).dividedBy(step));
    for (Instant start = range.start().plus(step.multipliedBy(elapsedCount));
        start.isBefore(range.intersect(window).end());
        start = start.plus(step)) {
      TimeRange block = new TimeRange(start, start.plus(step)).intersect(range);
      segments.add(new Segment(id, programId, block, block, watts, isUnbounded ? step : LEAD_TIME));
    }
  }

  private static List<Interval> parseIntervals(Model.Event message, List<String> payloadTypes) {
    var defaults = Objects.requireNonNullElse(message.intervalPeriod(), Model.IntervalPeriod.EMPTY);
    List<Interval> intervals = new ArrayList<>();
    if (isImmediate(defaults.start())
        && !defaults.duration().isEmpty()
        && addDuration(Instant.EPOCH, defaults.duration()).equals(Instant.EPOCH)) {
      return intervals;
    }
    Duration shift = computeStartShift(message.id(), defaults.randomizeStart());
    Instant previousEnd = null;
    for (Model.Interval element : message.intervals()) {
      var period = Objects.requireNonNullElse(element.intervalPeriod(), Model.IntervalPeriod.EMPTY);
      String startText =
          (!period.start().isEmpty() || previousEnd != null ? period : defaults).start();
      String durationText = (period.duration().isEmpty() ? defaults : period).duration();
      if ((previousEnd == null && startText.isEmpty()) || durationText.isEmpty()) {
        throw new IllegalArgumentException(
            "interval " + element.id() + " needs an intervalPeriod with start and duration");
      }
      Instant start =
          previousEnd != null && (startText.isEmpty() || isImmediate(startText))
              ? previousEnd
              : parseTime(isImmediate(startText) ? message.modificationDateTime() : startText)
                  .plus(shift);
      previousEnd = addDuration(start, durationText);
      var range = new TimeRange(start, previousEnd);
      if (!range.isEmpty()) {
        intervals.add(
            new Interval(element.id(), range, parseValues(message, element, payloadTypes)));
      }
    }
    intervals.sort(Comparator.comparing(interval -> interval.range.start()));
    for (int i = 1; i < intervals.size(); i++) {
      if (intervals.get(i).range.start().isBefore(intervals.get(i - 1).range.end())) {
        throw new IllegalArgumentException(
            "intervals " + intervals.get(i - 1).id + " and " + intervals.get(i).id + " overlap");
      }
    }
    return intervals;
  }

  private static Map<String, List<Long>> parseValues(
      Model.Event event, Model.Interval interval, List<String> payloadTypes) {
    Map<String, List<Long>> wattsByType = new HashMap<>();
    for (Model.Payload payload : interval.payloads()) {
      String type = payload.type();
      if (payloadTypes.contains(type)) {
        requireKilowatts(event, type);
        wattsByType.put(
            type,
            payload.values().stream()
                .map(value -> parseWatts(type, Model.MAPPER.valueToTree(value)))
                .toList());
      }
    }
    if (wattsByType.isEmpty() && !interval.payloads().isEmpty()) {
      throw new IllegalArgumentException(
          "interval "
              + interval.id()
              + " needs a payload of "
              + payloadTypes
              + ", but has "
              + interval.payloads().stream().map(Model.Payload::type).toList());
    }
    return wattsByType;
  }

  private static void requireKilowatts(Model.Event event, String type) {
    for (Model.PayloadDescriptor descriptor : event.payloadDescriptors()) {
      if (descriptor.payloadType().equals(type)
          && !List.of("", "KW").contains(descriptor.units())) {
        throw new IllegalArgumentException(
            "the units of " + type + " must be KW, but were '" + descriptor.units() + "'");
      }
    }
  }

  private static long parseWatts(String type, JsonNode value) {
    boolean isSetpoint = type.equals(SETPOINT);
    BigDecimal min = isSetpoint ? MAX_KILOWATTS.negate() : BigDecimal.ZERO;
    BigDecimal max = isSetpoint ? MAX_KILOWATTS : MAX_LIMIT_KILOWATTS;
    if (!value.isNumber()
        || value.decimalValue().compareTo(min) < 0
        || value.decimalValue().compareTo(max) > 0) {
      throw new IllegalArgumentException(
          type + " must be a number from " + min + " to " + max + ", but was " + value);
    }
    long watts = value.decimalValue().movePointRight(3).longValue();
    // A setpoint is consumption. The API refuses a limit from 1 to 99 W.
    return isSetpoint ? -watts : watts < 100 ? 0 : watts;
  }

  /** Derives the shift from the event's id, so that every instance computes the same one. */
  private static Duration computeStartShift(String id, String maxShift) {
    long maxSeconds =
        maxShift.isEmpty() ? 0 : addDuration(Instant.EPOCH, maxShift).getEpochSecond();
    long hash = Long.parseLong(Ids.computeHash(id).substring(0, 12), 16);
    return Duration.ofSeconds(hash % (2 * maxSeconds + 1) - maxSeconds);
  }

  private static boolean isImmediate(String start) {
    return start.startsWith("0001-01-01");
  }

  private static Instant parseTime(String text) {
    return OffsetDateTime.parse(text).toInstant().truncatedTo(ChronoUnit.MILLIS);
  }

  /** Adds an ISO 8601 duration in UTC, so that a day has 24 hours also at a clock change. */
  private static Instant addDuration(Instant start, String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches() || text.contains("-")) {
      throw new IllegalArgumentException("a duration must be as PT30M, but was '" + text + "'");
    }
    OffsetDateTime end = start.atOffset(ZoneOffset.UTC);
    if (!matcher.group(1).isEmpty()) {
      end = end.plus(Period.parse("P" + matcher.group(1)));
    }
    if (matcher.group(2) != null) {
      end = end.plus(Duration.parse("P" + matcher.group(2)));
    }
    Instant time = end.toInstant().truncatedTo(ChronoUnit.MILLIS);
    return time.isAfter(TimeRange.UNBOUNDED_END) ? TimeRange.UNBOUNDED_END : time;
  }
}
