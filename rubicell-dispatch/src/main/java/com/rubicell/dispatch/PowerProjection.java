package com.rubicell.dispatch;

/** The power that a battery can hold for {@code durationMillis}, once its charge has shifted. */
record PowerProjection(Storage.ChargeShift shift, Direction direction, long durationMillis) {
  long computeWatts(int limitWatts, Storage present) {
    return Math.min(
        limitWatts, shift.applyTo(present).getUsableJoules(direction) * 1000 / durationMillis);
  }

  long computeWatts(Region region, int offset) {
    return computeWatts(region.getLimitWatts(offset, direction), Storage.ofBattery(region, offset));
  }
}
