package com.rubicell.settlement.algorithm;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.PayAsInstructedResult.Line;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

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

  /**
   * Computes the instructed energy and its amounts, which need no readings.
   *
   * @param baseline present under the baseline rule, which pays only for {@code acceptedSpans}
   */
  public PayAsInstructedAlgorithm(
      Ruleset.PayAsInstructed ruleset,
      PeriodInterval interval,
      List<RegionInstruction> instructions,
      Optional<RegionBaseline> baseline,
      List<AcceptedSpan> acceptedSpans) {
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
    RegionBaseline subtracted =
        baseline.orElseGet(() -> new RegionBaseline(interval, List.of(), List.of(), new BitSet()));
    var acceptedIndexes = new LongOpenHashSet(acceptedSpans.size());
    acceptedSpans.forEach(span -> acceptedIndexes.add(span.instruction().entryIndex()));
    for (int i = 0; i < instructions.size(); i++) {
      RegionInstruction instruction = instructions.get(i);
      isInForceByLine[i] = instruction.isInForceDuring(startMillis, endMillis);
      if (baseline.isEmpty()
          ? isInForceByLine[i]
          : acceptedIndexes.contains(instruction.entryIndex())) {
        instructedJoulesByLine[i] = addInstructedEnergy(instruction, subtracted);
        amountPenceByLine[i] = rounder.roundProduct(instructedJoulesByLine[i], instruction.price());
      }
    }
  }

  /**
   * Settles the region under version 1 to 3. Call it once.
   *
   * @param deliveredJoules the energy attributed to each instruction
   * @param attributedJoulesBySecond the energy attributed to any of them, by second offset
   */
  public PayAsInstructedResult settleRegion(
      long[] deliveredJoules, long[] attributedJoulesBySecond) {
    for (int start = 0; start < interval.seconds(); start += ruleset.assessmentWindowS()) {
      for (int direction : new int[] {1, -1}) {
        long attributed = 0;
        for (int second = start; second < start + ruleset.assessmentWindowS(); second++) {
          if (instructedSeconds[second].getNetJoules().signum() == direction) {
            attributed = Math.addExact(attributed, direction * attributedJoulesBySecond[second]);
          }
        }
        assessWindow(start, direction, BigInteger.valueOf(attributed));
      }
    }
    return createResult(deliveredJoules);
  }

  /** Like the other overload, under the baseline rule. */
  public PayAsInstructedResult settleRegion(long[] deliveredJoules, List<WindowDelivery> windows) {
    for (WindowDelivery window : windows) {
      assessWindow(window.startSecond(), window.direction(), window.minJoules());
    }
    return createResult(deliveredJoules);
  }

  private PayAsInstructedResult createResult(long[] deliveredJoules) {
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
    if (ruleset.algorithmVersion() >= 3) {
      chargeValue = chargeValue.add(computeReversalCharge());
    }
    return new PayAsInstructedResult(
        lines,
        totalPence.getValue().longValueExact(),
        shortfallJoules,
        rounder.roundValue(chargeValue.negate()).negate().longValueExact());
  }

  private long addInstructedEnergy(RegionInstruction instruction, RegionBaseline baseline) {
    var totalJoules = new ExactSum();
    boolean needsBaseline = ruleset.hasBaselineRule();
    Deviations.visitSeconds(
        instruction,
        interval,
        baseline,
        (second, joules) -> {
          if (joules != 0 && (!needsBaseline || baseline.coversSecond(second))) {
            totalJoules.add(joules);
            instructedSeconds[second].addEnergy(joules, instruction.price());
          }
        });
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
  private void assessWindow(int startSecond, int direction, BigInteger delivered) {
    BigInteger instructed = BigInteger.ZERO;
    BigInteger rate = BigInteger.valueOf(ruleset.nonDeliveryPrice());
    for (int second = startSecond; second < startSecond + ruleset.assessmentWindowS(); second++) {
      BigInteger joules = instructedSeconds[second].getNetJoules();
      if (joules.signum() == direction) {
        instructed = instructed.add(joules.abs());
        rate = rate.max(instructedSeconds[second].getRate());
      }
    }
    BigInteger shortfall = instructed.subtract(delivered.max(BigInteger.ZERO)).max(BigInteger.ZERO);
    deliveredInstructedJoules = deliveredInstructedJoules.add(instructed.subtract(shortfall));
    BigInteger tolerance = instructed.multiply(BigInteger.valueOf(ruleset.toleranceBp()));
    if (shortfall.multiply(BASIS_POINTS).compareTo(tolerance) > 0) {
      shortfallJoules = Math.addExact(shortfallJoules, shortfall.longValueExact());
      chargeValue = chargeValue.add(shortfall.multiply(rate));
    }
  }
}
