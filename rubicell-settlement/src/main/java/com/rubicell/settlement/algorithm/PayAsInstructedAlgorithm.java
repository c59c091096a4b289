package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.PayAsInstructedResult.Line;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@code pay-as-instructed} for one region, as in docs/spec/algorithms.md. All versions are frozen:
 * a change of any result needs a new version.
 */
public final class PayAsInstructedAlgorithm {
  private static final BigInteger BASIS_POINTS = BigInteger.valueOf(10_000);

  private final Ruleset.PayAsInstructed ruleset;
  private final PeriodInterval interval;
  private final List<RegionInstruction> instructions;
  private final long[] instructedJoulesByLine;
  private final long[] amountPenceByLine;
  private final boolean[] isInForceByLine;
  private final InstructedSecond[] instructedSeconds;
  private final AmountRounder rounder;
  private long shortfallJoules;
  private BigInteger chargeValue = BigInteger.ZERO;
  private BigInteger deliveredInstructedJoules = BigInteger.ZERO;

  /** Computes the instructed energy and its amounts, which need no readings. */
  public PayAsInstructedAlgorithm(
      Ruleset.PayAsInstructed ruleset,
      PeriodInterval interval,
      List<RegionInstruction> instructions) {
    this.instructions = instructions;
    this.ruleset = ruleset;
    this.interval = interval;
    rounder = new AmountRounder(ruleset);
    instructedSeconds = new InstructedSecond[interval.seconds()];
    Arrays.setAll(instructedSeconds, _ -> new InstructedSecond());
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
    var totalPence = new ExactSum();
    for (int i = 0; i < instructions.size(); i++) {
      RegionInstruction instruction = instructions.get(i);
      if (isInForceByLine[i] || deliveredJoules[i] != 0) {
        totalPence.add(amountPenceByLine[i]);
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
    if (ruleset.algorithmVersion() >= 3) {
      chargeValue = chargeValue.add(computeReversalCharge());
    }
    return new PayAsInstructedResult(
        lines,
        totalPence.getValue().longValueExact(),
        shortfallJoules,
        rounder.roundValue(chargeValue.negate()).negate().longValueExact());
  }

  private long addInstructedEnergy(RegionInstruction instruction) {
    long startMillis = instruction.span().startMillis();
    long endMillis = instruction.span().endMillis();
    int endSecond = interval.ceilToOffset(endMillis);
    var totalJoules = new ExactSum();
    for (int second = interval.floorToOffset(startMillis); second < endSecond; second++) {
      long joules =
          instruction
              .profile()
              .integrateJoules(
                  Math.max(startMillis, interval.toMillis(second)),
                  Math.min(endMillis, interval.toMillis(second + 1L)));
      if (joules != 0) {
        totalJoules.add(joules);
        instructedSeconds[second].addEnergy(joules, instruction.price());
      }
    }
    return totalJoules.getValue().longValueExact();
  }

  /**
   * No reading shows a reversal, so each delivered joule of the period has two reversed joules
   * paid. The paid share must not depend on any price.
   */
  private BigInteger computeReversalCharge() {
    BigInteger totalValue = BigInteger.ZERO;
    BigInteger reversedJoules = BigInteger.ZERO;
    for (InstructedSecond second : instructedSeconds) {
      totalValue = totalValue.add(second.computeReversalValue());
      reversedJoules = reversedJoules.add(second.getReversedJoules());
    }
    BigInteger unpaidJoules =
        reversedJoules.subtract(deliveredInstructedJoules.multiply(BigInteger.TWO));
    return unpaidJoules.signum() > 0
        ? Rounding.divideUnbounded(totalValue.multiply(unpaidJoules), reversedJoules)
        : BigInteger.ZERO;
  }

  /** Assesses the seconds of one window whose instructed total has the sign {@code direction}. */
  private void assessWindow(int startSecond, int direction, long[] attributedJoulesBySecond) {
    BigInteger instructed = BigInteger.ZERO;
    long attributed = 0;
    BigInteger rate = BigInteger.valueOf(ruleset.nonDeliveryPrice());
    for (int second = startSecond; second < startSecond + ruleset.assessmentWindowS(); second++) {
      BigInteger joules = instructedSeconds[second].getNetJoules();
      if (joules.signum() == direction) {
        instructed = instructed.add(joules.abs());
        attributed = Math.addExact(attributed, direction * attributedJoulesBySecond[second]);
        rate = rate.max(instructedSeconds[second].getRate());
      }
    }
    BigInteger shortfall =
        instructed.subtract(BigInteger.valueOf(Math.max(attributed, 0))).max(BigInteger.ZERO);
    deliveredInstructedJoules = deliveredInstructedJoules.add(instructed.subtract(shortfall));
    BigInteger tolerance = instructed.multiply(BigInteger.valueOf(ruleset.toleranceBp()));
    if (shortfall.multiply(BASIS_POINTS).compareTo(tolerance) > 0) {
      shortfallJoules = Math.addExact(shortfallJoules, shortfall.longValueExact());
      chargeValue = chargeValue.add(shortfall.multiply(rate));
    }
  }
}
