package com.rubicell.dispatch.delivery.message;

import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.metering.ReadingEnrolment;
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
 * @param ownUse the battery's value in its {@link OwnUseTable} at the time of the lookup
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
    List<FormerRating> formerRatings,
    @Since(7) int ownUse)
    implements ReadingEnrolment {
  public static final long NOT_RETIRED = Long.MAX_VALUE;

  private static final int FIXED_BYTES = 60;
  private static final int FORMER_RATING_BYTES = 20;

  /**
   * A rating that was replaced during {@code lastSecond}. {@code hubId} is the hub that the battery
   * then left, or empty.
   */
  public record FormerRating(
      long lastSecond, int maxChargeWatts, int maxDischargeWatts, @Since(3) String hubId) {}

  /** Shares the empty list and the hub id, which would otherwise lie beside each session. */
  public BatteryEnrolment {
    hubId = hubId.intern();
    formerRatings = List.copyOf(formerRatings);
  }

  /** Returns an upper bound of the encoded size. It grows with each former rating. */
  public long estimateBytes() {
    long byteCount = (long) FIXED_BYTES + hubId.length();
    for (FormerRating former : formerRatings) {
      byteCount += (long) FORMER_RATING_BYTES + former.hubId().length();
    }
    return byteCount;
  }

  /** Returns the greatest import or export rating that was in force during {@code second}. */
  @Override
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
   * Returns whether no import can change the verdict on a hub's reading: the hub has the battery,
   * or still had it in {@code second} or later, or {@code second} is invalid for every hub. An
   * import can follow the move that it describes, so it gives no lower bound for {@code second}.
   */
  public boolean isDecidedForHub(String reportingHubId, long second) {
    return hubId.equals(reportingHubId)
        || second >= retirementSecond
        || formerRatings.stream()
            .anyMatch(
                former -> second <= former.lastSecond() && former.hubId().equals(reportingHubId));
  }

  /**
   * A retired battery gets no setpoint, and may upload only readings from before its retirement.
   */
  public boolean isRetired() {
    return retirementSecond != NOT_RETIRED && !isRetirementPending;
  }
}
