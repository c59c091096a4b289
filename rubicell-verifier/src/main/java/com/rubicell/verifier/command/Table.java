package com.rubicell.verifier.command;

import com.rubicell.model.csv.CsvWriter;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows that are printed as CSV or in aligned columns. */
final class Table {
  private final List<String> header;
  private final List<Object[]> rows = new ArrayList<>();

  Table(String... header) {
    this.header = List.of(header);
  }

  void addRow(Object... values) {
    rows.add(values);
  }

  /** Appends the rows of a table with the same header, and returns this table. */
  Table addRows(Table other) {
    rows.addAll(other.rows);
    return this;
  }

  /** Returns this table without its last columns, if the very last is empty in every row. */
  Table removeUnusedColumns(int columnCount) {
    if (rows.stream().anyMatch(row -> !row[header.size() - 1].equals(""))) {
      return this;
    }
    int keptCount = header.size() - columnCount;
    var table = new Table(header.subList(0, keptCount).toArray(String[]::new));
    rows.forEach(row -> table.addRow(Arrays.copyOf(row, keptCount)));
    return table;
  }

  boolean hasRows() {
    return !rows.isEmpty();
  }

  void printCsv(PrintWriter output) {
    var text = new StringBuilder();
    rows.forEach(new CsvWriter(text, header)::writeRow);
    output.append(text).flush();
  }

  void printAligned(PrintWriter output) {
    int[] widths = header.stream().mapToInt(String::length).toArray();
    for (Object[] row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row[column].toString().length());
      }
    }
    var text = new StringBuilder(formatRow(header.toArray(), widths));
    rows.forEach(row -> text.append(formatRow(row, widths)));
    output.append(text).flush();
  }

  private String formatRow(Object[] values, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      String value = values[column].toString();
      String padding = " ".repeat(widths[column] - value.length());
      boolean isNumeric = !rows.isEmpty() && rows.getFirst()[column] instanceof Number;
      line.append(isNumeric ? padding : value).append(isNumeric ? value : padding).append("  ");
    }
    return line.toString().stripTrailing() + "\n";
  }
}
