package com.rubicell.model.dispatch;

import com.rubicell.model.column.IntColumn;
import java.util.List;

/**
 * One region's setpoints at each profile point.
 *
 * @param levelWatts by point, the sum of that point's column
 * @param columnIndexes by point, its position in {@code columns}; equal points share a column
 * @param columns {@link IntColumn}s of watts by region offset. A battery takes the region's next
 *     offset when it is enrolled there or its move takes effect, and an offset that a battery has
 *     left holds 0.
 */
public record RegionSplit(
    int regionIndex, long[] levelWatts, byte[] columnIndexes, List<byte[]> columns) {
  public RegionSplit {
    Fields.requireEqual("columnIndexes.length", columnIndexes.length, levelWatts.length);
    Fields.requireRange("columns.size", columns.size(), 1, levelWatts.length);
    for (byte columnIndex : columnIndexes) {
      Fields.requireRange("columnIndex", columnIndex, 0, columns.size() - 1L);
    }
  }

  /** Returns the watts of each region offset at a point. */
  public int[] decodeSetpoints(int pointIndex) {
    return IntColumn.decode(columns.get(columnIndexes[pointIndex]));
  }

  /**
   * Returns the sum of the setpoints at each point. A valid entry has these as {@link #levelWatts}.
   */
  public long[] sumSetpoints() {
    long[] columnSums = new long[columns.size()];
    for (int column = 0; column < columnSums.length; column++) {
      columnSums[column] = IntColumn.sumValues(columns.get(column));
    }
    long[] pointSums = new long[columnIndexes.length];
    for (int point = 0; point < pointSums.length; point++) {
      pointSums[point] = columnSums[columnIndexes[point]];
    }
    return pointSums;
  }
}
