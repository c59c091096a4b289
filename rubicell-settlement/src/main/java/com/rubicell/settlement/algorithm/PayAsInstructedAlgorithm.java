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
 * {@code pay-as-instructed} for one region, as in docs/spec/algorithms.md. Both versions are
 * frozen: a change of any result needs a new version.
 */
public final class PayAsInstructedAlgorithm {
  private static final BigInteger BASIS_POINTS = BigInteger.valueOf(10_000);

  private final Ruleset.PayAsInstructed ruleset;
  private final PeriodInterval interval;
  private final List<RegionInstruction> instructions;
  private final long[] instructedJoulesByLine;
  private final long[] amountPenceByLine;
  private final boolean[] isInForceByLine;
  private final long[] instructedJoulesBySecond;
  private final long[] exportRateBySecond;
  private final long[] importRateBySecond;
  private final AmountRounder rounder;
  private long shortfallJoules;
  private BigInteger chargeValue = BigInteger.ZERO;

  /** Computes the instructed energy and its amounts, which need no readings. */
  public PayAsInstructedAlgorithm(
      Ruleset.PayAsInstructed ruleset,
      PeriodInterval interval,
      List<RegionInstruction> instructions) {
    this.instructions = instructions;
    this.ruleset = ruleset;
    this.interval = interval;
    rounder = new AmountRounder(ruleset);
    instructedJoulesBySecond = new long[interval.seconds()];
    exportRateBySecond = new long[interval.seconds()];
    Arrays.fill(exportRateBySecond, ruleset.nonDeliveryPrice());
    importRateBySecond = exportRateBySecond.clone();
    instructedJoulesByLine = new long[instructions.size()];
    amountPenceByLine = new long[instructions.size()];
    isInForceByLine = new boolean[instructions.size()];
    long startMillis = interval.toMillis(0);
    long endMillis = interval.toMillis(interval.seconds());
    for (int i = 0; i < instructions.size(); i++) {
      RegionInstruction instruction = instructions.get(i);
      isInForceByLine[i] = instruction.isInForceDuring(startMillis, endMillis);
      if (isInForceByLine[i]) {
        instructedJoulesByLine[i] = addInstructedEnergy(instruction);
        amountPenceByLine[i] = rounder.roundProduct(instructedJoulesByLine[i], instruction.price());
      }
    }
  }

  /**
   * Settles the region. Call it once.
   *
   * @param deliveredJoules the energy attributed to each instruction
   * @param attributedJoulesBySecond the energy attributed to any of them, by second offset
   */
  public PayAsInstructedResult settleRegion(
      long[] deliveredJoules, long[] attributedJoulesBySecond) {
    var lines = new ArrayList<Line>();
    long totalPence = 0;
    for (int i = 0; i < instructions.size(); i++) {
      RegionInstruction instruction = instructions.get(i);
      if (isInForceByLine[i] || deliveredJoules[i] != 0) {
        totalPence = Math.addExact(totalPence, amountPenceByLine[i]);
        lines.add(
            new Line(
                instruction.instructionId(),
                instruction.entryIndex(),
                instruction.price(),
                instructedJoulesByLine[i],
                deliveredJoules[i],
                amountPenceByLine[i]));
      }
    }
    for (int start = 0; start < interval.seconds(); start += ruleset.assessmentWindowS()) {
      assessWindow(start, 1, attributedJoulesBySecond);
      assessWindow(start, -1, attributedJoulesBySecond);
    }
    return new PayAsInstructedResult(
        lines,
        totalPence,
        shortfallJoules,
        Math.negateExact(rounder.roundValue(chargeValue.negate())));
  }

  private long addInstructedEnergy(RegionInstruction instruction) {
    long startMillis = instruction.span().startMillis();
    long endMillis = instruction.span().endMillis();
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
