package com.rubicell.dispatch.query;

import com.rubicell.dispatch.request.Declarations;
import com.rubicell.dispatch.schedule.PowerRange;
import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One region's declaration for consecutive half hours from {@code startMillis}. */
record DeclarationTable(long computedMillis, long startMillis, List<Row> rows) {
  /** One more than a reply has, so that the table is still whole after its first has begun. */
  static final int ROW_COUNT = Declarations.INTERVAL_COUNT + 1;

  /** A change of at most this part of the region's greatest limit is not announced. */
  private static final int TOLERANCE_DIVISOR = 50;

  record Row(long baselineWatts, PowerRange range) {
    long computeDistanceWatts(Row other) {
      return Math.max(
          Math.abs(baselineWatts - other.baselineWatts),
          Math.max(
              Math.abs(range.minWatts() - other.range.minWatts()),
              Math.abs(range.maxWatts() - other.range.maxWatts())));
    }

    long getExportWatts() {
      return range.getExportWatts();
    }

    long getImportWatts() {
      return range.getImportWatts();
    }
  }

  /** Returns the start of the first half hour that has not begun. */
  static long computeStartMillis(long timeMillis) {
    return (timeMillis / Declarations.INTERVAL_MILLIS + 1) * Declarations.INTERVAL_MILLIS;
  }

  static Span createSpan(long startMillis, int firstRow, int endRow) {
    return new Span(
        startMillis + firstRow * Declarations.INTERVAL_MILLIS,
        startMillis + endRow * Declarations.INTERVAL_MILLIS);
  }

  /** Returns nothing unless the table has all the half hours from {@code replyStartMillis}. */
  Optional<Declarations.Region> createReply(String regionId, long replyStartMillis) {
    long firstRow = (replyStartMillis - startMillis) / Declarations.INTERVAL_MILLIS;
    if (firstRow < 0 || firstRow + Declarations.INTERVAL_COUNT > rows.size()) {
      return Optional.empty();
    }
    return Optional.of(
        new Declarations.Region(
            regionId,
            computedMillis,
            listColumn(firstRow, Row::baselineWatts),
            listColumn(firstRow, Row::getExportWatts),
            listColumn(firstRow, Row::getImportWatts),
            listColumn(firstRow, row -> row.range().getRequiredWatts())));
  }

  /**
   * Returns the span from the first to the last declared half hour that an earlier table lacks, or
   * in which it differs.
   */
  Optional<Span> findChange(DeclarationTable earlier) {
    long toleranceWatts =
        rows.stream()
                .mapToLong(row -> Math.max(row.getExportWatts(), row.getImportWatts()))
                .max()
                .orElse(0)
            / TOLERANCE_DIVISOR;
    long shift = (startMillis - earlier.startMillis) / Declarations.INTERVAL_MILLIS;
    int firstRow = rows.size();
    int endRow = 0;
    for (int row = 0; row < Declarations.INTERVAL_COUNT; row++) {
      if (shift < 0
          || row + shift >= Math.min(earlier.rows.size(), Declarations.INTERVAL_COUNT)
          || rows.get(row).computeDistanceWatts(earlier.rows.get((int) (row + shift)))
              > toleranceWatts) {
        firstRow = Math.min(firstRow, row);
        endRow = row + 1;
      }
    }
    return endRow == 0 ? Optional.empty() : Optional.of(createSpan(startMillis, firstRow, endRow));
  }

  /**
   * Returns this table with the rows of {@code earlier} outside {@code span}, which covers a
   * change.
   */
  DeclarationTable keepRowsOutside(Span span, DeclarationTable earlier) {
    int shift = (int) ((startMillis - earlier.startMillis) / Declarations.INTERVAL_MILLIS);
    return new DeclarationTable(
        computedMillis,
        startMillis,
        IntStream.range(0, Declarations.INTERVAL_COUNT)
            .mapToObj(
                row ->
                    span.contains(startMillis + row * Declarations.INTERVAL_MILLIS)
                        ? rows.get(row)
                        : earlier.rows.get(row + shift))
            .toList());
  }

  private long[] listColumn(long firstRow, ToLongFunction<Row> column) {
    long[] values = new long[Declarations.INTERVAL_COUNT];
    for (int i = 0; i < values.length; i++) {
      values[i] = column.applyAsLong(rows.get((int) firstRow + i));
    }
    return values;
  }
}
