package com.rubicell.loadtest.workload;

import java.math.BigDecimal;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bounds of a uniform distribution, written as {@code 0.2..3} or as one number. */
public record Range(double minimum, double maximum) {
  private static final String NUMBER = "(\\d{1,9}(?:\\.\\d{1,9})?)";
  private static final Pattern FORMAT =
      Pattern.compile(NUMBER + "(?:\\s*\\.\\.\\s*" + NUMBER + ")?");

  public static Range of(double value) {
    return new Range(value, value);
  }

  /** Parses the value of {@code name}, which must lie within {@code limits}. */
  public static Range parse(String name, String text, Range limits) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (matcher.matches()) {
      double minimum = Double.parseDouble(matcher.group(1));
      double maximum = matcher.group(2) == null ? minimum : Double.parseDouble(matcher.group(2));
      if (limits.minimum <= minimum && minimum <= maximum && maximum <= limits.maximum) {
        return new Range(minimum, maximum);
      }
    }
    throw new IllegalArgumentException(
        name
            + " must be a number or an ascending range within "
            + limits
            + ", but was '"
            + text
            + "'");
  }

  public double drawValue(RandomGenerator random) {
    return minimum == maximum ? minimum : random.nextDouble(minimum, maximum);
  }

  /** Returns this range, multiplied so that it ends at {@code newMaximum}. */
  Range scaleTo(double newMaximum) {
    return new Range(minimum * (newMaximum / maximum), newMaximum);
  }

  @Override
  public String toString() {
    return formatNumber(minimum) + ".." + formatNumber(maximum);
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
