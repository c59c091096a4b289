package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.model.dispatch.RegionAvailability;

/** What a gateway has measured of one battery's clock and round trip. */
public final class BatteryLink {
  /** What the battery answered. A command without an answer counts as an expired setpoint. */
  public enum Answer {
    APPLIED,
    EXPIRED,
    PROBE
  }

  /** From this input lag on, statuses arrive faster than the gateway reads its sockets. */
  static final int BACKLOG_LAG_MILLIS = SessionTiming.STATUS_INTERVAL_MILLIS;

  /** Batched PUBACKs leave at least this often. */
  static final int MAX_PROBE_DELAY_MILLIS = 3 * SessionTiming.STATUS_INTERVAL_MILLIS;

  /** An idle battery is probed after 1, 2, 4, 8 and 16 s, and then every 32 s. */
  private static final int PROBE_DOUBLING_COUNT = 5;

  /** A round trip must leave this much of the delivery window for the age of the grant. */
  private static final int GRANT_AGE_ALLOWANCE_MILLIS = 50;

  /** A link is slow after this many consecutive long round trips that span this time. */
  private static final int SLOW_SAMPLE_COUNT = 3;

  private static final int SLOW_DURATION_MILLIS =
      SLOW_SAMPLE_COUNT * SessionTiming.STATUS_INTERVAL_MILLIS;

  private static final int MAX_REFUSED_MILLIS = ResponseMonitor.MAX_DEAD_TIME_SECONDS * 1000;

  /**
   * The longest window of each link class above the marginal one, in thousandths of the delivery
   * window: a geometric series from 20 to 245 ms by default.
   */
  private static final int[] CLASS_BOUNDS = {
    980, 795, 645, 523, 425, 345, 280, 227, 184, 150, 121, 99, 80
  };

  private final RoundTripEstimate roundTrip = new RoundTripEstimate();
  private long bootId;
  private long referenceUptimeMillis;
  private long referenceMillis = -1;
  private int linkClass = RegionAvailability.MARGINAL_LINK_CLASS;
  private int lastRoundTripMillis;

  /** The least recent round trip, without an increase that input lag could explain. */
  private int provenRoundTripMillis;

  /** How much longer the latest status took to be read than the quickest one. */
  private int statusDelayMillis;

  /**
   * How much further the uptime mapping is behind than the round trip covers, because a status
   * takes longer to upload than a confirmation.
   */
  private int uploadAllowanceMillis;

  private long nextProbeMillis = -MAX_PROBE_DELAY_MILLIS;
  private int failureCount;
  private int slowSampleCount;
  private long slowSinceMillis;
  private boolean isSlow;

  /** Whether the hub's other batteries have overtaken this one since its last applied setpoint. */
  boolean isOvertaken;

  /** The time spent on setpoints that the battery has not applied, since the last that it has. */
  private int refusedMillis;

  private long lastRefusalMillis;

  long getBootId() {
    return bootId;
  }

  /**
   * Records that the battery's uptime had reached {@code uptimeMillis} before now.
   *
   * @return whether this is the first message of the boot. An uptime that steps back, as when a
   *     32-bit counter wraps, counts as one: the old reference would extend every deadline and
   *     lease by the step.
   */
  boolean recordUptime(long reportedBootId, long uptimeMillis, long nowMillis) {
    boolean isNewBoot =
        referenceMillis < 0 || reportedBootId != bootId || uptimeMillis < referenceUptimeMillis;
    // nowMillis is rounded down, so only the next millisecond is certain to be after the message.
    long receiveMillis = nowMillis + 1;
    if (isNewBoot || uptimeMillis > toUptimeMillis(receiveMillis)) {
      bootId = reportedBootId;
      referenceUptimeMillis = uptimeMillis;
      referenceMillis = receiveMillis;
    }
    statusDelayMillis =
        Math.clamp(toUptimeMillis(receiveMillis) - uptimeMillis, 0, Integer.MAX_VALUE);
    return isNewBoot;
  }

