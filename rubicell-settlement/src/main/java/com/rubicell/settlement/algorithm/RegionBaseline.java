package com.rubicell.settlement.algorithm;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.ExactSum;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** One region's baseline in each second of a period. Immutable. */
public final class RegionBaseline {
  private final long[] joulesBySecond;
  private final BitSet importedSeconds = new BitSet();
  private final Optional<Measurement> measurement;

  /**
   * {@code segments} have points on whole seconds, and each overwrites its predecessors. {@code
   * measurement} fills the other seconds.
   */
  public RegionBaseline(
      PeriodInterval interval, List<PowerProfile> segments, Optional<Measurement> measurement) {
    joulesBySecond = new long[interval.seconds()];
    measurement.ifPresent(measured -> Arrays.fill(joulesBySecond, measured.watts()));
    for (PowerProfile segment : segments) {
      int endSecond = interval.ceilToOffset(segment.getEndMillis());
      for (int second = interval.ceilToOffset(segment.getStartMillis());
          second < endSecond;
          second++) {
        joulesBySecond[second] = segment.integrateSecond(interval, second);
        importedSeconds.set(second);
      }
    }
    this.measurement = measurement.filter(_ -> countImportedSeconds() < interval.seconds());
  }

  /** Returns 0 for a second without a baseline. */
  public long getJoules(int secondOffset) {
    return joulesBySecond[secondOffset];
  }

  public boolean coversSecond(int secondOffset) {
    return measurement.isPresent() || importedSeconds.get(secondOffset);
  }

  public int countImportedSeconds() {
    return importedSeconds.cardinality();
  }

  /** Returns the measurement, if any second uses it. */
  public Optional<Measurement> findMeasurement() {
    return measurement;
  }

  public long sumJoules() {
    var sum = new ExactSum();
    for (long joules : joulesBySecond) {
      sum.add(joules);
    }
    return sum.getValue().longValueExact();
  }
}
