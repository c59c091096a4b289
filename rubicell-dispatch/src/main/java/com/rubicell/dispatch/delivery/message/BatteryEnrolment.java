package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Since;
import java.util.List;

/**
 * What a gateway knows about an enrolled battery.
 *
 * @param regionOffset the battery's position in its region's setpoint columns
 * @param capacityWattHours the capacity above the reserve
 * @param retirementSecond the first second of a journaled retirement, or {@link #NOT_RETIRED}
 * @param isRetirementPending whether that retirement has yet to take effect
 * @param hubId the hub that may serve the battery; empty if there is none
 * @param formerRatings newest first
 */
public record BatteryEnrolment(
    int batteryIndex,
    int regionIndex,
    int regionOffset,
    int shard,
    int maxChargeWatts,
    int maxDischargeWatts,
    int capacityWattHours,
    int reserveWattHours,
    long enrolmentSecond,
    long retirementSecond,
    @Since(3) boolean isRetirementPending,
    String hubId,
    List<FormerRating> formerRatings) {
  public static final long NOT_RETIRED = Long.MAX_VALUE;

  /**
   * A rating that was replaced during {@code lastSecond}. {@code hubId} is the hub that the battery
   * then left, or empty.
   */
  public record FormerRating(
      long lastSecond, int maxChargeWatts, int maxDischargeWatts, @Since(3) String hubId) {}

  /** Shares the empty list, so that checking a reading touches no other object. */
  public BatteryEnrolment {
    formerRatings = List.copyOf(formerRatings);
  }

  /** Returns the greatest import or export rating that was in force during {@code second}. */
  public int getRatedWatts(long second, boolean isImport) {
    int ratedWatts = isImport ? maxChargeWatts : maxDischargeWatts;
    for (int i = 0; i < formerRatings.size() && second <= formerRatings.get(i).lastSecond(); i++) {
      FormerRating former = formerRatings.get(i);
      int formerWatts = isImport ? former.maxChargeWatts() : former.maxDischargeWatts();
      ratedWatts = second == former.lastSecond() ? Math.max(ratedWatts, formerWatts) : formerWatts;
    }
    return ratedWatts;
  }

  /**
   * Returns the battery's hub at the start of {@code second}, or an empty string. The history does
   * not record when a battery without a hub got one, so that hub also has the time before.
   */
  public String findHubId(long second) {
    String foundId = hubId;
    for (int i = 0; i < formerRatings.size() && second <= formerRatings.get(i).lastSecond(); i++) {
      String formerId = formerRatings.get(i).hubId();
      foundId = formerId.isEmpty() ? foundId : formerId;
    }
    return foundId;
  }

  /** Returns whether the battery belonged to the hub at the start or the end of {@code second}. */
  public boolean belongsToHub(String reportingHubId, long second) {
    return findHubId(second).equals(reportingHubId) || findHubId(second + 1).equals(reportingHubId);
  }

  /** Returns whether the battery left the hub before {@code second}. */
  public boolean hasLeftHub(String formerHubId, long second) {
    return formerRatings.stream()
        .anyMatch(former -> former.lastSecond() < second && former.hubId().equals(formerHubId));
  }

  /**
   * A retired battery gets no setpoint, and may upload only readings from before its retirement.
   */
  public boolean isRetired() {
    return retirementSecond != NOT_RETIRED && !isRetirementPending;
  }
}
