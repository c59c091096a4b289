package com.rubicell.model.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The text of a CSV file, with its separator and header row located. */
final class CsvTable {
  private static final char[] SEPARATORS = {',', ';', '\t'};
  private static final int MAX_HEADER_ROW = 50;
  private static final Pattern IGNORED_IN_NAMES = Pattern.compile("[^a-z0-9]");

  private record ColumnQuery(String column, Pattern pattern) {}

  private final String text;
  private final char separator;
  private final long headerRecordNumber;
  private final List<String> requiredColumns;
  private final List<String> headerTexts;
  private final List<String> columnNames;
  private final Map<String, int[]> columnIndexes = new HashMap<>();
  private final Map<ColumnQuery, Boolean> queryResults = new HashMap<>();

  private CsvTable(String text, char separator, CSVRecord header, List<String> requiredColumns) {
    this.requiredColumns = requiredColumns;
    this.text = text;
    this.separator = separator;
    headerRecordNumber = header.getRecordNumber();
    headerTexts = header.toList();
    columnNames = header.stream().map(CsvTable::normalizeName).toList();
  }

  /** Finds the first row that names all {@code requiredColumns} under any separator. */
  static CsvTable findTable(String sourceName, String text, List<String> requiredColumns) {
    if (text.indexOf('\0') >= 0) {
      throw new CsvException(
          sourceName
              + " line "
              + countLines(text, text.indexOf('\0'))
              + ": contains a NUL character; save the file as CSV in UTF-8");
    }
    List<String> missingColumns = requiredColumns;
    String quoteError = "";
    for (char separator : SEPARATORS) {
      try {
        Iterator<CSVRecord> records =
            streamRecords(text, separator).limit(MAX_HEADER_ROW).iterator();
        while (records.hasNext()) {
          CsvTable table = new CsvTable(text, separator, records.next(), requiredColumns);
          List<String> missing = table.listMissingColumns(table.columnNames);
          if (missing.isEmpty()) {
            return table;
          }
          if (missing.size() < missingColumns.size()) {
            missingColumns = missing;
          }
        }
      } catch (UncheckedIOException e) {
        quoteError = "; the file also has unbalanced quotes";
      }
    }
    throw new CsvException(
        sourceName
            + (text.isBlank() ? ": the file is empty; expected columns " : ": the header lacks ")
            + String.join(", ", missingColumns)
            + quoteError);
  }

  /** Returns every row that is not empty, with the header and any title rows. */
  Stream<CsvRow> streamRows() {
    return streamRecords(text, separator)
        .filter(record -> !record.get(0).isBlank() || !record.stream().allMatch(String::isBlank))
        .map(record -> new CsvRow(this, record));
  }

  boolean isHeader(CSVRecord record) {
    return record.getRecordNumber() == headerRecordNumber;
  }

  boolean isBelowHeader(CSVRecord record) {
    return record.getRecordNumber() > headerRecordNumber;
  }

  /** Returns whether the text ends in its last row, without a line end. */
  boolean lacksFinalLineEnd() {
    return !text.substring(Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r')) + 1).isBlank();
  }

  char getSeparator() {
    return separator;
  }

  boolean isCommaSeparated() {
    return separator == ',';
  }

  int getColumnCount() {
    return columnNames.size();
  }

  /** Returns whether the header names a column at {@code index} or after it. */
  boolean hasColumnFrom(int index) {
    return columnNames.stream().skip(index).anyMatch(name -> !name.isEmpty());
  }

  /** Returns the header's own spelling of each named column that is not in {@code columns}. */
  List<String> listColumnsExcept(List<String> columns) {
    List<String> names = columns.stream().map(CsvTable::normalizeName).toList();
    return headerTexts.stream()
        .map(text -> text.replace("\uFEFF", "").strip())
        .filter(text -> !text.isEmpty() && !names.contains(normalizeName(text)))
        .toList();
  }

  /**
   * Returns the index of each alternative in {@code column}, such as "a or b", that the header has.
   */
  int[] findColumns(String column) {
    return columnIndexes.computeIfAbsent(
        column,
        _ ->
            streamNames(column)
                .filter(columnNames::contains)
                .mapToInt(
                    name -> {
                      if (columnNames.indexOf(name) != columnNames.lastIndexOf(name)) {
                        throw new IllegalArgumentException(
                            "the header names " + column + " more than once");
                      }
                      return columnNames.indexOf(name);
                    })
                .toArray());
  }

  /**
   * Returns whether {@code fields} of {@code record} name the required columns in another layout.
   */
  boolean isDifferentHeader(CSVRecord record, String[] fields) {
    // A row of data has a field that starts with a digit, which saves normalizing it.
    if (Arrays.stream(fields)
        .anyMatch(field -> !field.isEmpty() && Character.isDigit(field.charAt(0)))) {
      return false;
    }
    List<String> names = Arrays.stream(fields).map(CsvTable::normalizeName).toList();
    return listMissingColumns(names).isEmpty()
        && !record.stream().map(CsvTable::normalizeName).toList().equals(columnNames);
  }

  /** Returns whether any value in {@code column} matches; such a value resolves ambiguous ones. */
  boolean hasMatchingValue(String column, Pattern pattern) {
    return queryResults.computeIfAbsent(
        new ColumnQuery(column, pattern),
        _ ->
            streamRows()
                .filter(CsvRow::isBelowHeader)
                .anyMatch(row -> pattern.matcher(row.getText(column)).matches()));
  }

  long computeLineNumber(CSVRecord record) {
    return countLines(text, (int) record.getCharacterPosition());
  }

  private List<String> listMissingColumns(List<String> names) {
    return requiredColumns.stream()
        .filter(column -> streamNames(column).noneMatch(names::contains))
        .toList();
  }

  private static Stream<String> streamNames(String column) {
    return Arrays.stream(column.split(" or ")).map(CsvTable::normalizeName);
  }

  private static long countLines(String text, int lastCharacterIndex) {
    return text.substring(0, lastCharacterIndex + 1).lines().count();
  }

  private static Stream<CSVRecord> streamRecords(String text, char separator) {
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separator)
            .setIgnoreSurroundingSpaces(true)
            .setTrailingData(true)
            .get();
    try {
      return CSVParser.parse(text, format).stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String normalizeName(String name) {
    return IGNORED_IN_NAMES.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
