package com.rubicell.verifier.payout;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The rows of one {@code batteries.csv}. A month has 260,000,000 of them, and their signed bytes
 * have a fixed form, so they are read without a CSV library and without allocation.
 */
final class BatteryRows {
  final int[] batteries;
  final int[] regions;
  final int[] readingCounts;
  final long[] attributedJoules;

  /** 0 before the third format of statements. */
  final int[] attributedCounts;

  int rowCount;

  private final HouseholdIndex index;
  private byte[] bytes = new byte[0];
  private int position;

  BatteryRows(HouseholdIndex index) {
    this.index = index;
    batteries = new int[index.getBatteryCount()];
    regions = new int[batteries.length];
    readingCounts = new int[batteries.length];
    attributedCounts = new int[batteries.length];
    attributedJoules = new long[batteries.length];
  }

  /** Replaces the rows. A region is its position in {@code regionIds}, which ascend. */
  void parseRows(byte[] csv, List<String> regionIds) {
    byte[][] regionIdBytes =
        regionIds.stream().map(id -> id.getBytes(StandardCharsets.US_ASCII)).toArray(byte[][]::new);
    bytes = csv;
    position = 0;
    skipPast('\n');
    int battery = -1;
    for (rowCount = 0; position < bytes.length; rowCount++) {
      int start = skipId();
      battery = index.findBattery(bytes, start, position - 1, battery + 1);
      batteries[rowCount] = battery;
      start = skipId();
      // The row at this position of the previous period usually had the same region.
      int region = regions[rowCount];
      regions[rowCount] =
          region < regionIdBytes.length
                  && Arrays.equals(
                      bytes,
                      start,
                      position - 1,
                      regionIdBytes[region],
                      0,
                      regionIdBytes[region].length)
              ? region
              : findRegion(regionIds, start);
      readingCounts[rowCount] = (int) readNumber();
      skipPast(',');
      long meteredJoules = readNumber();
      long uninstructedJoules = readNumber();
      attributedJoules[rowCount] = meteredJoules - uninstructedJoules - readNumber();
      attributedCounts[rowCount] = bytes[position - 1] == ',' ? (int) readNumber() : 0;
    }
  }

  private int findRegion(List<String> regionIds, int start) {
    String regionId = new String(bytes, start, position - 1 - start, StandardCharsets.US_ASCII);
    int region = Collections.binarySearch(regionIds, regionId);
    if (region < 0) {
      throw new IllegalArgumentException("region_id " + regionId + " is not in the statement");
    }
    return region;
  }

  /** Returns the offset of the id, without the apostrophe that protects a spreadsheet. */
  private int skipId() {
    int start = bytes[position] == '\'' ? position + 1 : position;
    skipPast(',');
    return start;
  }

  private void skipPast(char separator) {
    while (bytes[position] != separator) {
      position++;
    }
    position++;
  }

  private long readNumber() {
    boolean isNegative = bytes[position] == '-';
    long magnitude = 0;
    for (position += isNegative ? 1 : 0; bytes[position] >= '0'; position++) {
      magnitude = magnitude * 10 + bytes[position] - '0';
    }
    position++;
    return isNegative ? -magnitude : magnitude;
  }
}
