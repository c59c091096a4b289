package com.rubicell.gateway;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Moves handshakes and backlog credit into the gaps between fan-outs.
 *
 * <p>A low thread priority does not do this: the collector, the compiler, the node thread and
 * metering also work for each returning battery. See {@code journal/reconnect-storm.md}.
 */
final class RecoveryGate {
  /** Confirmations arrive for about this long after the last setpoint. */
  static final int HOLD_MILLIS = 100;

  static final int MAX_CLOSED_MILLIS = 1000;

  /** Under continuous load, the gate is therefore open for a quarter of the time. */
  private static final int CLOSED_MILLIS_PER_OPEN_MILLI = 3;

  /** Once its budget is used up, the gate stays open until it has regained this much. */
  private static final int MIN_BUDGET_MILLIS = 60;

  private volatile CountDownLatch opening = new CountDownLatch(0);
  private long budgetMillis = MAX_CLOSED_MILLIS;
  private long busyUntilMillis;
  private long updateMillis;

  /** Call it on the node thread, on each tick. */
  void updateState(boolean isBusy, long nowMillis) {
    long elapsedMillis = nowMillis - updateMillis;
    updateMillis = nowMillis;
    budgetMillis =
        Math.clamp(
            budgetMillis + (isOpen() ? CLOSED_MILLIS_PER_OPEN_MILLI : -1) * elapsedMillis,
            0,
            MAX_CLOSED_MILLIS);
    if (isBusy) {
      busyUntilMillis = nowMillis + HOLD_MILLIS;
    }
    if (nowMillis >= busyUntilMillis || budgetMillis == 0) {
      opening.countDown();
    } else if (isOpen() && budgetMillis >= MIN_BUDGET_MILLIS) {
      opening = new CountDownLatch(1);
    }
  }

  boolean isOpen() {
    return opening.getCount() == 0;
  }

  /** Blocks a handshake thread, for at most {@link #MAX_CLOSED_MILLIS}. */
  void waitUntilOpen() throws InterruptedException {
    var _ = opening.await(MAX_CLOSED_MILLIS, TimeUnit.MILLISECONDS);
  }
}
