package com.rubicell.dispatch.schedule;

/**
 * The constant levels that a region can book for a span, export positive. It excludes 0 W if later
 * bookings depend on what the span replaces.
 */
public record PowerRange(long minWatts, long maxWatts) {
  public static final PowerRange ZERO = new PowerRange(0, 0);
  public static final PowerRange EMPTY = new PowerRange(0, -1);

  public boolean isEmpty() {
    return minWatts > maxWatts;
  }

  public boolean contains(long watts) {
    return minWatts <= watts && watts <= maxWatts;
  }

  public long getExportWatts() {
    return Math.max(0, maxWatts);
  }

  public long getImportWatts() {
    return Math.max(0, -minWatts);
  }

  /** Returns the level that is closest to 0 W, or 0 if there is none. */
  public long getRequiredWatts() {
    return isEmpty() ? 0 : Math.clamp(0, minWatts, maxWatts);
  }
}
