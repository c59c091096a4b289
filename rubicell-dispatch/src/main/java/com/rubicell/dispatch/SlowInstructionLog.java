package com.rubicell.dispatch;

import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.protocol.Environment;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the stages of slow acknowledgements. Of those within a second, it logs the slowest. */
final class SlowInstructionLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowInstructionLog.class);

  /** An older setpoint on the longest link takes less, with the default delivery window. */
  private static final long MIN_MICROS = 250_000;

  private final Environment environment;
  private String slowestDescription = "";
  private long slowestMicros;
  private int slowCount;

  SlowInstructionLog(Environment environment) {
    this.environment = environment;
  }

  void recordAcknowledgement(String instructionId, long index, InstructionTiming timing) {
    if (timing.sumMicros() < MIN_MICROS) {
      return;
    }
    if (slowCount++ == 0) {
      environment.schedule(TimeUnit.SECONDS.toNanos(1), this::writeLine);
    }
    if (timing.sumMicros() > slowestMicros) {
      slowestMicros = timing.sumMicros();
      slowestDescription = instructionId + " (entry " + index + ") " + timing.describeStages();
    }
  }

  private void writeLine() {
    LOGGER.info(
        "Slow acknowledgements in the last second: {}. The slowest, {}",
        slowCount,
        slowestDescription);
    slowCount = 0;
    slowestMicros = 0;
  }
}
