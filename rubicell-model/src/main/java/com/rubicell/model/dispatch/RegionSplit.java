package com.rubicell.model.dispatch;

import com.rubicell.model.column.IntColumn;
import com.rubicell.protocol.Since;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * One region's setpoints at each profile point. At each point, {@code setpoints + releasedWatts -
 * trimWatts = levelWatts}.
 *
 * @param levelWatts by point, the output that the region is expected to have
 * @param columnIndexes by point, its position in {@code columns}; equal points share a column
 * @param columns {@link IntColumn}s of watts by region offset. A battery takes the region's next
 *     offset when it is enrolled there or its move takes effect, and an offset that a battery has
 *     left holds 0.
 * @param releasedWatts by point, the output of the batteries that follow no setpoint. Empty means 0
 *     W at every point.
 * @param trimWatts by point, the setpoints minus what their batteries are expected to deliver.
 *     Empty means 0 W at every point.
 * @param heldOffsets a bitmap of batteries that follow their setpoint even if it is 0 W at every
 *     point. Any other battery with such a setpoint is released.
 */
public record RegionSplit(
    int regionIndex,
    long[] levelWatts,
    byte[] columnIndexes,
    List<byte[]> columns,
    @Since(6) long[] releasedWatts,
    @Since(6) long[] trimWatts,
    @Since(6) byte[] heldOffsets) {
  /** Bounds the terms, so that their sums cannot overflow. */
  private static final long MAX_TERM_WATTS = 1L << 56;

  /**
   * The part of a trim's bound that grows with the power: for inverters that deliver too little.
   */
  public static final int MAX_TRIM_THOUSANDTHS = 700;

  /** The parts of a trim's bound that apply at any power: for inverters that keep one output. */
  private static final long MAX_TRIM_BASE_WATTS = 10_000;

  private static final long MAX_TRIM_WATTS_PER_OFFSET = 250;

  private static final long[] NO_WATTS = {};
  private static final byte[] NO_OFFSETS = {};

  public RegionSplit {
    Fields.requireEqual("columnIndexes.length", columnIndexes.length, levelWatts.length);
    Fields.requireRange("columns.size", columns.size(), 1, levelWatts.length);
    for (byte columnIndex : columnIndexes) {
      Fields.requireRange("columnIndex", columnIndex, 0, columns.size() - 1L);
    }
    requireValidTerm("released_w", releasedWatts, levelWatts.length);
    requireValidTerm("trim_w", trimWatts, levelWatts.length);
  }

  /** Creates a split whose setpoints sum to its level, and that holds no battery at 0 W. */
  public RegionSplit(
      int regionIndex, long[] levelWatts, byte[] columnIndexes, List<byte[]> columns) {
    this(regionIndex, levelWatts, columnIndexes, columns, NO_WATTS, NO_WATTS, NO_OFFSETS);
  }

  /**
   * Returns the greatest magnitude of a trim.
   *
   * @param requiredWatts the level minus the output of released batteries
   */
  public static long computeMaxTrimWatts(long requiredWatts, int offsetCount) {
    return Math.abs(requiredWatts) / 1000 * MAX_TRIM_THOUSANDTHS
        + MAX_TRIM_BASE_WATTS
        + MAX_TRIM_WATTS_PER_OFFSET * offsetCount;
  }

  /** Returns the same setpoints with other terms, and with the level that follows from those. */
  public RegionSplit withTerms(long[] newReleasedWatts, long[] newTrimWatts) {
    long[] newLevelWatts = computeSetpointWatts();
    for (int point = 0; point < newLevelWatts.length; point++) {
      newLevelWatts[point] += getTerm(newReleasedWatts, point) - getTerm(newTrimWatts, point);
    }
    return new RegionSplit(
        regionIndex,
        newLevelWatts,
        columnIndexes,
        columns,
        omitZeros(newReleasedWatts),
        omitZeros(newTrimWatts),
        heldOffsets);
  }

  public RegionSplit withHeld(BitSet offsets) {
    return new RegionSplit(
        regionIndex,
        levelWatts,
        columnIndexes,
        columns,
        releasedWatts,
        trimWatts,
        offsets.toByteArray());
  }

  public BitSet decodeHeld() {
    return BitSet.valueOf(heldOffsets);
  }

  public int countHeld() {
    return decodeHeld().cardinality();
  }

  /** Returns whether this split has anything that format version 5 cannot hold. */
  public boolean hasTerms() {
    return releasedWatts.length + trimWatts.length + heldOffsets.length > 0;
  }

  public long getReleasedWatts(int pointIndex) {
    return getTerm(releasedWatts, pointIndex);
  }

  public long getTrimWatts(int pointIndex) {
    return getTerm(trimWatts, pointIndex);
  }

  /** Returns the sum that the setpoints have at each point, without reading them. */
  public long[] computeSetpointWatts() {
    long[] setpointWatts = new long[levelWatts.length];
    Arrays.setAll(
        setpointWatts, point -> levelWatts[point] - getReleasedWatts(point) + getTrimWatts(point));
    return setpointWatts;
  }

  /** Describes the first rule for sums, trims and held batteries that this split breaks. */
  public Optional<String> findViolation() {
    long[] sums = sumSetpoints();
    if (!Arrays.equals(sums, computeSetpointWatts())) {
      return Optional.of(
          "the setpoints of a region sum to "
              + Arrays.toString(sums)
              + " W, but the instruction states "
              + Arrays.toString(computeSetpointWatts())
              + " W");
    }
    int offsetCount = IntColumn.countValues(columns.getFirst());
    for (int point = 0; point < trimWatts.length; point++) {
      long maxWatts = computeMaxTrimWatts(levelWatts[point] - getReleasedWatts(point), offsetCount);
      if (Math.abs(trimWatts[point]) > maxWatts) {
        return Optional.of(
            "trim_w must be from "
                + -maxWatts
                + " to "
                + maxWatts
                + ", but was "
                + trimWatts[point]);
      }
    }
    int heldLength = BitSet.valueOf(heldOffsets).length();
    return heldLength > offsetCount
        ? Optional.of(
            "held must name offsets below " + offsetCount + ", but named " + (heldLength - 1))
        : Optional.empty();
  }

  /** Returns the watts of each region offset at a point. */
  public int[] decodeSetpoints(int pointIndex) {
    return IntColumn.decode(columns.get(columnIndexes[pointIndex]));
  }

  /** Reads the setpoints, and returns their sum at each point. */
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

  private static long getTerm(long[] watts, int pointIndex) {
    return watts.length == 0 ? 0 : watts[pointIndex];
  }

  private static long[] omitZeros(long[] watts) {
    return Arrays.stream(watts).allMatch(value -> value == 0) ? NO_WATTS : watts;
  }

  private static void requireValidTerm(String name, long[] watts, int pointCount) {
    if (watts.length > 0) {
      Fields.requireEqual("the count of " + name, watts.length, pointCount);
    }
    for (long value : watts) {
      Fields.requireRange(name, value, -MAX_TERM_WATTS, MAX_TERM_WATTS);
    }
  }
}
