package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.mqtt.RecoveryGate.Activity;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final int TICK_MILLIS = 20;
  private static final int HOLD_MILLIS = 100;

  private final RecoveryGate gate = new RecoveryGate(HOLD_MILLIS, /* maxLagMillis= */ 10);
  private long nowMillis;

  @Test
  void isClosedThroughEachFanOutAndOpensBetweenThem() {
    for (int burst = 0; burst < 20; burst++) {
      assertEquals(0, countOpenTicks(Activity.FAN_OUT, 700));
      assertEquals(0, countOpenTicks(Activity.IDLE, HOLD_MILLIS - TICK_MILLIS));
      assertEquals(20, countOpenTicks(Activity.IDLE, 20 * TICK_MILLIS));
    }
  }

  @Test
  void opensForAQuarterOfTheTimeUnderContinuousLoad() {
    countOpenTicks(Activity.FAN_OUT, RecoveryGate.MAX_CLOSED_MILLIS);
    assertFalse(gate.isOpen());
    countOpenTicks(Activity.FAN_OUT, TICK_MILLIS);
    assertTrue(gate.isOpen());
    assertEquals(100, countOpenTicks(Activity.FAN_OUT, 400 * TICK_MILLIS));
  }

  @Test
  void closesForABurstAlthoughFanOutsUsedItsBudget() {
    countOpenTicks(Activity.FAN_OUT, 5000);

    assertEquals(0, countOpenTicks(Activity.BURST, 200));
    assertEquals(100.0, countOpenTicks(Activity.BURST, 400 * TICK_MILLIS), 3);
  }

  private int countOpenTicks(Activity activity, int durationMillis) {
    int openCount = 0;
    for (int tick = 0; tick < durationMillis / TICK_MILLIS; tick++) {
      nowMillis += TICK_MILLIS;
      gate.updateState(activity, nowMillis);
      openCount += gate.isOpen() ? 1 : 0;
    }
    return openCount;
  }
}
