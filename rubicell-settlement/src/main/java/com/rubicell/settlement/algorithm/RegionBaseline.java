package com.rubicell.settlement.algorithm;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.settlement.ExactSum;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;

/** One region's baseline in each second of a period. Immutable. */
public final class RegionBaseline {
  private final long[] joulesBySecond;
  private final BitSet importedSeconds = new BitSet();
  private final List<Step> steps;

  /**
   * A measurement, and the offset of the first second to which it applies.
   *
   * @param measurement {@code original}, with the power of its latest revision if it has one
   */
  public record Step(int startOffset, Measurement measurement, Measurement original) {
    public Step(int startOffset, Measurement original) {
      this(startOffset, original, original);
    }

    public Step withWatts(long watts) {
      return new Step(
          startOffset,
          new Measurement(
              original.regionIndex(), watts, original.startSecond(), original.endSecond()),
          original);
    }

    public boolean isRevised() {
      return !measurement.equals(original);
    }
  }

  /**
   * {@code segments} have points on whole seconds, and each overwrites its predecessors. The
   * measurements fill the other seconds.
   *
   * @param candidates in journal order. Each second has the last one that has started, or else the
   *     first one.
   * @param instructedSeconds a candidate that none of these offsets has is not used
   */
  public RegionBaseline(
      PeriodInterval interval,
      List<PowerProfile> segments,
      List<Step> candidates,
      BitSet instructedSeconds) {
    joulesBySecond = new long[interval.seconds()];
    for (PowerProfile segment : segments) {
      int endSecond = interval.ceilToOffset(segment.getEndMillis());
      for (int second = interval.ceilToOffset(segment.getStartMillis());
          second < endSecond;
          second++) {
        joulesBySecond[second] = segment.integrateSecond(interval, second);
        importedSeconds.set(second);
      }
    }
    var measuredSeconds = (BitSet) instructedSeconds.clone();
    measuredSeconds.andNot(importedSeconds);
    steps = selectSteps(candidates, measuredSeconds, interval.seconds());
    for (int second = 0, index = 0; second < interval.seconds() && !steps.isEmpty(); second++) {
      if (index + 1 < steps.size() && steps.get(index + 1).startOffset() == second) {
        index++;
      }
      if (!importedSeconds.get(second)) {
        joulesBySecond[second] = steps.get(index).measurement().watts();
      }
    }
  }

  private static List<Step> selectSteps(
      List<Step> candidates, BitSet measuredSeconds, int periodSeconds) {
    var steps = new ArrayDeque<Step>();
    int endOffset = periodSeconds;
    for (int index = candidates.size() - 1; index >= 0; index--) {
      Step candidate = candidates.get(index);
      int startOffset = index == 0 ? 0 : candidate.startOffset();
      int firstOffset = measuredSeconds.nextSetBit(startOffset);
      if (firstOffset >= 0 && firstOffset < endOffset) {
        if (!steps.isEmpty() && steps.getFirst().original().equals(candidate.original())) {
          steps.removeFirst();
        }
        steps.addFirst(new Step(firstOffset, candidate.measurement(), candidate.original()));
      }
      endOffset = Math.min(endOffset, startOffset);
    }
    return List.copyOf(steps);
  }

  /** Returns 0 for a second without a baseline. */
  public long getJoules(int secondOffset) {
    return joulesBySecond[secondOffset];
  }

  public boolean coversSecond(int secondOffset) {
    return !steps.isEmpty() || importedSeconds.get(secondOffset);
  }

  public int countImportedSeconds() {
    return importedSeconds.cardinality();
  }

  /** Returns the measurements that are used. The first one also covers the seconds before it. */
  public List<Step> getSteps() {
    return steps;
  }

  public long sumJoules() {
    var sum = new ExactSum();
    for (long joules : joulesBySecond) {
      sum.add(joules);
    }
    return sum.getValue().longValueExact();
  }
}
