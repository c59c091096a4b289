package com.rubicell.gateway.delivery;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.Arrays;

/**
 * A gateway's monotonic time in whole milliseconds, its grant, and its estimates of journal time.
 */
final class GatewayClock {
  /**
   * Grants' round trips are kept by interval, for {@link DeliveryTiming#DEPRIORITIZATION_MILLIS}.
   */
  private static final int INTERVAL_MILLIS = 500;

  private static final long NO_INPUT = -1;

  private final int[] minRoundTripsMillis =
      new int[DeliveryTiming.DEPRIORITIZATION_MILLIS / INTERVAL_MILLIS];
  private final Environment environment;
  private final long originNanos;
  private final int windowMillis;
  private boolean hasReceivedGrant;
  private boolean isJournalTimeAdvancing;
  private long inputMillis = NO_INPUT;
  private long requestMillis;
  private long receiveMillis;
  private long journalTimeMillis;
  private long inputLagMillis;
  private int intervalMinMillis;
  private int lastingRoundTripMillis;

  GatewayClock(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.originNanos = environment.getMonotonicNanos();
    this.windowMillis = settings.deliveryWindowMillis();
  }

  /** Returns the time since the gateway started, rounded down. It stands still during an input. */
  long getNowMillis() {
    return inputMillis != NO_INPUT
        ? inputMillis
        : (environment.getMonotonicNanos() - originNanos) / 1_000_000;
  }

  void beginInput() {
    endInput();
    inputMillis = getNowMillis();
  }

  void endInput() {
    inputMillis = NO_INPUT;
  }

  /**
   * Returns how far the gateway's reading is behind. No timeout may count this time against a
   * battery; see journal/overload.md.
   */
  long getInputLagMillis() {
    return inputLagMillis;
  }

  void setInputLagMillis(long lagMillis) {
    inputLagMillis = lagMillis;
  }

  long computeNanosUntil(long timeMillis) {
    return Math.max(0, timeMillis * 1_000_000 - (environment.getMonotonicNanos() - originNanos));
  }

  /**
   * Takes a grant whose index the gateway has applied. One that is already too old to send under is
   * ignored, because its round trip is the error of its journal time.
   */
  void acceptGrant(GatewayUpdate.Grant grant) {
    long nowMillis = getNowMillis();
    if (grant.requestMillis()
        >= Math.max(requestMillis, nowMillis - DeliveryTiming.getMaxGrantAgeMillis(windowMillis))) {
      recordRoundTrip((int) (nowMillis - grant.requestMillis()), nowMillis);
      hasReceivedGrant = true;
      requestMillis = grant.requestMillis();
      receiveMillis = nowMillis;
      isJournalTimeAdvancing = grant.journalTimeMillis() != journalTimeMillis;
      journalTimeMillis = grant.journalTimeMillis();
    }
  }

  boolean hasReceivedGrant() {
    return hasReceivedGrant;
  }

  /** Returns whether enough of the grant remains for a setpoint on a short link. */
  boolean canSend(long nowMillis) {
    return hasReceivedGrant
        && nowMillis - requestMillis <= DeliveryTiming.getMaxGrantAgeMillis(windowMillis);
  }

  /** Returns the time since the latest grant was requested, or the largest int without one. */
  int getGrantAgeMillis() {
    return hasReceivedGrant
        ? Math.clamp(getNowMillis() - requestMillis, 0, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  /** Returns the longest window that any grant of the last complete interval allowed. */
  int getRecentWindowMillis() {
    return windowMillis - minRoundTripsMillis[0];
  }

  /** As {@link #getRecentWindowMillis}, over {@link DeliveryTiming#DEPRIORITIZATION_MILLIS}. */
  int getLastingWindowMillis() {
    return windowMillis - lastingRoundTripMillis;
  }

  /** Returns the time at which the latest grant was requested. */
  long getGrantMillis() {
    return requestMillis;
  }

  /** Returns the latest deadline that a setpoint may carry. */
  long getGrantDeadlineMillis() {
    return requestMillis + windowMillis;
  }

  long getGrantJournalTimeMillis() {
    return journalTimeMillis;
  }

  /** Returns whether the last two grants had different journal times. */
  boolean isJournalTimeAdvancing() {
    return isJournalTimeAdvancing;
  }

  /** Returns a lower bound of the current journal time, clock drift aside. */
  long getJournalTimeMillis(long nowMillis) {
    return journalTimeMillis + nowMillis - receiveMillis;
  }

  /** Returns a gateway time that is no later than the journal time {@code timeMillis}. */
  long toGatewayMillis(long timeMillis) {
    return requestMillis + timeMillis - journalTimeMillis - 1;
  }

  private void recordRoundTrip(int roundTripMillis, long nowMillis) {
    if (nowMillis / INTERVAL_MILLIS != receiveMillis / INTERVAL_MILLIS) {
      System.arraycopy(
          minRoundTripsMillis, 0, minRoundTripsMillis, 1, minRoundTripsMillis.length - 1);
      minRoundTripsMillis[0] = intervalMinMillis;
      lastingRoundTripMillis = Arrays.stream(minRoundTripsMillis).min().orElseThrow();
      intervalMinMillis = roundTripMillis;
    }
    intervalMinMillis = Math.min(intervalMinMillis, roundTripMillis);
  }
}
