package com.rubicell.settlement.statement;

import com.rubicell.settlement.ExactSum;
import java.util.List;

/**
 * One region under {@code pay-as-instructed}.
 *
 * @param amountPence the sum over the lines
 * @param shortfallJ the sum of the shortfalls that were not waived
 */
public record PayAsInstructedResult(
    List<Line> lines, long amountPence, long shortfallJ, long nonDeliveryChargePence) {

  /** One instruction in one region. */
  public record Line(
      String instructionId,
      long entryIndex,
      long price,
      long instructedJ,
      long deliveredJ,
      long amountPence) {}

  public long computeNetPence() {
    return ExactSum.subtractSaturated(amountPence, nonDeliveryChargePence);
  }
}
