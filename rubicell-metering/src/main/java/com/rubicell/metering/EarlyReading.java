package com.rubicell.metering;

/** A reading that arrived before its second. It counts only if no live value follows. */
public record EarlyReading(int batteryIndex, long second, int energyJoules, long instructionIndex) {
  public EarlyReading {
    ReadingUpload.checkRanges(batteryIndex, second, instructionIndex);
  }
}
