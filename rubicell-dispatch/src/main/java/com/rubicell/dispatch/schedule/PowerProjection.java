package com.rubicell.dispatch.schedule;

import com.rubicell.dispatch.UsableEnergy;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.split.Direction;

/** The power that a battery can hold for {@code durationMillis}, once its charge has shifted. */
public record PowerProjection(
    UsableEnergy.ChargeShift shift, Direction direction, long durationMillis) {
  public long computeWatts(int limitWatts, UsableEnergy present) {
    return Math.min(
        limitWatts, shift.applyTo(present).getUsableJoules(direction) * 1000 / durationMillis);
  }

  long computeWatts(Region region, int offset) {
    return computeWatts(region.getLimitWatts(offset, direction), region.getStorage(offset));
  }
}
