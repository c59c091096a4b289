package com.rubicell.loadtest.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws index {@code i} with a probability proportional to {@code (i + 1) ^ -exponent}. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int indexCount, double exponent) {
    cumulativeWeights = new double[indexCount];
    double total = 0;
    for (int index = 0; index < indexCount; index++) {
      total += Math.pow(index + 1, -exponent);
      cumulativeWeights[index] = total;
    }
  }

  int drawIndex(RandomGenerator random) {
    double sample = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, sample);
    return index >= 0 ? index : -index - 1;
  }
}
