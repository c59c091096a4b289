package com.rubicell.gateway.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BatteryLinkTest {
  @Test
  void batteryWithSlowestAllowedClockIsPastItsDeadlineWhenTheGatewayIs() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      BatteryLink link = new BatteryLink();
      long offsetMicros = random.nextLong(1_000_000_000);
      long nowMicros = 0;
      for (int status = 0; status < 10; status++) {
        nowMicros += random.nextLong(5_000_000);
        link.recordUptime(1, computeUptimeMillis(nowMicros, offsetMicros), nowMicros / 1000);
        long deadlineMillis = nowMicros / 1000 + random.nextInt(1, 5000);

        long slackMillis =
            computeUptimeMillis(deadlineMillis * 1000, offsetMicros)
                - link.toUptimeMillis(deadlineMillis);

        assertTrue(slackMillis >= 1 && slackMillis <= 5, "slackMillis=" + slackMillis);
      }
    }
  }

  @Test
  void leastRoundTripIgnoresBriefDelayButFollowsLongerRoute() {
    var rerouted = new BatteryLink();
    rerouted.recordAnswer(BatteryLink.Answer.PROBE, 2, 0, 0, 0, 250);
    for (int count = 1; count < 32; count++) {
      assertEquals(2, rerouted.getMinRoundTripMillis());
      rerouted.recordAnswer(BatteryLink.Answer.PROBE, 60, 0, 0, count, 250);
    }
    assertEquals(60, rerouted.getMinRoundTripMillis());
  }

  @Test
  void delayedStatusDoesNotShortenDeadlinesButRebootResetsThem() {
    BatteryLink link = new BatteryLink();
    link.recordUptime(1, 50_000, 0);
    long expectedUptimeMillis = link.toUptimeMillis(2000);

    assertFalse(link.recordUptime(1, 50_100, 1000));
    assertEquals(expectedUptimeMillis, link.toUptimeMillis(2000));

    assertTrue(link.recordUptime(2, 100, 1500));
    assertEquals(597, link.toUptimeMillis(2000));
  }

  @Test
  void uptimeThatWrapsWithoutNewBootIdResetsDeadlines() {
    BatteryLink link = new BatteryLink();
    link.recordUptime(1, (1L << 32) - 900, 500);

    assertTrue(link.recordUptime(1, 100, 1500));
    assertEquals(597, link.toUptimeMillis(2000));
  }

  private static long computeUptimeMillis(long gatewayMicros, long offsetMicros) {
    return (offsetMicros + gatewayMicros - gatewayMicros / DeliveryTiming.DRIFT_DIVISOR) / 1000;
  }
}
