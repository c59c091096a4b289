package com.rubicell.dispatch.delivery.leader;

import com.rubicell.protocol.ClusterSettings;

/**
 * Decides whether a gateway's service is interrupted. An outage ends only after a stretch without a
 * timeout, so a gateway that works for a moment between two stalls stays in one outage.
 */
public final class OutageDetector {
  /** Longer than a failover of the dispatch leader, during which no gateway gets a grant. */
  private static final int MIN_TIMEOUT_MILLIS = 500;

  private static final int RECOVERY_TIMEOUT_COUNT = 3;

  private final long timeoutMillis;
  private final long failureMillis;
  private long sinceServiceMillis;
  private long sinceTimeoutMillis;
  private long outageMillis;
  private boolean hasFailed;
  private boolean hasResumed;
  private boolean isRecurring;

  /** {@code failureMillis} is the length of an outage from which {@link #hasFailed} holds. */
  public OutageDetector(ClusterSettings settings, long failureMillis) {
    timeoutMillis = getTimeoutMillis(settings);
    this.failureMillis = failureMillis;
  }

  /** Returns the longest time without service that is no outage. */
  public static int getTimeoutMillis(ClusterSettings settings) {
    return Math.max(MIN_TIMEOUT_MILLIS, 2 * settings.deliveryWindowMillis());
  }

  public void recordService() {
    hasResumed = hasOutage();
    sinceServiceMillis = 0;
  }

  /** One call lengthens an outage by at most the timeout, so a single pause is no failure. */
  public void advanceTime(long elapsedMillis) {
    sinceServiceMillis += elapsedMillis;
    sinceTimeoutMillis += elapsedMillis;
    if (hasOutage()) {
      outageMillis += Math.min(elapsedMillis, timeoutMillis);
    }
    if (isTimedOut()) {
      sinceTimeoutMillis = 0;
      isRecurring |= hasResumed;
      outageMillis = Math.max(outageMillis, timeoutMillis);
      hasFailed = outageMillis >= failureMillis;
    } else if (sinceTimeoutMillis >= RECOVERY_TIMEOUT_COUNT * timeoutMillis) {
      outageMillis = 0;
      hasFailed = false;
      hasResumed = false;
      isRecurring = false;
    }
  }

  public boolean hasOutage() {
    return outageMillis > 0;
  }

  /** Returns whether the present outage has had a timeout, then service, and another timeout. */
  public boolean isRecurring() {
    return isRecurring;
  }

  public boolean isTimedOut() {
    return sinceServiceMillis > timeoutMillis;
  }

  long getOutageMillis() {
    return outageMillis;
  }

  public boolean hasFailed() {
    return hasFailed;
  }

  public long getMillisSinceTimeout() {
    return sinceTimeoutMillis;
  }
}
