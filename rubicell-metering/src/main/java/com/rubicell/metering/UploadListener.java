package com.rubicell.metering;

/**
 * Receives the results of the submissions to a {@link ReadingUploader}. Any method may be called
 * during a submission, and none may begin one.
 */
public interface UploadListener {
  /**
   * Asks whether to defer a queued reading of {@code token} whose shard has stalled. It may still
   * be committed.
   */
  boolean deferStalledReading(long token, boolean backlog);

  /** Reports one refused reading. The other readings of {@code token} are unaffected. */
  void handleReadingRefused(long token, int batteryIndex, long second, ReadingRefusal reason);

  /**
   * Reports, once and last, that every reading of {@code token} is committed, refused or deferred.
   */
  void handleReadingsCommitted(long token);

  /**
   * Reads a field of each cache line that {@link #handleReadingsCommitted} will need for the first
   * {@code count} of {@code tokens}, and returns their sum.
   */
  default long prefetchState(long[] tokens, int count) {
    return 0;
  }

  /** Returns whether the readings of {@code token} are live, and known not to be resent. */
  boolean isFirstTransmission(long token);

  /** Reports that another source keeps reporting the battery's live seconds first. */
  void handleReadingConflict(int batteryIndex);
}
