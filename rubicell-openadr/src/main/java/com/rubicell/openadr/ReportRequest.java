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
    String readingType = selectReadingType(isHistorical, units);
    if (!List.of("", "DIRECT_READ", readingType)
        .contains(descriptor.readingType().replace("AVERAGE", "MEAN"))) {
      throw new IllegalArgumentException(
          "the readingType of %s must be %s, but was '%s'"
              .formatted(type, readingType, descriptor.readingType()));
    }
    List<Event.Interval> intervals = event.listReportedIntervals();
    int size = intervals.size();
    int repeatCount = getPositive(Objects.requireNonNullElse(descriptor.repeat(), 1), size);
    int defaultCount =
        isHistorical && repeatCount > 1 ? getPositive(descriptor.frequency(), size) : size;
    int count = Math.min(size, getPositive(descriptor.numIntervals(), defaultCount));
    int step = getPositive(descriptor.frequency(), count);
    // A historical report is made at the end of startInterval, and a forecast at its start.
    long index = Objects.requireNonNullElse(descriptor.startInterval(), -1);
    if (index < 0) {
      index = !isHistorical ? 0 : repeatCount == 1 ? size : count;
    } else if (isHistorical) {
      index++;
    }
    List<ReportRequest> requests = new ArrayList<>();
    for (; index - step < size && size > 0 && requests.size() < repeatCount; index += step) {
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
    if (requests.isEmpty()) {
      throw new IllegalArgumentException(
          "a report of %s needs intervals, but its descriptor selects none of the event's %s"
              .formatted(type, size));
    }
    return requests;
  }

  String getReadingType() {
    return selectReadingType(isHistorical, units);
  }

  private static String selectReadingType(boolean isHistorical, String units) {
    return !isHistorical ? "FORECAST" : units.equals("KW") ? "MEAN" : "SUMMED";
  }

  private static int getPositive(int value, int defaultValue) {
    return value > 0 ? value : defaultValue;
  }
}
