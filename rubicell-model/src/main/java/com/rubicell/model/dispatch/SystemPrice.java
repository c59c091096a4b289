package com.rubicell.model.dispatch;

/** A period's imbalance price. It may be journaled at any time. */
public record SystemPrice(String caller, long period, long price) implements DispatchEntry {
  public SystemPrice {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
