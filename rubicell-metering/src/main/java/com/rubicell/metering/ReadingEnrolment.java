package com.rubicell.metering;

/** The part of a battery's enrolment that validates and routes its readings. */
public interface ReadingEnrolment {
  int batteryIndex();

  /** Returns the shard of the enrolment, which a {@link ShardMap} may replace. */
  int shard();

  /** Returns the first Unix second for which the battery may report. */
  long enrolmentSecond();

  /** Returns the first Unix second for which it may no longer report, or {@code Long.MAX_VALUE}. */
  long retirementSecond();

  /** Returns the magnitude of the largest import or export power during {@code second}. */
  int getRatedWatts(long second, boolean isImport);
}
