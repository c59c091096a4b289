package com.rubicell.model.battery;

/**
 * Sets the end of the lease on the named setpoint; a past time stops it. A battery that does not
 * honour a renewal answers {@link ConfirmationResult#EXPIRED}, so a renewal of {@link #PROBE_INDEX}
 * measures the round trip.
 */
public record LeaseRenewal(long bootId, int epoch, long setpointIndex, long holdUntilUptimeMillis) {
  /** An index that no setpoint has. */
  public static final long PROBE_INDEX = 0;
}
