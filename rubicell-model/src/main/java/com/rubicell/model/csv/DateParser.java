package com.rubicell.model.csv;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses dates. The order of day and month comes from the column's values and is never guessed. */
final class DateParser {
  private static final Pattern DAY_FIRST_VALUE =
      Pattern.compile("(1[3-9]|[23]\\d)[-/.]\\d\\d?[-/.]\\d{4}.*");
  private static final Pattern MONTH_FIRST_VALUE =
      Pattern.compile("\\d\\d?[-/.](1[3-9]|[23]\\d)[-/.]\\d{4}.*");
  private static final Pattern YEAR_LAST = Pattern.compile("(\\d\\d?) (\\d\\d?) (\\d{4})");

  /** The usual form, which needs none of the slower steps. */
  private static final Pattern ISO_DATE = Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)");

  /** Unambiguous, because a year in the last four digits would give the month 19 or 20. */
  private static final Pattern BASIC_DATE = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)$");

  private static final Pattern DATE_AND_TIME =
      Pattern.compile("(.{8,20}?)[T ](\\d\\d?)(:[\\d:.]+) ?(?:Z|UTC|([-+][\\d:]+))?");
  private static final DateTimeFormatter UNAMBIGUOUS_DATE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[uuuu M d][d MMMM uuuu][d MMM uuuu]")
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);

  private DateParser() {}

  /** Parses a date; {@code columnSearch} tests whether any value of its column matches. */
  static LocalDate parseDate(String text, Predicate<Pattern> columnSearch) {
    Matcher isoDate = ISO_DATE.matcher(text);
    if (isoDate.matches()) {
      return LocalDate.of(
          Integer.parseInt(isoDate.group(1)),
          Integer.parseInt(isoDate.group(2)),
          Integer.parseInt(isoDate.group(3)));
    }
    String fields = BASIC_DATE.matcher(text).replaceFirst("$1-$2-$3").replaceAll("[-/.]", " ");
    Matcher matcher = YEAR_LAST.matcher(fields);
    if (text.contains("+")) {
      throw new DateTimeException("the year must have four digits in " + text);
    }
    if (!matcher.matches()) {
      return LocalDate.parse(fields, UNAMBIGUOUS_DATE);
    }
    int first = Integer.parseInt(matcher.group(1));
    int second = Integer.parseInt(matcher.group(2));
    int year = Integer.parseInt(matcher.group(3));
    boolean isDayFirst = columnSearch.test(DAY_FIRST_VALUE);
    if (first != second && isDayFirst == columnSearch.test(MONTH_FIRST_VALUE)) {
      throw new DateTimeException("the order of day and month is ambiguous in " + text);
    }
    return isDayFirst ? LocalDate.of(year, second, first) : LocalDate.of(year, first, second);
  }

  static Instant parseInstant(String text, Predicate<Pattern> columnSearch) {
    Matcher matcher = DATE_AND_TIME.matcher(text);
    if (!matcher.matches()) {
      throw new DateTimeException("expected a date and a time, but was " + text);
    }
    String hour = matcher.group(2);
    String offset = matcher.group(4);
    return parseDate(matcher.group(1), columnSearch)
        .atTime(LocalTime.parse((hour.length() == 1 ? "0" : "") + hour + matcher.group(3)))
        .toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
  }
}
