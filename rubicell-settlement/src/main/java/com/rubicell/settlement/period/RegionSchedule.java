package com.rubicell.settlement.period;

import com.rubicell.settlement.algorithm.AcceptedSpan;
import com.rubicell.settlement.algorithm.RegionInstruction;
import java.util.List;

/**
 * One region's instructions in one period. Both lists are in journal order.
 *
 * @param instructions those to which readings can be attributed
 * @param acceptedSpans from {@code gb-balancing/2} and {@code pay-as-instructed/4} on, those that
 *     the period bills
 * @param fixingIndex the one of those that fixed the region's prices and baseline, or {@link
 *     #NOT_FIXED}
 */
public record RegionSchedule(
    List<RegionInstruction> instructions, List<AcceptedSpan> acceptedSpans, long fixingIndex) {
  static final long NOT_FIXED = Long.MAX_VALUE;
}
