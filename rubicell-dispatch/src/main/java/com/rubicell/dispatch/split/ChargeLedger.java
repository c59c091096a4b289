package com.rubicell.dispatch.split;

import com.rubicell.dispatch.fleet.ChargeEstimate;
import com.rubicell.dispatch.fleet.Proportions;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Assignment;
import com.rubicell.model.column.IntColumn;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The {@link ChargeEstimate} of each region that follows or has a booking. Identical on every
 * replica, so a new leader continues the order of splits that a booking depends on.
 */
public final class ChargeLedger {
  /** Setpoints stand for those that they have replaced since the last estimate, up to this age. */
  private static final long MAX_ESTIMATE_AGE_MILLIS = 2 * Rotation.INTERVAL_MILLIS;

  private final Map<Integer, ChargeEstimate> estimateByRegion = new TreeMap<>();

  public record RegionEstimate(int regionIndex, ChargeEstimate estimate) {}

  public ChargeLedger(List<RegionEstimate> snapshot) {
    snapshot.forEach(item -> estimateByRegion.put(item.regionIndex(), item.estimate()));
  }

  public List<RegionEstimate> captureSnapshot() {
    return estimateByRegion.entrySet().stream()
        .map(entry -> new RegionEstimate(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Call it before {@code next} replaces the region's setpoints in {@code schedule}. An instruction
   * for now at most copies the states, so that its acknowledgement does not wait.
   */
  public void prepareAssignment(Region region, Schedule schedule, Assignment next) {
    int regionIndex = next.split().regionIndex();
    long timeMillis = next.timeMillis();
    if (next.startIndex() == next.instructionIndex()
        && !schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis)) {
      estimateByRegion.remove(regionIndex);
    } else if (next.setpointIndex() != next.instructionIndex()) {
      estimateByRegion.put(
          regionIndex,
          computeEstimate(regionIndex, region, schedule.findAssignment(regionIndex), timeMillis));
    } else {
      ChargeEstimate last = estimateByRegion.get(regionIndex);
      if (last == null || timeMillis - last.timeMillis() > MAX_ESTIMATE_AGE_MILLIS) {
        estimateByRegion.put(regionIndex, ChargeEstimate.createFromLevels(region, timeMillis));
      }
    }
  }

  /** Follows the region's {@code latest} setpoints from the last estimate up to a time. */
  public ChargeEstimate computeEstimate(
      int regionIndex, Region region, Optional<Assignment> latest, long timeMillis) {
    ChargeEstimate last = estimateByRegion.get(regionIndex);
    if (last == null) {
      return ChargeEstimate.createFromLevels(region, timeMillis);
    }
    var change = new ChargeEstimate.Change(region);
    latest.ifPresent(assignment -> addSetpoints(change, assignment, last.timeMillis(), timeMillis));
    return last.applyChange(change, timeMillis);
  }

  private static void addSetpoints(
      ChargeEstimate.Change change, Assignment assignment, long lastMillis, long timeMillis) {
    Profile profile = assignment.profile();
    long[] millisByPoint = new long[profile.watts().length];
    long fromMillis = Math.max(lastMillis, assignment.timeMillis());
    millisByPoint[0] = fromMillis - lastMillis;
    for (int point = 0; point + 1 < millisByPoint.length; point++) {
      long segmentStartMillis = profile.startMillis() + profile.offsetsMillis()[point];
      long segmentEndMillis = profile.startMillis() + profile.offsetsMillis()[point + 1];
      long lower = Math.max(fromMillis, segmentStartMillis);
      long upper = Math.min(timeMillis, segmentEndMillis);
      if (lower < upper) {
        millisByPoint[point + 1] =
            Proportions.scaleValue(
                upper - lower,
                (lower + upper) / 2 - segmentStartMillis,
                segmentEndMillis - segmentStartMillis);
        millisByPoint[point] += upper - lower - millisByPoint[point + 1];
      }
    }
    byte[] columnIndexes = assignment.split().columnIndexes();
    long[] millisByColumn = new long[assignment.split().columns().size()];
    for (int point = 0; point < millisByPoint.length; point++) {
      millisByColumn[columnIndexes[point]] += millisByPoint[point];
    }
    for (int column = 0; column < millisByColumn.length; column++) {
      if (millisByColumn[column] > 0) {
        change.addSetpoints(
            IntColumn.decode(assignment.split().columns().get(column)), millisByColumn[column]);
      }
    }
  }
}