  /**
   * Returns a bound of the time for which this battery's input waits in the gateway. {@code
   * gatewayLagMillis} covers one read of each socket, but a hub's backlog takes many reads.
   */
  long computeInputLagMillis(long gatewayLagMillis) {
    return gatewayLagMillis < BACKLOG_LAG_MILLIS
        ? gatewayLagMillis
        : gatewayLagMillis + statusDelayMillis;
  }

  /**
   * Returns an uptime that the battery has passed by the gateway's future time {@code timeMillis}.
   */
  long toUptimeMillis(long timeMillis) {
    long elapsedMillis = timeMillis - referenceMillis;
    return referenceUptimeMillis
        + elapsedMillis
        - Math.ceilDiv(Math.max(0, elapsedMillis), DeliveryTiming.DRIFT_DIVISOR)
        - 1;
  }

  /**
   * Records an answer. Its estimate leaves out {@code queueDelayMillis}, and a round trip that
   * {@code inputLagMillis} could explain makes no link slow.
   */
  public void recordAnswer(
      Answer answer,
      long roundTripMillis,
      int queueDelayMillis,
      long inputLagMillis,
      long nowMillis,
      int windowMillis) {
    long excessMillis = Math.max(0, roundTripMillis - roundTrip.getMinMillis());
    int sampleMillis =
        (int) Math.min(roundTripMillis - Math.min(excessMillis, queueDelayMillis), windowMillis);
    failureCount =
        switch (answer) {
          case APPLIED -> 0;
          case EXPIRED -> failureCount + 1;
          case PROBE -> failureCount;
        };
    // One expiry indicates a late packet, and only a second one a longer route.
    int repeatedMillis = Math.min(sampleMillis, lastRoundTripMillis);
    if (answer == Answer.EXPIRED
        && failureCount > 1
        && repeatedMillis + RoundTripEstimate.MARGIN_MILLIS > roundTrip.getWindowMillis()) {
      roundTrip.restartFrom(repeatedMillis);
    } else {
      roundTrip.recordSample(sampleMillis);
    }
    lastRoundTripMillis = sampleMillis;
    provenRoundTripMillis =
        Math.clamp(
            Math.max(provenRoundTripMillis, roundTripMillis - inputLagMillis),
            0,
            roundTrip.getMinMillis());
    updateLinkClass(windowMillis);

    int limitMillis = Math.max(windowMillis - GRANT_AGE_ALLOWANCE_MILLIS, windowMillis / 2);
    boolean isInTime = answer == Answer.APPLIED || roundTripMillis <= limitMillis;
    if (isInTime) {
      slowSampleCount = 0;
      isSlow = false;
    }
    // Probing a link again for the gateway's own lag would add to that lag, and so sustain it.
    if (isInTime || (!isSlow && roundTripMillis - inputLagMillis <= limitMillis)) {
      int doublingCount = Math.min(roundTrip.getSampleCount() - 1, PROBE_DOUBLING_COUNT);
      nextProbeMillis = nowMillis + (1000L << doublingCount) - windowMillis;
      return;
    }
    // Upstream jitter lengthens a probe's round trip, but expires no setpoint.
    if (roundTripMillis - inputLagMillis > limitMillis
        && (answer == Answer.EXPIRED
            || roundTrip.getMinMillis() > computeMaxWindowMillis(windowMillis))) {
      if (slowSampleCount == 0) {
        slowSinceMillis = nowMillis;
      }
      slowSampleCount = Math.min(slowSampleCount + 1, SLOW_SAMPLE_COUNT);
      isSlow =
          slowSampleCount == SLOW_SAMPLE_COUNT
              && nowMillis - slowSinceMillis >= SLOW_DURATION_MILLIS;
    }
    nextProbeMillis = isSlow ? nowMillis : nowMillis - MAX_PROBE_DELAY_MILLIS;
  }

  void recordAppliedSetpoint() {
    refusedMillis = 0;
    isOvertaken = false;
    uploadAllowanceMillis = Math.max(0, uploadAllowanceMillis - 1);
  }

  /**
   * Records a setpoint that expired although its answer came {@code spareMillis} before its
   * deadline. The mapping must stay, because a battery may also refuse for another reason.
   */
  void recordEarlyExpiry(long spareMillis, int windowMillis) {
    uploadAllowanceMillis = (int) Math.min(2L * uploadAllowanceMillis + spareMillis, windowMillis);
  }

