package com.rubicell.openadr;

import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.model.dispatch.ProfilePoints;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A constant value that an event requests for a time.
 *
 * @param source the whole time of the value in its event, of which {@code range} is a part
 * @param watts export for a setpoint, and a magnitude for a limit
 * @param leadTime how long before its start the segment is submitted
 * @param isFrozen see {@link Event}
 */
record Segment(
    String eventId,
    String programId,
    TimeRange source,
    TimeRange range,
    long watts,
    Duration leadTime,
    boolean isFrozen) {
  /** Returns what remains of the events' values where the one that ranks first prevails. */
  static List<Segment> computeEffectiveSchedule(
      List<Event> events, String payloadType, Instant now) {
    List<Segment> schedule = new ArrayList<>();
    for (Event event : events.stream().sorted(Event.PRECEDENCE).toList()) {
      for (Segment segment : event.listSegments(payloadType, now)) {
        for (TimeRange part :
            segment.range.subtract(schedule.stream().map(Segment::range).toList())) {
          schedule.add(segment.withRange(part));
        }
      }
    }
    schedule.removeIf(segment -> !segment.range.end().isAfter(now));
    schedule.sort(Comparator.comparing(segment -> segment.range.start()));
    return schedule;
  }

  Segment withRange(TimeRange newRange) {
    return new Segment(eventId, programId, source, newRange, watts, leadTime, isFrozen);
  }

  OperatorInstruction createInstruction(
      String id, Instant issuedAt, String regionId, BigDecimal pricePerMwh) {
    ProfilePoints points =
        ProfilePoints.createConstant(watts, Math.toIntExact(range.getDuration().toMillis()));
    List<OperatorInstruction.Point> profile =
        Arrays.stream(points.offsetsMillis())
            .mapToObj(offset -> new OperatorInstruction.Point(offset, watts))
            .toList();
    return new OperatorInstruction(
        id, issuedAt, List.of(regionId), pricePerMwh, profile, Optional.of(range.start()));
  }

  /** Returns whether to submit this now. One that ends within 2 s is within the clocks' error. */
  boolean isDue(Instant now) {
    return !isFrozen
        && range.start().isBefore(now.plus(leadTime))
        && range.end().isAfter(now.plusSeconds(2));
  }
}
