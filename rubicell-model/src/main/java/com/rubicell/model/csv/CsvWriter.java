package com.rubicell.model.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.csv.CSVFormat;

/**
 * Writes CSV that is safe to open in a spreadsheet: text that would be evaluated as a formula gets
 * a leading apostrophe. Pass numbers as {@link Number}, so that a minus sign is not escaped.
 */
public final class CsvWriter {
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setRecordSeparator('\n').get();
  private static final String FORMULA_PREFIXES = "=+-@\t\r";

  private final Appendable output;

  /** Writes {@code header} to {@code output}, which the caller flushes and closes. */
  public CsvWriter(Appendable output, List<String> header) {
    this.output = output;
    writeRow(header.toArray());
  }

  /** Writes one row. */
  public void writeRow(Object... values) {
    try {
      FORMAT.printRecord(output, Arrays.stream(values).map(CsvWriter::formatValue).toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Removes the apostrophe that {@link #writeRow} adds, so that written files read back. */
  static String unescapeText(String text) {
    return text.startsWith("'") && isFormula(text.substring(1)) ? text.substring(1) : text;
  }

  private static String formatValue(Object value) {
    String text = value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
    return !(value instanceof Number) && isFormula(text) ? "'" + text : text;
  }

  private static boolean isFormula(String text) {
    return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0;
  }
}
