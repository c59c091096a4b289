package com.rubicell.loadtest.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Pairs of {@code key=value} joined with semicolons. Invalid input throws IllegalArgumentException.
 */
public record ParameterMap(Map<String, String> values) {
  public static ParameterMap parse(String text, List<String> allowedKeys) {
    Map<String, String> values = new TreeMap<>();
    for (String pair : text.toLowerCase(Locale.ROOT).split(";", -1)) {
      if (pair.isBlank()) {
        continue;
      }
      String[] parts = pair.strip().split("\\s*=\\s*", -1);
      if (parts.length != 2 || !allowedKeys.contains(parts[0])) {
        throw new IllegalArgumentException(
            "parameters must be key=value pairs joined with ;, with keys from "
                + allowedKeys
                + ", but had '"
                + pair
                + "'");
      }
      values.put(parts[0], parts[1]);
    }
    return new ParameterMap(values);
  }

  static String formatPairs(Map<String, ?> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .sorted()
        .collect(Collectors.joining(";"));
  }

  Optional<String> findText(String key) {
    return Optional.ofNullable(values.get(key));
  }

  /** Returns an integer, with {@code true} as 1 and {@code false} as 0. */
  long getLong(String key, long defaultValue) {
    String text = values.getOrDefault(key, Long.toString(defaultValue));
    if (!text.matches("true|false|-?\\d{1,18}")) {
      throw new IllegalArgumentException(
          key + " must be an integer or a boolean, but was '" + text + "'");
    }
    return Long.parseLong(text.replace("true", "1").replace("false", "0"));
  }

  public Range getRange(String key, Range defaultValue, double limit) {
    return findText(key)
        .map(text -> Range.parse(key, text, new Range(0, limit)))
        .orElse(defaultValue);
  }

  public double getDouble(String key, double defaultValue, double limit) {
    Range range = getRange(key, Range.of(defaultValue), limit);
    if (range.minimum() != range.maximum()) {
      throw new IllegalArgumentException(key + " must be one number, but was " + range);
    }
    return range.minimum();
  }

  int getInt(String key, int defaultValue, int minimum, int maximum) {
    long value = getLong(key, defaultValue);
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          key + " must be from " + minimum + " to " + maximum + ", but was " + value);
    }
    return (int) value;
  }
}
