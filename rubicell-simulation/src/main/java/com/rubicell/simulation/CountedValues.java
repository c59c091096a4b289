package com.rubicell.simulation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The value that counts for each battery and second under one order, and each period's totals. */
final class CountedValues {
  record Totals(long readingCount, long joules) {
    Totals add(Totals other) {
      return new Totals(readingCount + other.readingCount, joules + other.joules);
    }
  }

  /** {@code isAltered} is whether the battery sent it after another value's acknowledgement. */
  record Value(long joules, boolean isEarly, boolean isAltered, int journalId) {}

  private record ReadingKey(String batteryId, long second) {}

  private final Comparator<Value> order;
  private final Map<ReadingKey, Value> valueByKey = new HashMap<>();
  private final Map<Long, Totals> totalsByPeriod = new HashMap<>();

  /** The least value counts, and of equal ones the first that was added. */
  CountedValues(Comparator<Value> order) {
    this.order = order;
  }

  void addValue(long period, Reading reading, Value value) {
    var key = new ReadingKey(reading.batteryId(), reading.second());
    Value counted = valueByKey.putIfAbsent(key, value);
    if (counted == null) {
      totalsByPeriod.merge(period, new Totals(1, value.joules()), Totals::add);
    } else if (order.compare(value, counted) < 0) {
      valueByKey.put(key, value);
      totalsByPeriod.merge(period, new Totals(0, value.joules() - counted.joules()), Totals::add);
    }
  }

  Totals getTotals(long period) {
    return totalsByPeriod.getOrDefault(period, new Totals(0, 0));
  }
}
