package com.rubicell.dispatch.delivery;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;

/**
 * A gateway's monotonic time in whole milliseconds, its grant, and its estimates of journal time.
 */
final class GatewayClock {
  private final Environment environment;
  private final long originNanos;
  private final int windowMillis;
  private boolean hasReceivedGrant;
  private boolean isJournalTimeAdvancing;
  private long requestMillis;
  private long receiveMillis;
  private long journalTimeMillis;
  private long inputLagMillis;

  GatewayClock(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.originNanos = environment.getMonotonicNanos();
    this.windowMillis = settings.deliveryWindowMillis();
  }

  /** Returns the time since the gateway started, rounded down. */
  long getNowMillis() {
    return (environment.getMonotonicNanos() - originNanos) / 1_000_000;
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
    if (grant.requestMillis() >= Math.max(requestMillis, nowMillis - windowMillis / 2)) {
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

  /** Returns whether enough of the grant remains for a setpoint to be likely to arrive in time. */
  boolean canSend(long nowMillis) {
    return hasReceivedGrant && nowMillis - requestMillis <= windowMillis / 2;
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
}
