package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.message.RegionOutput;
import com.rubicell.dispatch.fleet.Capacity;
import java.util.Arrays;

/**
 * One region's released output, and how it changes when batteries are held. A home whose readings
 * have stopped still has its output, which counts as it was last measured. See journal/homes.md.
 */
final class HomeEstimate {
  /** The mean home power is kept while it is wrong by less than this fraction of itself. */
  private static final int HOME_DEADBAND_DIVISOR = 16;

  /** A sample is incomplete if it lacks more than this share of the batteries of a recent one. */
  private static final int MAX_MISSING_PERCENT = 2;

  /** The batteries of a failed gateway report again within this many samples. */
  private static final int RECONNECTION_SECONDS = 45;

  /** A sample describes setpoints that are up to this old. */
  private static final int REPORT_DELAY_SECONDS = 3;

  private final int[] reportingCounts = new int[RECONNECTION_SECONDS];
  private int nextCountIndex;

  /** The output of the released batteries while {@link #heldCount} are held. */
  private long releasedWatts;

  private int heldCount;
  private int homeWatts;

  /** The split's count of held batteries, and the samples since it changed. */
  private int lastSplitCount;

  private int splitSampleCount;

  /** By how much that count stays above the gateways', as when a setpoint cannot be delivered. */
  private int countOffset;

  /** The batteries that the last sample lacked. */
  private int missingCount;

  /** Those, and the released ones whose homes were unknown. */
  private int unmeasuredCount;

  /** By how much the output of those homes exceeds that of as many mean homes. */
  private long unmeasuredExcessWatts;

  /** The first samples are incomplete unless they have {@code batteryCount} batteries. */
  HomeEstimate(long releasedWatts, int heldCount, int batteryCount) {
    this.releasedWatts = releasedWatts;
    this.heldCount = heldCount;
    Arrays.fill(reportingCounts, batteryCount);
  }

  /** Returns the mean output of a released battery, or 0 if holding one would gain too little. */
  int getHomeWatts() {
    return homeWatts;
  }

  /** Returns the output that the region would have if no battery were held. */
  long getUnheldWatts() {
    return releasedWatts + (long) homeWatts * heldCount;
  }

  long getReleasedWatts() {
    return releasedWatts;
  }

  /** Call it once a second. {@code splitCount} is the number that the split in force holds. */
  void updateEstimate(RegionOutput output, int reportingCount, int splitCount) {
    splitSampleCount = splitCount == lastSplitCount && homeWatts != 0 ? splitSampleCount + 1 : 0;
    lastSplitCount = splitCount;
    RegionOutput.Homes homes = output.homes();
    reportingCounts[nextCountIndex] = reportingCount;
    nextCountIndex = (nextCountIndex + 1) % RECONNECTION_SECONDS;
    int expectedCount = Arrays.stream(reportingCounts).max().orElseThrow();
    // After a gateway's restart, the few known homes are those that cannot be held.
    if (2L * homes.knownCount() > expectedCount) {
      long meanWatts = homes.knownWatts() / homes.knownCount();
      if (Math.abs(meanWatts - homeWatts) * HOME_DEADBAND_DIVISOR > Math.abs(homeWatts)) {
        homeWatts = Math.abs(meanWatts) < Capacity.MIN_WATTS ? 0 : (int) meanWatts;
      }
    }
    int toleranceCount = expectedCount * MAX_MISSING_PERCENT / 100;
    boolean hasLostBatteries = expectedCount - reportingCount > missingCount + toleranceCount;
    missingCount = expectedCount - reportingCount;
    long previousWatts = getUnheldWatts();
    int previousCount = unmeasuredCount;
    // A duplicate that the leader subtracts as unknown may have become known.
    unmeasuredCount = missingCount + Math.max(0, homes.unknownCount());
    releasedWatts = output.sumReleasedWatts() + (long) homeWatts * homes.unknownCount();
    if (missingCount > toleranceCount) {
      heldCount = splitCount;
      releasedWatts +=
          (long) homeWatts * (homes.heldCount() + countOffset + missingCount - splitCount);
    } else {
      if (homeWatts == 0 || splitSampleCount >= REPORT_DELAY_SECONDS) {
        countOffset = homeWatts == 0 || splitCount == 0 ? 0 : splitCount - homes.heldCount();
      }
      heldCount = homes.heldCount() + countOffset;
    }
    if (hasLostBatteries) {
      unmeasuredExcessWatts = previousWatts - getUnheldWatts();
    } else if (unmeasuredCount < previousCount) {
      unmeasuredExcessWatts = unmeasuredExcessWatts * unmeasuredCount / previousCount;
    }
    releasedWatts += unmeasuredExcessWatts;
  }
}
