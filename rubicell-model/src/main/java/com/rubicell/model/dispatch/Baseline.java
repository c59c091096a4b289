package com.rubicell.model.dispatch;

import java.util.List;

/**
 * The power that regions plan for a period without instructions. It is journaled before the period
 * begins.
 */
public record Baseline(String caller, long period, List<Segment> segments)
    implements DispatchEntry {
  public Baseline {
    Fields.requireRange("period", period, 0, Instruction.MAX_TIME_MILLIS / 1000);
  }

  /** Power that is linear between two offsets from the period's start. */
  public record Segment(
      int regionIndex,
      int startOffsetSeconds,
      int endOffsetSeconds,
      long startWatts,
      long endWatts) {}

  @Override
  public long getHeaderPeriod() {
    return period;
  }
}
