package com.rubicell.metering;

/** A reading that arrived before its second. It yields to a value that is not early. */
public record EarlyReading(int batteryIndex, long second, int energyJoules, long instructionIndex) {
  public EarlyReading {
    ReadingUpload.checkRanges(batteryIndex, second, instructionIndex);
  }
}
