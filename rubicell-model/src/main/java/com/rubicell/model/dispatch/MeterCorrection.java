package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Applies an approved proposal to one period. It repeats the whole proposal, so that the period's
 * bundle alone gives the digest that was approved.
 *
 * @param caller the operator that approved it
 */
@Since(6)
public record MeterCorrection(String caller, long period, MeterCorrectionProposal proposal)
    implements DispatchEntry {
  public MeterCorrection {
    requireOperator(caller);
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  static void requireOperator(String caller) {
    if (!caller.startsWith("operator:")) {
      throw new IllegalArgumentException(
          "a meter correction must be approved by an operator, but the caller was '"
              + Fields.abbreviateText(caller)
              + "'");
    }
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
