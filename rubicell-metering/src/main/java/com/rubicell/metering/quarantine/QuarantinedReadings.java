package com.rubicell.metering.quarantine;

import java.util.List;

/** Readings of one battery from one hub, which have not been validated. */
public record QuarantinedReadings(QuarantineKey key, List<Reading> readings) {
  /** A key occupies about as much memory, and as much of a message, as this many readings. */
  static final int KEY_OVERHEAD_READING_COUNT = 8;

  /** The values as the hub sent them, and whether they then preceded their second. */
  public record Reading(long second, int energyJoules, long instructionIndex, boolean isEarly) {}

  /** Returns the size in readings. */
  int computeSize() {
    return KEY_OVERHEAD_READING_COUNT + readings.size();
  }
}
