package com.rubicell.dispatch.delivery.leader;

import java.util.Arrays;

/** Detects that many batteries are reconnecting, from the growth of the gateways' rosters. */
final class ReconnectionRate {
  /** Twice the longest time for which a gateway holds its handshakes back. */
  private static final int WINDOW_TICKS = 20;

  private static final int MIN_GROWTH_DIVISOR = 200;

  private final long[] growthByTick = new long[WINDOW_TICKS];
  private int tickIndex;

  /** A battery that moves between two working gateways adds 1 and -1. */
  void recordGrowth(int batteryCount) {
    growthByTick[tickIndex] += batteryCount;
  }

  void recordTick() {
    tickIndex = (tickIndex + 1) % WINDOW_TICKS;
    growthByTick[tickIndex] = 0;
  }

  /** {@code batteryCount} is the size of all rosters together. */
  boolean isHigh(long batteryCount) {
    return Arrays.stream(growthByTick).sum() * MIN_GROWTH_DIVISOR > batteryCount;
  }
}
