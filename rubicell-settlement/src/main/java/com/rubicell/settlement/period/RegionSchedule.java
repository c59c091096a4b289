package com.rubicell.settlement.period;

import com.rubicell.settlement.algorithm.AcceptedSpan;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.List;

/**
 * One region's instructions in one period. Both lists are in journal order.
 *
 * @param instructions those to which readings can be attributed
 * @param acceptedSpans under {@code gb-balancing/2}, those that overlap the period
 * @param fixingIndex under {@code gb-balancing/2}, the instruction that fixed the region's prices
 *     and baseline; otherwise {@link #NOT_FIXED}
 */
public record RegionSchedule(
    List<RegionInstruction> instructions, List<AcceptedSpan> acceptedSpans, long fixingIndex) {
  static final long NOT_FIXED = Long.MAX_VALUE;
}
