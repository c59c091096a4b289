package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FlushAdvanceTest {
  @Test
  void risesWithALongQueueDelayAndDecaysAfterIt() {
    var advance = new FlushAdvance();
    advance.recordQueueDelay(80);
    assertEquals(0, advance.getMillis());

    advance.recordQueueDelay(2000);
    assertEquals(400, advance.getMillis());

    for (int tick = 0; tick < 100; tick++) {
      advance.recordQueueDelay(0);
    }
    assertEquals(300, advance.getMillis());
  }
}
