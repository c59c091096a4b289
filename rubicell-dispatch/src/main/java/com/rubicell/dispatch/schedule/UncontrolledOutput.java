package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.UncontrolledHomes;
import com.rubicell.dispatch.market.RegionBaseline;
import com.rubicell.model.dispatch.Span;
import java.util.Arrays;

/**
 * Converts between a region's level and the power of its controlled batteries, during a span in
 * which its {@link UncontrolledHomes} output {@code watts}. That output may end, so a level beyond
 * it in the same direction must come from the batteries alone.
 *
 * @param offlineWatts the last output of the offline batteries. They may be switched off, so it
 *     only counts against a level
 */
public record UncontrolledOutput(long watts, long offlineWatts) {
  /** An imported baseline changes the homes' own use by their share of its difference. */
  public static UncontrolledOutput estimateOutput(
      UncontrolledHomes homes, RegionBaseline baseline, Span span) {
    long changeWatts =
        homes.count() == 0 || span.isEmpty()
            ? 0
            : baseline.computeMeanWatts(span) - baseline.measuredWatts();
    return new UncontrolledOutput(
        homes.ownUseWatts() + homes.computeShareWatts(changeWatts), homes.offlineWatts());
  }

  /**
   * Returns the greatest level in {@code direction}, if that of the batteries is {@code
   * batteryWatts}. Each is negative if even 0 W is out of reach.
   */
  public long computeBoundWatts(Direction direction, long batteryWatts) {
    long helpingWatts = direction.getSign() * watts;
    long remainingWatts =
        batteryWatts - Math.clamp(batteryWatts, 0, direction.getMagnitude(-offlineWatts));
    return helpingWatts <= 0 || remainingWatts <= 0
        ? remainingWatts + helpingWatts
        : Math.max(remainingWatts, helpingWatts);
  }

  /** Returns the most that the batteries must add to a level in {@code direction}. */
  public long computeOpposedWatts(Direction direction) {
    return direction.getMagnitude(-watts) + direction.getMagnitude(-offlineWatts);
  }

  /** Returns the levels of a region whose batteries can hold {@code batteryRange}. */
  public PowerRange convertRange(PowerRange batteryRange) {
    var range =
        new PowerRange(
            -computeBoundWatts(Direction.IMPORT, -batteryRange.minWatts()),
            computeBoundWatts(Direction.EXPORT, batteryRange.maxWatts()));
    return batteryRange.isEmpty() || range.isEmpty() ? PowerRange.EMPTY : range;
  }

  /** Returns what the batteries must deliver for {@code level}. A cease needs nothing. */
  public Profile computeBatteryProfile(Profile level) {
    if ((watts == 0 && offlineWatts == 0) || level.isStop()) {
      return level;
    }
    return new Profile(
        level.startMillis(),
        level.offsetsMillis(),
        Arrays.stream(level.watts())
            .map(value -> Long.signum(value - watts) == Long.signum(watts) ? value : value - watts)
            .map(
                value ->
                    Long.signum(value) == -Long.signum(offlineWatts) ? value - offlineWatts : value)
            .toArray());
  }
}
