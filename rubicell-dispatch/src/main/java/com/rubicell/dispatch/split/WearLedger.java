package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Schedule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How much more energy each battery has been asked to move than the others of its region, as a
 * fraction of its capacity. It samples each region's setpoints once a minute, so an instruction
 * costs it nothing. Identical on every replica.
 */
public final class WearLedger {
  /** The wear of moving a battery's whole capacity once, in either direction. */
  static final int FULL_CAPACITY_WEAR = 1 << 20;

  /**
   * Bounds the work that a battery is given to make up for a time in which it could not be used.
   */
  private static final int MAX_WEAR = 4 * FULL_CAPACITY_WEAR;

  private static final long SAMPLE_INTERVAL_MILLIS = 60_000;
  private static final long MILLIS_PER_HOUR = 3_600_000;

  private final List<RegionWear> regions;
  private int nextRegionIndex;

  /** {@code wear} is by offset, and is never modified. */
  record RegionWear(long sampleMillis, int[] wear) {}

  public record Snapshot(List<RegionWear> regions, int nextRegionIndex) {
    public static final Snapshot EMPTY = new Snapshot(List.of(), 0);
  }

  public WearLedger(Snapshot snapshot) {
    regions = new ArrayList<>(snapshot.regions());
    nextRegionIndex = snapshot.nextRegionIndex();
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(List.copyOf(regions), nextRegionIndex);
  }

  /** Returns the wear by offset. It lacks the batteries that joined after the last sample. */
  int[] getWear(int regionIndex) {
    return regionIndex < regions.size() ? regions.get(regionIndex).wear() : new int[0];
  }

  /** Samples the next region if it is due. Call it before each entry is applied. */
  public void sampleNextRegion(Fleet fleet, Schedule schedule, long timeMillis) {
    if (fleet.getRegionCount() == 0) {
      return;
    }
    int regionIndex = nextRegionIndex % fleet.getRegionCount();
    nextRegionIndex = regionIndex + 1;
    if (regionIndex == regions.size()) {
      // Different phases keep the samples of all regions out of one burst.
      regions.add(
          new RegionWear(timeMillis - regionIndex * 1000L % SAMPLE_INTERVAL_MILLIS, new int[0]));
    }
    RegionWear previous = regions.get(regionIndex);
    if (timeMillis - previous.sampleMillis() >= SAMPLE_INTERVAL_MILLIS) {
      int[] wear =
          schedule
              .findAssignment(regionIndex)
              .map(
                  assignment ->
                      addWear(previous, fleet.getRegion(regionIndex), assignment, timeMillis))
              .orElse(previous.wear());
      regions.set(regionIndex, new RegionWear(timeMillis, wear));
    }
  }

  private static int[] addWear(
      RegionWear previous, Region region, Schedule.Assignment assignment, long timeMillis) {
    // After a time without entries, only the part in which these setpoints were in force counts.
    long fromMillis =
        Math.max(previous.sampleMillis(), assignment.timeMillis() - SAMPLE_INTERVAL_MILLIS);
    long elapsedMillis = Math.min(timeMillis, assignment.profile().getEndMillis()) - fromMillis;
    if (elapsedMillis <= 0) {
      return previous.wear();
    }
    int[] setpoints =
        assignment.split().decodeSetpoints(assignment.profile().findNearestPoint(timeMillis));
    long wearPerCapacityHour = FULL_CAPACITY_WEAR * elapsedMillis / MILLIS_PER_HOUR;
    int[] wear = Arrays.copyOf(previous.wear(), region.getOffsetCount());
    long wearSum = 0;
    int batteryCount = 0;
    for (int offset = 0; offset < setpoints.length; offset++) {
      int capacityWattHours = region.getCapacityWattHours(offset);
      if (capacityWattHours > 0) {
        int addedWear =
            (int)
                Math.min(
                    MAX_WEAR,
                    Math.abs((long) setpoints[offset]) * wearPerCapacityHour / capacityWattHours);
        wear[offset] += addedWear;
        wearSum += addedWear;
        batteryCount++;
      }
    }
    long meanWear = wearSum / Math.max(1, batteryCount);
    for (int offset = 0; offset < setpoints.length; offset++) {
      if (region.getCapacityWattHours(offset) > 0) {
        wear[offset] = Math.clamp(wear[offset] - meanWear, -MAX_WEAR, MAX_WEAR);
      }
    }
    return wear;
  }
}
