package com.rubicell.metering;

import java.util.concurrent.TimeUnit;

/** The state of the dispatch journal by which a gateway validates and routes readings. */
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

  ShardMap getShardMap();
}
