package com.rubicell.model.csv;

import com.rubicell.model.dispatch.Fields;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;

/**
 * One data row. Each getter throws an {@link IllegalArgumentException} that names the column and
 * value if the value is invalid or ambiguous.
 */
public final class CsvRow {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final int MAX_EXAMINED_FIELD_COUNT = 10_000;

  static final Pattern NUMBER = Pattern.compile("\\s*+[-+−]?\\d[-+\\d.,eE ]*+\\s*+");
  private static final Pattern QUANTITY =
      Pattern.compile(NUMBER.pattern() + "(?i:[km]?wh?|%)?\\s*+");
  private static final Pattern TIME = Pattern.compile("\\s*+\\d.{7,19}[T ]\\d\\d?:\\d\\d.*");

  private final CsvTable table;
  private final CSVRecord record;

  CsvRow(CsvTable table, CSVRecord record) {
    this.table = table;
    this.record = record;
  }

  /** Returns whether the header names {@code column}. */
  public boolean hasColumn(String column) {
    return table.findColumns(column).length > 0;
  }

  /** Returns whether {@code column} exists and is not blank in this row. */
  public boolean hasValue(String column) {
    return !getText(column).isEmpty();
  }

  /**
   * Returns the value in Unicode NFKC without surrounding spaces; empty if it is absent. If the
   * header has several alternatives of {@code column}, their values must not differ.
   */
  public String getText(String column) {
    String text = "";
    for (int index : table.findColumns(column)) {
      String value = index < record.size() ? record.get(index) : "";
      if (text.isEmpty()) {
        text = value;
      } else if (!value.isEmpty() && !value.equalsIgnoreCase(text)) {
        throw new IllegalArgumentException(
            column
                + " must have one value, but has "
                + quoteValue(text)
                + " and "
                + quoteValue(value));
      }
    }
    // Nearly every value is an id or an integer, which needs no normalization.
    return Fields.isIdentifier(text)
        ? text
        : CsvWriter.unescapeText(Normalizer.normalize(text, Normalizer.Form.NFKC).strip());
  }

  /** Returns a value that matches {@code [A-Za-z0-9_-]{1,64}}. */
  public String getIdentifier(String column) {
    String value = getText(column);
    if (!Fields.isIdentifier(value)) {
      throw createError(column, "must match [A-Za-z0-9_-]{1,64}");
    }
    return value;
  }

