package com.rubicell.model.dispatch;

import java.util.List;

/**
 * The bookings that lack energy after the instruction or cancellation {@code causeIndex}, whose own
 * entry did not wait for the projection of these regions. With {@link #NO_CAUSE}, the leader found
 * the shortages by itself, and there are no regions.
 */
public record BookingRiskEntry(long causeIndex, int[] regionIndexes, List<EnergyDeficit> atRisk)
    implements DispatchEntry {
  public static final long NO_CAUSE = 0;
}
