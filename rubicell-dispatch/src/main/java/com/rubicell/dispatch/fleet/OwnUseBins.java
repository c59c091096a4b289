package com.rubicell.dispatch.fleet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Divides a region's batteries into bins by their <em>rate</em>, which is own use over capacity.
 * The homes of a bin empty or fill their batteries at about the same time. See
 * journal/unequal-homes.md.
 */
final class OwnUseBins {
  static final int MAX_BIN_COUNT = 16;

  /** Each bin repeats a region's rows, and a projection takes time in proportion to those. */
  private static final int MAX_ROW_COUNT = 256;

  private static final int MIN_BIN_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 256;

  /** Rates that differ by less move a battery by under 1/16 of its capacity in two days. */
  private static final long MIN_RATE_DIFFERENCE = EnergyHistogram.RATE_UNIT / (16 * 48);

  /** The lowest rate of each bin after the first, in ascending order. */
  private final long[] lowerRates;

  /** {@code rowCount} is the number of rows that the region has without bins. */
  OwnUseBins(Region region, int rowCount) {
    long[] rates = region.getOwnUse().hasNonzeroValue() ? sampleRates(region) : new long[0];
    int maxBinCount =
        Math.clamp(MAX_ROW_COUNT / Math.max(1, rowCount), MIN_BIN_COUNT, MAX_BIN_COUNT);
    // The positions in the sample at which bins start, and its end.
    var bounds = IntArrayList.of(0, rates.length);
    var edges = new LongArrayList();
    while (edges.size() + 1 < maxBinCount) {
      int bin = findWidestBin(rates, bounds);
      if (bin < 0) {
        break;
      }
      int from = bounds.getInt(bin);
      int to = bounds.getInt(bin + 1);
      // In one bin, homes that charge would cancel the use of the others.
      long cutRate = rates[from] < 0 && rates[to - 1] > 0 ? -1 : computeMean(rates, from, to);
      int cut = from;
      while (rates[cut] <= cutRate) {
        cut++;
      }
      bounds.add(bin + 1, cut);
      edges.add(bin, Math.ceilDiv(rates[cut - 1] + rates[cut], 2));
    }
    lowerRates = edges.toLongArray();
  }

  int getBinCount() {
    return lowerRates.length + 1;
  }

  int findBin(int ownUseWatts, int capacityWattHours) {
    int bin = 0;
    for (long lowerRate : lowerRates) {
      bin += ownUseWatts * EnergyHistogram.RATE_UNIT >= lowerRate * capacityWattHours ? 1 : 0;
    }
    return bin;
  }

  /** Returns the sorted rates of evenly spaced batteries that have capacity. */
  private static long[] sampleRates(Region region) {
    BitSet offsets = region.getClasses().getMemberOffsets();
    int stride =
        region.countAvailable() <= MAX_SAMPLE_COUNT ? 1 : offsets.length() / MAX_SAMPLE_COUNT;
    var rates = new LongArrayList();
    for (int i = offsets.nextSetBit(0); i >= 0; i = offsets.nextSetBit(i + stride)) {
      long rate =
          Math.floorDiv(
              region.getOwnUse().getWatts(i) * EnergyHistogram.RATE_UNIT,
              region.getCapacityWattHours(i));
      // The bound keeps a product with a capacity below 2^63.
      rates.add(Math.clamp(rate, Integer.MIN_VALUE, Integer.MAX_VALUE));
    }
    long[] sortedRates = rates.toLongArray();
    Arrays.sort(sortedRates);
    return sortedRates;
  }

  /** Returns the bin whose rates deviate most from their mean in sum, or -1 if all are narrow. */
  private static int findWidestBin(long[] rates, IntArrayList bounds) {
    int widestBin = -1;
    long maxDeviation = 0;
    for (int bin = 0; bin + 1 < bounds.size(); bin++) {
      int from = bounds.getInt(bin);
      int to = bounds.getInt(bin + 1);
      if (to > from && rates[to - 1] - rates[from] >= MIN_RATE_DIFFERENCE) {
        long meanRate = computeMean(rates, from, to);
        long deviation = 0;
        for (int i = from; i < to; i++) {
          deviation += Math.abs(rates[i] - meanRate);
        }
        if (deviation > maxDeviation) {
          maxDeviation = deviation;
          widestBin = bin;
        }
      }
    }
    return widestBin;
  }

  private static long computeMean(long[] rates, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += rates[i];
    }
    return Math.floorDiv(sum, to - from);
  }
}
