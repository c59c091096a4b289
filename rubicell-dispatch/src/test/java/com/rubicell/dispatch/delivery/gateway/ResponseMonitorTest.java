package com.rubicell.dispatch.delivery.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class ResponseMonitorTest {
  /** A write to a full pipe would block the gateway's node thread. */
  @Test
  void learnsALossWithoutWritingToStandardOutput() {
    var monitor = new ResponseMonitor();
    var output = new ByteArrayOutputStream();
    PrintStream original = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      for (int second = 1; second <= 10; second++) {
        monitor.recordReading(second, 1_440, 1_536, 0, second * 1000L);
      }
    } finally {
      System.setOut(original);
    }
    assertEquals(96, monitor.estimateLossWatts(1_536));
    assertEquals("", output.toString(UTF_8));
  }
}
