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
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Resolves the times and values of events for one target, by section 7 of OpenADR's User Guide.
 *
 * @param payloadTypes those that the target follows
 * @param otherPayloadTypes those that the event's other targets follow
 * @param programDescriptors the defaults for the event's own descriptors
 */
record EventParser(
    List<String> payloadTypes,
    Set<String> otherPayloadTypes,
    List<Model.PayloadDescriptor> programDescriptors) {
  /** These ask for no action. */
  private static final Set<String> INFORMATIONAL_TYPES =
      Set.of("PRICE", "PRICE_ALTERNATE", "EXPORT_PRICE", "GHG");

  private static final BigDecimal MAX_KILOWATTS = BigDecimal.valueOf(1_000_000_000);
  private static final BigDecimal MAX_LIMIT_KILOWATTS = BigDecimal.valueOf(1_000_000);
  private static final Pattern DURATION = Pattern.compile("P([^T]*)(T.+)?");
  private static final Pattern ZERO_DURATION = Pattern.compile("-?P(T?[0.]++[YMWDHS])++");

  /** Returns whether {@code message} leaves the units of any of those payloads to its program. */
  static boolean needsProgram(Model.Event message, List<String> payloadTypes) {
    return message.intervals().stream()
        .flatMap(interval -> interval.payloads().stream())
        .map(Model.Payload::type)
        .anyMatch(
            type ->
                payloadTypes.contains(type)
                    && streamUnits(message.payloadDescriptors(), type).findAny().isEmpty());
  }

  /** Throws an {@link IllegalArgumentException} if the event cannot be followed. */
  Event parseEvent(Model.Event message, Instant now) {
    try {
      Instant createdAt = parseTime(message.createdDateTime());
      var defaults =
          Objects.requireNonNullElse(message.intervalPeriod(), Model.IntervalPeriod.EMPTY);
      boolean isCancelled =
          isCancellation(defaults.start(), defaults.duration())
              || isCancellation(defaults.start(), message.duration());
      List<Event.Interval> intervals = isCancelled ? List.of() : parseIntervals(message, defaults);
      var event =
          new Event(
              message.id(),
              message.programID(),
              Objects.requireNonNullElse(message.priority(), Long.MAX_VALUE),
              createdAt,
              message.modificationDateTime(),
              intervals,
              isZero(message.duration()) || intervals.isEmpty()
                  ? Event.findLastEnd(intervals).orElse(createdAt)
                  : addDuration(intervals.getFirst().range().start(), message.duration()),
              isCancelled ? List.of() : message.reportDescriptors(),
              /* isFrozen= */ false);
      for (String payloadType : payloadTypes) {
        var _ = event.listSegments(payloadType, now);
      }
      return event;
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("invalid time or duration: " + e.getMessage(), e);
    }
  }

  private List<Event.Interval> parseIntervals(Model.Event message, Model.IntervalPeriod defaults) {
    List<Event.Interval> intervals = new ArrayList<>();
    Duration shift = computeStartShift(message.id(), defaults.randomizeStart());
    Instant previousEnd = null;
    for (Model.Interval element : message.intervals()) {
      var period = Objects.requireNonNullElse(element.intervalPeriod(), Model.IntervalPeriod.EMPTY);
      if (isCancellation(period.start(), period.duration())) {
        continue;
      }
      boolean hasOwnStart = !period.start().isEmpty() && !isImmediate(period.start());
      String startText = (hasOwnStart || defaults.start().isEmpty() ? period : defaults).start();
      String durationText = (isZero(period.duration()) ? defaults : period).duration();
      if ((previousEnd == null && startText.isEmpty()) || isZero(durationText)) {
        throw new IllegalArgumentException(
            "interval " + element.id() + " needs an intervalPeriod with start and duration");
      }
      Instant start =
          previousEnd != null && !hasOwnStart
              ? previousEnd
              : parseTime(isImmediate(startText) ? message.modificationDateTime() : startText)
                  .plus(shift);
      previousEnd = addDuration(start, durationText);
      var range = new TimeRange(start, previousEnd);
      if (!range.isEmpty()) {
        intervals.add(new Event.Interval(element.id(), range, parseValues(message, element)));
      }
    }
    intervals.sort(Comparator.comparing(interval -> interval.range().start()));
    payloadTypes.forEach(type -> requireNoOverlap(intervals, type));
    return intervals;
  }

  private static void requireNoOverlap(List<Event.Interval> sortedIntervals, String type) {
    List<Event.Interval> intervals =
        sortedIntervals.stream().filter(each -> each.wattsByType().containsKey(type)).toList();
    for (int i = 1; i < intervals.size(); i++) {
      if (intervals.get(i).range().start().isBefore(intervals.get(i - 1).range().end())) {
        throw new IllegalArgumentException(
            "intervals "
                + intervals.get(i - 1).id()
                + " and "
                + intervals.get(i).id()
                + " overlap");
      }
    }
  }

  private Map<String, List<Long>> parseValues(Model.Event event, Model.Interval interval) {
    Map<String, List<Long>> wattsByType = new HashMap<>();
    for (Model.Payload payload : interval.payloads()) {
      String type = payload.type();
      if (payloadTypes.contains(type)) {
        requireKilowatts(event, type);
        List<Long> watts =
            payload.values().stream()
                .map(value -> parseWatts(type, Model.MAPPER.valueToTree(value)))
                .toList();
        if (watts.isEmpty() || wattsByType.put(type, watts) != null) {
          throw new IllegalArgumentException(
              "interval " + interval.id() + " must have one " + type + " payload with values");
        }
      }
    }
    List<String> unsupportedTypes =
        interval.payloads().stream()
            .map(Model.Payload::type)
            .filter(type -> !wattsByType.containsKey(type) && !otherPayloadTypes.contains(type))
            .filter(type -> wattsByType.isEmpty() || !INFORMATIONAL_TYPES.contains(type))
            .toList();
    if (!unsupportedTypes.isEmpty()) {
      throw new IllegalArgumentException(
          "interval "
              + interval.id()
              + " may have payloads of "
              + payloadTypes
              + ", but has "
              + unsupportedTypes);
    }
    return wattsByType;
  }

  private void requireKilowatts(Model.Event event, String type) {
    List<String> ownUnits = streamUnits(event.payloadDescriptors(), type).toList();
    for (String units :
        ownUnits.isEmpty() ? streamUnits(programDescriptors, type).toList() : ownUnits) {
      if (!units.equals("KW")) {
        throw new IllegalArgumentException(
            "the units of " + type + " must be KW, but were '" + units + "'");
      }
    }
  }

  /** A program's list also has the descriptors of reports. */
  private static Stream<String> streamUnits(List<Model.PayloadDescriptor> list, String type) {
    return list.stream()
        .filter(each -> each.payloadType().equals(type) && !each.isForReports())
        .map(Model.PayloadDescriptor::units)
        .filter(units -> !units.isEmpty());
  }

  private static long parseWatts(String type, JsonNode value) {
    boolean isSetpoint = type.equals(Event.SETPOINT);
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
        isZero(maxShift)
            ? 0
            : addDuration(Instant.EPOCH, maxShift.replaceFirst("^-", "")).getEpochSecond();
    long hash = Long.parseLong(Ids.computeHash(id).substring(0, 12), 16);
    return Duration.ofSeconds(hash % (2 * maxSeconds + 1) - maxSeconds);
  }

  /** A server may write the default of an absent duration, which the User Guide spells P0S. */
  private static boolean isZero(String duration) {
    return duration.isEmpty() || ZERO_DURATION.matcher(duration).matches();
  }

  private static boolean isCancellation(String start, String duration) {
    return isImmediate(start) && !duration.isEmpty() && isZero(duration);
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
