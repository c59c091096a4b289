package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether no gateway can send. It counts elapsed time, because a leader without CPU has few
 * ticks, and is itself the cause.
 */
final class StallDetector {
  private final Environment environment;
  private final int maxGrantAgeMillis;
  private final OutageDetector usableGrants;
  private long updateMillis;

  StallDetector(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    maxGrantAgeMillis = DeliveryTiming.getMaxGrantAgeMillis(settings.deliveryWindowMillis());
    usableGrants = new OutageDetector(settings, DeliveryTiming.STALL_MILLIS);
    updateMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos());
  }

  void recordGrantAge(int ageMillis) {
    advanceTime();
    if (ageMillis <= maxGrantAgeMillis) {
      usableGrants.recordService();
    }
  }

  /** Call it in each tick, since one call counts a long interval as a single pause. */
  void advanceTime() {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos());
    usableGrants.advanceTime(nowMillis - updateMillis);
    updateMillis = nowMillis;
  }

  /** Returns whether no gateway has a usable grant, as none mostly has for 2 s. */
  boolean isStalled() {
    return usableGrants.hasFailed() && usableGrants.isTimedOut();
  }
}