  /** Returns a 32-bit integer. */
  public int getInt(String column) {
    return getInt(column, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, inclusive. */
  public int getInt(String column, int minimum, int maximum) {
    long value = getLong(column);
    if (value < minimum || value > maximum) {
      throw createError(column, "must be from " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  /** Returns a 64-bit integer. */
  public long getLong(String column) {
    return getScaledDecimal(column, 0);
  }

  /** Returns the value times ten to the power {@code scale}. Never rounds. */
  public long getScaledDecimal(String column, int scale) {
    try {
      return getDecimal(column, scale == 0).scaleByPowerOfTen(scale).longValueExact();
    } catch (ArithmeticException e) {
      throw createError(
          column,
          scale == 0
              ? "must be a 64-bit integer"
              : "must have at most " + scale + " decimals and fit 64 bits");
    }
  }

  /** Returns the exact value of a number. */
  public BigDecimal getDecimal(String column) {
    return getDecimal(column, false);
  }

  private BigDecimal getDecimal(String column, boolean isInteger) {
    try {
      return NumberParser.parseNumber(
          getText(column), isInteger, table.isCommaSeparated(), createColumnSearch(column));
    } catch (IllegalArgumentException e) {
      throw createError(column, String.valueOf(e.getMessage()));
    }
  }

  /** Returns a calendar date. */
  public LocalDate getDate(String column) {
    try {
      return DateParser.parseDate(getText(column), createColumnSearch(column));
    } catch (DateTimeException e) {
      throw createError(column, "must be a date with an unambiguous day and month (2024-01-31)");
    }
  }

  /** Returns a date and time, which is in UTC unless it has an offset. */
  public Instant getInstant(String column) {
    try {
      return DateParser.parseInstant(getText(column), createColumnSearch(column));
    } catch (DateTimeException e) {
      throw createError(
          column, "must be a time with an unambiguous day and month (2024-01-31 17:30:00)");
    }
  }

  /** Creates the error "{@code column} {@code requirement}, but was {@code value}". */
  public IllegalArgumentException createError(String column, String requirement) {
    return new IllegalArgumentException(
        column + " " + requirement + ", but was " + quoteValue(getText(column)));
  }

  private static String quoteValue(String value) {
    String shown =
        value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
    return '"' + shown.replaceAll("\\p{Cc}", "?") + '"';
  }

  long computeLineNumber() {
    return table.computeLineNumber(record);
  }

  /** Rejects surplus fields, because an unquoted separator shifts values into other columns. */
  void checkFieldCount() {
    for (int index = table.getColumnCount(); index < record.size(); index++) {
      if (!record.get(index).isBlank()) {
        throw new IllegalArgumentException(
            "the row has "
                + record.size()
                + " fields, but the header has "
                + table.getColumnCount()
                + "; quote values that contain the separator");
      }
    }
  }

  boolean isBelowHeader() {
    return table.isBelowHeader(record);
  }

  /** Rejects data rows that would be skipped as a title, or read as the text of one field. */
  void checkForSkippedRows(int requiredColumnCount) {
    for (String field : record.values()) {
      if ((field.contains("\n") || field.contains("\r"))
          && field.chars().filter(each -> each == table.getSeparator()).count()
              >= requiredColumnCount - 1
          && resemblesData(
              field.split("[\r\n" + table.getSeparator() + "]", MAX_EXAMINED_FIELD_COUNT),
              requiredColumnCount)) {
        throw new IllegalArgumentException(
            "unbalanced quotes: a quoted value continues into the next row; write a quote inside a value as \"\"");
      }
    }
    if (table.isHeader(record)) {
      return;
    }
    // Joined files may differ in their separators.
    String[] fields =
        record.size() >= requiredColumnCount
            ? record.values()
            : String.join(",", record.values())
                .replace("\"", "")
                .split("[,;\t]", MAX_EXAMINED_FIELD_COUNT);
    if (!isBelowHeader() && resemblesData(fields, requiredColumnCount)) {
      throw new IllegalArgumentException("a row of data is above the header; move or remove it");
    }
    if (table.isDifferentHeader(record, fields)) {
      throw new IllegalArgumentException(
          "a second header differs from the first; import each part by itself");
    }
  }

  /** Some programs omit trailing empty fields, but they end the row with a line end. */
  void checkLastRow() {
    if (table.hasColumnFrom(record.size()) && table.lacksFinalLineEnd()) {
      throw new IllegalArgumentException(
          "the file seems truncated: its last row has "
              + record.size()
              + " of "
              + table.getColumnCount()
              + " fields and no line end; if the row is complete, add a line end");
    }
  }

  /**
   * A row of data has a number, and a second number or a time. In a table of one column, it is an
   * id.
   */
  private boolean resemblesData(String[] fields, int requiredColumnCount) {
    List<String> values =
        Arrays.stream(fields)
            .filter(field -> !field.isBlank())
            .map(field -> Normalizer.normalize(field, Normalizer.Form.NFKC))
            .toList();
    if (table.getColumnCount() == 1) {
      return values.stream().allMatch(Fields::isIdentifier);
    }
    long numberCount = values.stream().filter(QUANTITY.asMatchPredicate()).count();
    return values.size() >= requiredColumnCount
        && (numberCount > 1
            || (numberCount == 1 && values.stream().anyMatch(TIME.asMatchPredicate())));
  }

  private Predicate<Pattern> createColumnSearch(String column) {
    return pattern -> table.hasMatchingValue(column, pattern);
  }
}
