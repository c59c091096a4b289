package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.Ruleset;
import java.util.BitSet;
import java.util.List;

/**
 * Under the baseline rule, the instructed energy less the baseline in each second of one region.
 *
 * @param uncoveredSecondCount the instructed seconds that have no baseline, and so no deviation
 */
public record Deviations(long[] joulesBySecond, int uncoveredSecondCount) {
  /** Receives the energy of one instruction in one second. */
  @FunctionalInterface
  interface SecondConsumer {
    void acceptEnergy(int secondOffset, long joules);
  }

  /** Sums the deviations of the {@code spans} that are in force. */
  public static Deviations compute(
      Ruleset ruleset, PeriodInterval interval, RegionBaseline baseline, List<AcceptedSpan> spans) {
    long[] joulesBySecond = new long[interval.seconds()];
    var uncoveredSeconds = new BitSet();
    for (AcceptedSpan accepted : spans) {
      if (accepted.displacingIndex() == AcceptedSpan.NOT_DISPLACED) {
        RegionInstruction instruction = accepted.instruction();
        visitSeconds(
            ruleset instanceof Ruleset.GbBalancing ? instruction.roundUpToSeconds() : instruction,
            interval,
            baseline,
            (second, joules) -> {
              if (baseline.coversSecond(second)) {
                joulesBySecond[second] = Math.addExact(joulesBySecond[second], joules);
              } else {
                uncoveredSeconds.set(second);
              }
            });
      }
    }
    return new Deviations(joulesBySecond, uncoveredSeconds.cardinality());
  }

  /** Passes the level less {@code baseline}, over the part of each second that is in force. */
  static void visitSeconds(
      RegionInstruction instruction,
      PeriodInterval interval,
      RegionBaseline baseline,
      SecondConsumer consumer) {
    long startMillis = instruction.span().startMillis();
    long endMillis = instruction.span().endMillis();
    int endSecond = interval.ceilToOffset(endMillis);
    for (int second = interval.floorToOffset(startMillis); second < endSecond; second++) {
      long fromMillis = Math.max(startMillis, interval.toMillis(second));
      long toMillis = Math.min(endMillis, interval.toMillis(second + 1L));
      long baselineJoules =
          Rounding.divideAndRound(
              baseline.getJoules(second) * (toMillis - fromMillis),
              PeriodInterval.MILLIS_PER_SECOND);
      consumer.acceptEnergy(
          second,
          Math.subtractExact(
              instruction.profile().integrateJoules(fromMillis, toMillis), baselineJoules));
    }
  }
}
