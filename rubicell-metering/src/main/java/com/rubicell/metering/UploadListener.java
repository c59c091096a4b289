package com.rubicell.metering;

/**
 * Receives the results of {@link ReadingUploader#submitReadings}. Either method may be called
 * before that call returns, and neither may submit readings.
 */
public interface UploadListener {
  /** Reports one refused reading. The other readings of {@code token} are unaffected. */
  void handleReadingRefused(long token, int batteryIndex, long second, ReadingRefusal reason);

  /** Reports, once and last, that every reading of {@code token} is committed or refused. */
  void handleReadingsCommitted(long token);
}
