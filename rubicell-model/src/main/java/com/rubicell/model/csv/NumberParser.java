package com.rubicell.model.csv;

import java.math.BigDecimal;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Parses numbers with a decimal point or comma, digit grouping and an exponent. */
final class NumberParser {
  private static final int MAX_LENGTH = 64;
  private static final Pattern POINT_NOTATION = compileNotation('.', ',');
  private static final Pattern COMMA_NOTATION = compileNotation(',', '.');
  private static final Pattern ONLY_POINT_NOTATION =
      compileDifference(POINT_NOTATION, COMMA_NOTATION);
  private static final Pattern ONLY_COMMA_NOTATION =
      compileDifference(COMMA_NOTATION, POINT_NOTATION);

  /** In a column of integers, three digits other than 000 cannot be a fraction. */
  private static final Pattern GROUPED_BY_POINT = Pattern.compile(".*\\.(?!000)\\d{3}");

  private static final Pattern GROUPED_BY_COMMA = Pattern.compile(".*,(?!000)\\d{3}");

  private NumberParser() {}

  /**
   * Parses {@code text}. A value such as 1.234 is valid in both notations: the other values of its
   * column decide it, and otherwise a comma separator implies a decimal point.
   *
   * @param columnSearch tests whether any value of the same column matches a pattern
   */
  static BigDecimal parseNumber(
      String text, boolean isInteger, boolean isCommaSeparated, Predicate<Pattern> columnSearch) {
    if (isPlainInteger(text)) {
      return BigDecimal.valueOf(Long.parseLong(text));
    }
    boolean isShort = text.length() <= MAX_LENGTH;
    boolean usesPoint = isShort && POINT_NOTATION.matcher(text).matches();
    boolean hasMark = text.indexOf('.') >= 0 || text.indexOf(',') >= 0;
    boolean usesComma = isShort && hasMark && COMMA_NOTATION.matcher(text).matches();
    if (!usesPoint && !usesComma) {
      throw new IllegalArgumentException("must be a number without a unit, such as -1234.5");
    }
    if (usesPoint && usesComma) {
      usesComma = columnSearch.test(ONLY_COMMA_NOTATION);
      usesPoint = (isCommaSeparated && !usesComma) || columnSearch.test(ONLY_POINT_NOTATION);
      if (!usesPoint && !usesComma && isInteger) {
        usesPoint = columnSearch.test(GROUPED_BY_COMMA);
        usesComma = columnSearch.test(GROUPED_BY_POINT);
      }
      if (usesPoint == usesComma) {
        throw new IllegalArgumentException(
            "must not be ambiguous between a decimal mark and a thousands separator");
      }
    }
    String digits = usesPoint ? text.replace(",", "") : text.replace(".", "").replace(',', '.');
    return new BigDecimal(digits.replace(" ", "").replace('−', '-'));
  }

  /** Recognizes the usual case, 1 to 18 digits, without a regular expression. */
  private static boolean isPlainInteger(String text) {
    boolean isPlain = !text.isEmpty() && text.length() <= 18;
    for (int i = 0; isPlain && i < text.length(); i++) {
      isPlain = text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    return isPlain;
  }

  private static Pattern compileNotation(char decimalMark, char groupSeparator) {
    String integer = "(\\d+|[1-9]\\d{0,2}([ " + groupSeparator + "]\\d{3})+)";
    String fraction = "[" + decimalMark + "]\\d+";
    return Pattern.compile(
        "[-+−]?(" + integer + "(" + fraction + ")?|" + fraction + ")([eE][-+]?\\d{1,3})?");
  }

  private static Pattern compileDifference(Pattern included, Pattern excluded) {
    return Pattern.compile("(?!" + excluded + "$)" + included);
  }
}
