package com.rubicell.transport.mqtt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final int TICK_MILLIS = 20;
  private static final int HOLD_MILLIS = 100;

  private final RecoveryGate gate = new RecoveryGate(HOLD_MILLIS);
  private long nowMillis;

  @Test
  void isClosedThroughEachFanOutAndOpensBetweenThem() {
    for (int burst = 0; burst < 20; burst++) {
      assertEquals(0, countOpenTicks(true, 700));
      assertEquals(0, countOpenTicks(false, HOLD_MILLIS - TICK_MILLIS));
      assertEquals(20, countOpenTicks(false, 20 * TICK_MILLIS));
    }
  }

  @Test
  void opensForAQuarterOfTheTimeUnderContinuousLoad() {
    countOpenTicks(true, RecoveryGate.MAX_CLOSED_MILLIS);
    assertFalse(gate.isOpen());
    countOpenTicks(true, TICK_MILLIS);
    assertTrue(gate.isOpen());
    assertEquals(100, countOpenTicks(true, 400 * TICK_MILLIS));
  }

  private int countOpenTicks(boolean isBusy, int durationMillis) {
    int openCount = 0;
    for (int tick = 0; tick < durationMillis / TICK_MILLIS; tick++) {
      nowMillis += TICK_MILLIS;
      gate.updateState(isBusy, nowMillis);
      openCount += gate.isOpen() ? 1 : 0;
    }
    return openCount;
  }
}
