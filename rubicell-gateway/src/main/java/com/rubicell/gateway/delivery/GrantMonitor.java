package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.leader.OutageDetector;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.protocol.ClusterSettings;

/** Judges how well the present leader serves this gateway, which decides about a handover. */
final class GrantMonitor {
  private final ClusterSettings settings;
  private final GatewayClock clock;
  private OutageDetector outage;
  private long term;

  GrantMonitor(ClusterSettings settings, GatewayClock clock) {
    this.settings = settings;
    this.clock = clock;
    outage = new OutageDetector(settings, DeliveryTiming.STALL_MILLIS);
  }

  /** Call it after the clock has taken the grant. */
  void recordGrant(long grantTerm) {
    if (grantTerm > term) {
      term = grantTerm;
      outage = new OutageDetector(settings, DeliveryTiming.STALL_MILLIS);
    }
    if (clock.canSend(clock.getNowMillis())) {
      outage.recordService();
    }
  }

  /**
   * {@code intervalMillis} leaves out a pause of this gateway, which is not the leader's fault. Nor
   * is a gap in which no follower answers.
   */
  void advanceTime(int intervalMillis, boolean reachesFollower) {
    outage.advanceTime(intervalMillis);
    if (outage.isTimedOut() && !reachesFollower) {
      outage = new OutageDetector(settings, DeliveryTiming.STALL_MILLIS);
    }
  }

  /**
   * Returns 0 for a timely service. Half of a stale grant's age is left out, because it includes
   * the waits between requests. The leader adds up recurring gaps until it refuses instructions, so
   * the grants between those do not count.
   */
  int computeServiceMillis() {
    int windowMillis = settings.deliveryWindowMillis();
    if (outage.isRecurring()) {
      return OutageDetector.getTimeoutMillis(settings);
    }
    int ageMillis = clock.getGrantAgeMillis();
    return clock.hasReceivedGrant() && ageMillis > windowMillis / 2
        ? Math.min(ageMillis, windowMillis) / 2
        : 0;
  }
}
