package com.rubicell.metering;

import java.util.concurrent.TimeUnit;

/**
 * What a gateway knows from the dispatch journal that validates and routes readings. It is asked
 * only during {@link ReadingUploader#submitReadings}, and only about the submitted batteries.
 */
public interface EnrolmentView {
  /** No span of 28 calendar months is longer than 854 days. */
  long CORRECTION_HORIZON_SECONDS = TimeUnit.DAYS.toSeconds(854);

  /** Returns the last known journal time, advanced by the monotonic time since. */
  long getJournalTimeMillis();

  /** Returns the journal time at which the gateway last knew every committed entry. */
  long getConfirmedTimeMillis();

  /**
   * Returns false while journal time stands still, because the clocks are behind the last entry.
   */
  boolean isJournalTimeAdvancing();

  int getShard(int batteryIndex);

  /** Returns the first Unix second for which the battery may report. */
  long getEnrolledSecond(int batteryIndex);

  /** Returns the first Unix second for which it may no longer report, or {@code Long.MAX_VALUE}. */
  long getRetirementSecond(int batteryIndex);

  /** Returns the magnitude of the largest import or export power during {@code second}. */
  int getRatedWatts(int batteryIndex, long second, boolean isImport);
}
