package com.rubicell.gateway.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ResponseMonitorTest {
  /** The inverter delivers 85% after 3 s, so it meets its setpoints on a steep falling ramp. */
  @Test
  void keepsALargeLossThroughAFallingRamp() {
    var monitor = new ResponseMonitor();
    IntUnaryOperator setpointWatts = second -> 5_000 - 300 * Math.max(0, second - 20);
    for (int second = 1; second <= 34; second++) {
      int joules = second <= 3 ? 0 : setpointWatts.applyAsInt(second - 3) * 85 / 100;
      monitor.recordReading(second, joules, setpointWatts.applyAsInt(second), 0, second * 1000L);
    }
    monitor.recordReading(35, 1_190, 5_000, 0, 35_000);
    assertEquals(750, (double) monitor.estimateLossWatts(5_000), 5);
  }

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
