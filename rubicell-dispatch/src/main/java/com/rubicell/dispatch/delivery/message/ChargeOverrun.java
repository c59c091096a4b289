package com.rubicell.dispatch.delivery.message;

/**
 * How far the charges of a region's available batteries are outside the range of the journaled
 * charge levels.
 */
public record ChargeOverrun(long belowReserveWattHours, long aboveCapacityWattHours) {
  public static final ChargeOverrun ZERO = new ChargeOverrun(0, 0);
}
