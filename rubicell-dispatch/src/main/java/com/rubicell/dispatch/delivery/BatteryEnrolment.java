package com.rubicell.dispatch.delivery;

/**
 * What a gateway knows about an enrolled battery.
 *
 * @param regionOffset the battery's position in its region's setpoint columns
 * @param retirementSecond the first second of a retirement that is in effect, or {@link
 *     #NOT_RETIRED}
 * @param hubId the hub that may serve the battery; empty if there is none
 */
public record BatteryEnrolment(
    int batteryIndex,
    int regionIndex,
    int regionOffset,
    int shard,
    int maxChargeWatts,
    int maxDischargeWatts,
    int capacityWattHours,
    long enrolmentSecond,
    long retirementSecond,
    String hubId) {
  public static final long NOT_RETIRED = Long.MAX_VALUE;

  /**
   * A retired battery gets no setpoint, and may upload only readings from before its retirement.
   */
  boolean isRetired() {
    return retirementSecond != NOT_RETIRED;
  }
}
