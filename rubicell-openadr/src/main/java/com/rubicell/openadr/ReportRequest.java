package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** One report that an event's descriptor asks for. */
record ReportRequest(
    String payloadType, boolean isAggregate, Instant dueAt, List<Event.Interval> intervals) {
  static final List<String> METERED_TYPES = List.of("USAGE", "DEMAND");
  static final String DISCHARGE_POWER = "STORAGE_MAX_DISCHARGE_POWER";
  static final List<String> CAPACITY_TYPES = List.of(DISCHARGE_POWER, "STORAGE_MAX_CHARGE_POWER");

  /**
   * Returns the reports of {@code descriptor}.
   *
   * @throws IllegalArgumentException if they cannot be produced
   */
  static List<ReportRequest> parse(Event event, JsonNode descriptor) {
    String type = descriptor.path("payloadType").asText();
    boolean isHistorical = descriptor.path("historical").asBoolean(true);
    List<String> supportedTypes = isHistorical ? METERED_TYPES : CAPACITY_TYPES;
    if (!supportedTypes.contains(type)) {
      throw new IllegalArgumentException(
          "with historical "
              + isHistorical
              + ", payloadType must be one of "
              + supportedTypes
              + ", but was '"
              + type
              + "'");
    }
    if (descriptor.hasNonNull("units")
        && !descriptor.get("units").asText().equals(getUnits(type))) {
      throw new IllegalArgumentException(
          "the units of "
              + type
              + " must be "
              + getUnits(type)
              + ", but were "
              + descriptor.get("units"));
    }
    List<Event.Interval> intervals = event.intervals();
    int size = intervals.size();
    int count = Math.min(size, getPositive(descriptor, "numIntervals", size));
    int step = getPositive(descriptor, "frequency", count);
    int repeatCount = descriptor.hasNonNull("repeat") ? getPositive(descriptor, "repeat", size) : 1;
    long index = descriptor.path("startInterval").asInt(-1);
    if (index < 0) {
      index = !isHistorical ? 0 : repeatCount == 1 ? size : count;
    }
    List<ReportRequest> requests = new ArrayList<>();
    for (; index <= size && size > 0 && requests.size() < repeatCount; index += step) {
      long first = isHistorical ? index - count : index;
      List<Event.Interval> covered =
          intervals.subList(Math.clamp(first, 0, size), Math.clamp(first + count, 0, size));
      if (!covered.isEmpty()) {
        Instant dueAt =
            isHistorical
                ? covered.getLast().range().end()
                : index == 0 ? event.createdAt() : covered.getFirst().range().start();
        requests.add(
            new ReportRequest(type, descriptor.path("aggregate").asBoolean(), dueAt, covered));
      }
    }
    return requests;
  }

  static String getUnits(String payloadType) {
    return payloadType.equals("USAGE") ? "KWH" : "KW";
  }

  private static int getPositive(JsonNode descriptor, String name, int defaultValue) {
    return descriptor.path(name).asInt() > 0 ? descriptor.path(name).asInt() : defaultValue;
  }
}