  /**
   * Records a setpoint that was refused or not answered. The wait for the status that caused it
   * counts too, but no longer time without a setpoint, such as an outage.
   */
  void recordRefusedSetpoint(long sentMillis, long gatewayLagMillis, long nowMillis) {
    if (gatewayLagMillis < BACKLOG_LAG_MILLIS) {
      long startMillis =
          Math.max(lastRefusalMillis, sentMillis - SessionTiming.STATUS_INTERVAL_MILLIS);
      refusedMillis = (int) Math.min(MAX_REFUSED_MILLIS, refusedMillis + nowMillis - startMillis);
      lastRefusalMillis = nowMillis;
    }
  }

  /** Returns whether the battery has applied no setpoint for as long as an inverter may take. */
  boolean hasRefusedForLong(long nowMillis) {
    return refusedMillis == MAX_REFUSED_MILLIS
        && nowMillis - lastRefusalMillis < FailureDetector.REPORT_SECONDS * 1000;
  }

  /**
   * Returns how long a setpoint stays valid. The barrier waits at most this long for its answer.
   */
  public long computeWindowMillis(int windowMillis) {
    int maxMillis = computeMaxWindowMillis(windowMillis);
    return roundTrip.getSampleCount() == 0
        ? maxMillis
        : Math.min(maxMillis, roundTrip.getWindowMillis() + uploadAllowanceMillis);
  }

  /** Returns the part of a grant that a setpoint needs, or 0 if the link is unmeasured. */
  int getLeastWindowMillis(int windowMillis) {
    return roundTrip.getSampleCount() == 0
        ? 0
        : Math.min(
            computeMaxWindowMillis(windowMillis),
            provenRoundTripMillis + RoundTripEstimate.MARGIN_MILLIS);
  }

  int getLinkClass() {
    return linkClass;
  }

  int getMinRoundTripMillis() {
    return roundTrip.getMinMillis();
  }

  /**
   * Returns whether setpoints expire although they are answered within their window, as with a
   * faulty clock, so that resending them at once would only repeat that.
   */
  boolean isRefusingSetpoints() {
    return failureCount > SLOW_SAMPLE_COUNT && slowSampleCount == 0;
  }

  /** Returns whether the last answered setpoint expired. */
  boolean hasFailed() {
    return failureCount > 0;
  }

  boolean isSlow() {
    return isSlow;
  }

  /**
   * Returns whether the link is slow, or its last setpoint expired on a round trip that no window
   * covers.
   */
  boolean isMissingDeadlines() {
    return isSlow || (failureCount > 0 && slowSampleCount > 0);
  }

  boolean isMeasured() {
    return roundTrip.getSampleCount() > 0;
  }

  boolean needsMoreSamples() {
    return !isSlow && roundTrip.getSampleCount() <= PROBE_DOUBLING_COUNT;
  }

  /** Returns when the next probe is due. */
  long getProbeMillis() {
    return nextProbeMillis;
  }

  /** The rest of the delivery window is left for the commit. */
  static int computeMaxWindowMillis(int windowMillis) {
    return windowMillis - Math.min(windowMillis / 4, GRANT_AGE_ALLOWANCE_MILLIS * 3 / 4);
  }

  /**
   * Each change is journaled, so the class changes only when the window is 1/8 beyond its bounds.
   */
  private void updateLinkClass(int windowMillis) {
    int thousandths = roundTrip.getWindowMillis() * 1000 / windowMillis;
    int tolerance = roundTrip.getSampleCount() <= SLOW_SAMPLE_COUNT ? 0 : thousandths / 8;
    linkClass =
        Math.clamp(
            linkClass,
            classifyWindow(thousandths + tolerance),
            classifyWindow(thousandths - tolerance));
  }

  /** Returns the link class of a window, which is given in thousandths of the delivery window. */
  static int classifyWindow(int thousandths) {
    int index = 0;
    while (index < CLASS_BOUNDS.length && thousandths <= CLASS_BOUNDS[index]) {
      index++;
    }
    return RegionAvailability.MARGINAL_LINK_CLASS + index;
  }
}
