package com.rubicell.model.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads UTF-8 CSV as spreadsheets save it.
 *
 * <p>The separator is a comma, semicolon or tab. Title rows, empty rows and unknown columns are
 * ignored, and column names match regardless of order, letter case and punctuation. A file is read
 * completely or not at all.
 */
public final class CsvReader {
  /** About four times the size of a fleet file with 2,000,000 batteries. */
  public static final int MAX_FILE_BYTES = 512 << 20;

  private static final int MAX_REPORTED_ERRORS = 20;
  private static final int MAX_SHOWN_ROW_BYTES = 200;

  private CsvReader() {}

  /** Reads {@code file}; see {@link #parse}. */
  public static <T> List<T> read(
      Path file, List<String> requiredColumns, Function<CsvRow, T> rowParser) throws IOException {
    return parse(file.toString(), readBytes(file), requiredColumns, rowParser);
  }

  /** Returns the content of a file of at most {@link #MAX_FILE_BYTES}. */
  public static byte[] readBytes(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new CsvException(file + ": no such file");
    }
    checkSize(file.toString(), Files.size(file));
    return Files.readAllBytes(file);
  }

  /**
   * Converts each data row with {@code rowParser}, which rejects a row by throwing {@link
   * IllegalArgumentException}.
   *
   * @throws CsvException if the header is missing or any row is rejected
   */
  public static <T> List<T> parse(
      String sourceName,
      byte[] content,
      List<String> requiredColumns,
      Function<CsvRow, T> rowParser) {
    checkSize(sourceName, content.length);
    CsvTable table = CsvTable.findTable(sourceName, new String(content, UTF_8), requiredColumns);
    List<T> values = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    int errorCount = 0;
    try {
      for (Iterator<CsvRow> rows = table.streamRows().iterator(); rows.hasNext(); ) {
        CsvRow row = rows.next();
        try {
          row.checkForSkippedRows(requiredColumns.size());
          if (row.isBelowHeader()) {
            row.checkFieldCount();
            values.add(rowParser.apply(row));
            if (!rows.hasNext()) {
              row.checkLastRow();
            }
          }
        } catch (IllegalArgumentException e) {
          if (++errorCount <= MAX_REPORTED_ERRORS) {
            errors.add(sourceName + " line " + row.computeLineNumber() + ": " + e.getMessage());
          }
        }
      }
    } catch (UncheckedIOException e) {
      errors.add(sourceName + ": unbalanced quotes: " + e.getMessage());
    }
    if (errorCount > MAX_REPORTED_ERRORS) {
      errors.add("and " + (errorCount - MAX_REPORTED_ERRORS) + " more invalid rows");
    }
    if (!errors.isEmpty()) {
      throw new CsvException(String.join("\n", errors));
    }
    return values;
  }

  /**
   * Returns a warning with the last row of a file that has no final line end. Such a file is
   * ordinary, but cannot be told from one that was cut inside its last value.
   */
  public static Optional<String> findTruncationWarning(byte[] content) {
    int start = content.length;
    while (start > 0 && content[start - 1] != '\n' && content[start - 1] != '\r') {
      start--;
    }
    int shownStart = Math.max(start, content.length - MAX_SHOWN_ROW_BYTES);
    String row = new String(content, shownStart, content.length - shownStart, UTF_8);
    return row.isBlank()
        ? Optional.empty()
        : Optional.of(
            "the file has no final line end, so check that its last row is complete: "
                + (shownStart > start ? "..." : "")
                + row.replace('\t', ' ').replaceAll("\\p{Cc}", "?"));
  }

  /** Returns the columns of a valid file that are not among {@code usedColumns}. */
  public static List<String> listIgnoredColumns(
      byte[] content, List<String> requiredColumns, List<String> usedColumns) {
    return CsvTable.findTable("", new String(content, UTF_8), requiredColumns)
        .listColumnsExcept(usedColumns);
  }

  /** Returns whether the header of a valid file names {@code column}. */
  static boolean hasColumn(byte[] content, List<String> requiredColumns, String column) {
    return CsvTable.findTable("", new String(content, UTF_8), requiredColumns)
            .findColumns(column)
            .length
        > 0;
  }

  private static void checkSize(String sourceName, long byteCount) {
    if (byteCount > MAX_FILE_BYTES) {
      throw new CsvException(
          sourceName + ": size must be at most " + MAX_FILE_BYTES + " bytes, but was " + byteCount);
    }
  }
}
