package com.rubicell.metering;

/**
 * What a gateway knows from the dispatch journal that validates and routes readings. It is asked
 * only during {@link ReadingUploader#submitReadings}, and only about the submitted batteries.
 */
public interface EnrolmentView {
  /** Returns the last known journal time, advanced by the monotonic time since. */
  long getJournalTimeMillis();

  int getShard(int batteryIndex);

  /** Returns the first Unix second for which the battery may report. */
  long getEnrolledSecond(int batteryIndex);

  /** Returns the first Unix second for which it may no longer report, or {@code Long.MAX_VALUE}. */
  long getRetirementSecond(int batteryIndex);

  /** Returns the largest import power, as a magnitude. */
  int getMaxChargeWatts(int batteryIndex);

  int getMaxDischargeWatts(int batteryIndex);
}
