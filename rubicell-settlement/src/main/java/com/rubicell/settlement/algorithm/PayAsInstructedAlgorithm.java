package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.PayAsInstructedResult.Line;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@code pay-as-instructed/1} for one region, as in docs/spec/algorithms.md. The algorithm is
 * frozen: a change of any result needs a new version.
 */
public final class PayAsInstructedAlgorithm {
  private static final BigInteger BASIS_POINTS = BigInteger.valueOf(10_000);

  private final Ruleset.PayAsInstructed ruleset;
  private final PeriodInterval interval;
  private final long[] instructedJoulesBySecond;
  private final long[] exportRateBySecond;
  private final long[] importRateBySecond;
  private long shortfallJoules;
  private BigInteger chargeValue = BigInteger.ZERO;

  private PayAsInstructedAlgorithm(Ruleset.PayAsInstructed ruleset, PeriodInterval interval) {
    this.ruleset = ruleset;
    this.interval = interval;
    instructedJoulesBySecond = new long[interval.seconds()];
    exportRateBySecond = new long[interval.seconds()];
    Arrays.fill(exportRateBySecond, ruleset.nonDeliveryPrice());
    importRateBySecond = exportRateBySecond.clone();
  }

  /**
   * Settles one region.
   *
   * @param deliveredJoules the energy attributed to each of {@code instructions}
   * @param attributedJoulesBySecond the energy attributed to any of them, by second offset
   */
  public static PayAsInstructedResult settleRegion(
      Ruleset.PayAsInstructed ruleset,
      PeriodInterval interval,
      List<RegionInstruction> instructions,
      long[] deliveredJoules,
      long[] attributedJoulesBySecond) {
    var algorithm = new PayAsInstructedAlgorithm(ruleset, interval);
    var lines = new ArrayList<Line>();
    long totalPence = 0;
    for (int i = 0; i < instructions.size(); i++) {
      RegionInstruction instruction = instructions.get(i);
      boolean isInForce =
          instruction.isInForceDuring(interval.toMillis(0), interval.toMillis(interval.seconds()));
      if (isInForce || deliveredJoules[i] != 0) {
        long instructedJoules = isInForce ? algorithm.addInstructedEnergy(instruction) : 0;
        long amountPence = Money.computePence(instructedJoules, instruction.price());
        totalPence = Math.addExact(totalPence, amountPence);
        lines.add(
            new Line(
                instruction.instructionId(),
                instruction.entryIndex(),
                instruction.price(),
                instructedJoules,
                deliveredJoules[i],
                amountPence));
      }
    }
    for (int start = 0; start < interval.seconds(); start += ruleset.assessmentWindowS()) {
      algorithm.assessWindow(start, 1, attributedJoulesBySecond);
      algorithm.assessWindow(start, -1, attributedJoulesBySecond);
    }
    return new PayAsInstructedResult(
        lines, totalPence, algorithm.shortfallJoules, Money.roundToPence(algorithm.chargeValue));
  }

  private long addInstructedEnergy(RegionInstruction instruction) {
    long startMillis = instruction.profile().getStartMillis();
    long endMillis = instruction.inForceUntilMillis();
    int endSecond = interval.ceilToOffset(endMillis);
    long totalJoules = 0;
    for (int second = interval.floorToOffset(startMillis); second < endSecond; second++) {
      long joules =
          instruction
              .profile()
              .integrateJoules(
                  Math.max(startMillis, interval.toMillis(second)),
                  Math.min(endMillis, interval.toMillis(second + 1L)));
      if (joules != 0) {
        totalJoules = Math.addExact(totalJoules, joules);
        instructedJoulesBySecond[second] = Math.addExact(instructedJoulesBySecond[second], joules);
        exportRateBySecond[second] = Math.max(exportRateBySecond[second], instruction.price());
        importRateBySecond[second] =
            Math.max(importRateBySecond[second], Math.negateExact(instruction.price()));
      }
    }
    return totalJoules;
  }

  /** Assesses the seconds of one window whose instructed total has the sign {@code direction}. */
  private void assessWindow(int startSecond, int direction, long[] attributedJoulesBySecond) {
    long[] rateBySecond = direction > 0 ? exportRateBySecond : importRateBySecond;
    long instructed = 0;
    long attributed = 0;
    long rate = 0;
    for (int second = startSecond; second < startSecond + ruleset.assessmentWindowS(); second++) {
      if (Long.signum(instructedJoulesBySecond[second]) == direction) {
        instructed = Math.addExact(instructed, Math.absExact(instructedJoulesBySecond[second]));
        attributed = Math.addExact(attributed, direction * attributedJoulesBySecond[second]);
        rate = Math.max(rate, rateBySecond[second]);
      }
    }
    long shortfall = instructed - Math.clamp(attributed, 0, instructed);
    BigInteger tolerance =
        BigInteger.valueOf(instructed).multiply(BigInteger.valueOf(ruleset.toleranceBp()));
    if (BigInteger.valueOf(shortfall).multiply(BASIS_POINTS).compareTo(tolerance) > 0) {
      shortfallJoules = Math.addExact(shortfallJoules, shortfall);
      chargeValue = chargeValue.add(Money.computeValue(shortfall, rate));
    }
  }
}
