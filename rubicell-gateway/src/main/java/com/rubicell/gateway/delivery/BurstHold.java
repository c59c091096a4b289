package com.rubicell.gateway.delivery;

/**
 * Decides which links wait while instructions arrive in a burst. A setpoint that is sent into a
 * burst is likely to be superseded in flight, and then delays that acknowledgement by its window.
 * So a link waits while another instruction is expected within its window. See
 * journal/burst-hold.md.
 */
final class BurstHold {
  /** The estimate of the instruction rate loses 1/16 in each millisecond. */
  private static final int DECAY_MILLIS = 16;

  /** A burst is over after this many mean gaps, which one in 3,000 gaps within it exceeds. */
  private static final long END_GAP_COUNT = 8;

  private static final int SCALE = 1024;

  /**
   * A rate of 300 instructions a second, which independent arrivals at the peak rate do not reach.
   */
  private static final int BURST_WEIGHT = 5 * SCALE;

  /**
   * For this long after such a rate, a single instruction is taken for the start of the next burst.
   */
  private static final int BURST_MEMORY_MILLIS = 10_000;

  private final int windowMillis;

  /**
   * The decayed count of the instructions before the latest, so that a single one holds nothing.
   */
  private long earlierWeight;

  private long latestWeight;
  private long updateMillis;
  private long burstEndMillis;
  private long burstsExpectedUntilMillis;

  BurstHold(int windowMillis) {
    this.windowMillis = windowMillis;
  }

  /** Returns the longest hold. It is less than the wait at the barrier that it can prevent. */
  int getMaxHoldMillis() {
    return windowMillis * 4 / 5;
  }

  void recordInstructions(int instructionCount, long nowMillis) {
    decayWeights(nowMillis);
    earlierWeight += latestWeight + (instructionCount - 1L) * SCALE;
    latestWeight = SCALE;
    if (earlierWeight >= BURST_WEIGHT) {
      burstsExpectedUntilMillis = nowMillis + BURST_MEMORY_MILLIS;
    }
    if (nowMillis < burstsExpectedUntilMillis) {
      earlierWeight = Math.max(earlierWeight, SCALE);
    }
    burstEndMillis = nowMillis + END_GAP_COUNT * DECAY_MILLIS * SCALE / Math.max(1, earlierWeight);
  }

  /** Returns the lowest link class that may get setpoints now. The highest class always may. */
  int computeMinLinkClass(long nowMillis) {
    decayWeights(nowMillis);
    long maxWindowMillis = DECAY_MILLIS * SCALE / Math.max(1, earlierWeight);
    return maxWindowMillis >= windowMillis || nowMillis >= burstEndMillis
        ? 0
        : BatteryLink.classifyWindow((int) maxWindowMillis * 1000 / windowMillis);
  }

  private void decayWeights(long nowMillis) {
    for (; updateMillis < nowMillis && earlierWeight + latestWeight > 0; updateMillis++) {
      earlierWeight -= Math.ceilDiv(earlierWeight, DECAY_MILLIS);
      latestWeight -= Math.ceilDiv(latestWeight, DECAY_MILLIS);
    }
    updateMillis = nowMillis;
  }
}
