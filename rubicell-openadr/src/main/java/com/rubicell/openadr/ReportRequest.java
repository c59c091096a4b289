package com.rubicell.openadr;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One report that an event's descriptor asks for. */
record ReportRequest(
    String payloadType,
    String units,
    boolean isHistorical,
    boolean isAggregate,
    Instant dueAt,
    List<Event.Interval> intervals) {
  static final String BASELINE = "BASELINE";
  static final String DISCHARGE_POWER = "STORAGE_MAX_DISCHARGE_POWER";
  private static final List<String> HISTORICAL_TYPES = List.of("USAGE", "DEMAND", BASELINE);
  private static final List<String> FORECAST_TYPES =
      List.of(DISCHARGE_POWER, "STORAGE_MAX_CHARGE_POWER", BASELINE);

  /**
   * Returns the reports of {@code descriptor}.
   *
   * @throws IllegalArgumentException if they cannot be produced
   */
  static List<ReportRequest> parse(Event event, Model.ReportDescriptor descriptor) {
    String type = descriptor.payloadType();
    boolean isHistorical = Objects.requireNonNullElse(descriptor.historical(), true);
    List<String> supportedTypes = isHistorical ? HISTORICAL_TYPES : FORECAST_TYPES;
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
    List<String> supportedUnits =
        type.equals(BASELINE) ? List.of("KW", "KWH") : List.of(type.equals("USAGE") ? "KWH" : "KW");
    String units = descriptor.units().isEmpty() ? supportedUnits.getFirst() : descriptor.units();
    if (!supportedUnits.contains(units)) {
      throw new IllegalArgumentException(
          "the units of "
              + type
              + " must be "
              + String.join(" or ", supportedUnits)
              + ", but were '"
              + units
              + "'");
    }
    List<Event.Interval> intervals = event.intervals();
    int size = intervals.size();
    int count = Math.min(size, getPositive(descriptor.numIntervals(), size));
    int step = getPositive(descriptor.frequency(), count);
    int repeatCount = getPositive(Objects.requireNonNullElse(descriptor.repeat(), 1), size);
    long index = Objects.requireNonNullElse(descriptor.startInterval(), -1);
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
            new ReportRequest(type, units, isHistorical, descriptor.aggregate(), dueAt, covered));
      }
    }
    return requests;
  }

  private static int getPositive(int value, int defaultValue) {
    return value > 0 ? value : defaultValue;
  }
}
