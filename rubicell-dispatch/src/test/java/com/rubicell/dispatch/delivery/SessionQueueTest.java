package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class SessionQueueTest {
  @Test
  void continuousInstructionsPostponeSessionOnceAndForLimitedTime() {
    var session =
        new BatterySession(
            new BatteryEnrolment(0, 0, 0, 0, 5000, 5000, 16_000, 0, Long.MAX_VALUE, ""),
            0,
            new GatewayRegion(0));
    var queue = new SessionQueue();
    queue.postponeSession(session, 1000);
    queue.postponeSession(session, 1150);

    queue.releasePostponed(/* mayWait= */ true, 1199);
    assertNull(queue.pollDueSession());
    queue.releasePostponed(/* mayWait= */ true, 1200);
    assertEquals(session, queue.pollDueSession());
    assertTrue(queue.isEmpty());
  }
}
