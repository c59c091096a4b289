package com.rubicell.model.dispatch;

import java.util.List;

/**
 * The bookings that lack energy after the instruction or cancellation {@code causeIndex}, whose own
 * entry did not wait for the projection of these regions.
 */
public record BookingRiskEntry(long causeIndex, int[] regionIndexes, List<EnergyDeficit> atRisk)
    implements DispatchEntry {}
