package com.rubicell.dispatch.schedule;

import com.rubicell.model.dispatch.BookingRiskEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The regions whose bookings have not been checked since an instruction for now or a cancellation
 * that did not wait for that. Identical on every replica, so a new leader completes the checks.
 */
public final class DeferredRisks {
  /** Projecting this many spans takes about a millisecond. */
  private static final int MAX_IMMEDIATE_SPAN_COUNT = 128;

  private final Map<Integer, Cause> causeByRegion = new TreeMap<>();

  /** The last such entry in a region. */
  public record Cause(int regionIndex, long entryIndex, long timeMillis) {}

  public DeferredRisks(List<Cause> snapshot) {
    snapshot.forEach(cause -> causeByRegion.put(cause.regionIndex(), cause));
  }

  public List<Cause> captureSnapshot() {
    return List.copyOf(causeByRegion.values());
  }

  /** Returns whether a decision about these regions of {@code schedule} defers its check. */
  public static boolean isDeferred(Schedule schedule, int[] regionIndexes, long timeMillis) {
    int spanCount = 0;
    for (int regionIndex : regionIndexes) {
      if (schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis)) {
        List<Schedule.Level> levels = schedule.getLevels(regionIndex);
        spanCount += levels.size() - Schedule.findPosition(levels, timeMillis);
      }
    }
    return spanCount > MAX_IMMEDIATE_SPAN_COUNT;
  }

  /** Call it before the decision changes {@code schedule}. Returns {@link #isDeferred}. */
  public boolean recordDecision(
      Schedule schedule, int[] regionIndexes, long entryIndex, long timeMillis) {
    if (!isDeferred(schedule, regionIndexes, timeMillis)) {
      return false;
    }
    for (int regionIndex : regionIndexes) {
      if (schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis)) {
        causeByRegion.put(regionIndex, new Cause(regionIndex, entryIndex, timeMillis));
      }
    }
    return true;
  }

  public void applyCheck(BookingRiskEntry entry) {
    Arrays.stream(entry.regionIndexes())
        .forEach(
            regionIndex ->
                causeByRegion.computeIfPresent(
                    regionIndex,
                    (_, cause) -> cause.entryIndex() <= entry.causeIndex() ? null : cause));
  }

  /** Returns the regions that await a check for the oldest entry. */
  public List<Cause> listOldestCauses() {
    if (causeByRegion.isEmpty()) {
      return List.of();
    }
    long minIndex =
        causeByRegion.values().stream().mapToLong(Cause::entryIndex).min().orElseThrow();
    return causeByRegion.values().stream().filter(cause -> cause.entryIndex() == minIndex).toList();
  }
}
