package com.rubicell.dispatch.query;

import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.protocol.Environment;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stages of one leadership's latest acknowledgements for status queries, and logs the
 * slowest of each second if it was slow.
 */
public final class AcknowledgementTimings {
  private static final Logger LOGGER = LoggerFactory.getLogger(AcknowledgementTimings.class);

  /** An older setpoint on the longest link takes less, with the default delivery window. */
  private static final long MIN_MICROS = 250_000;

  private static final int MAX_RETAINED_COUNT = 16_384;

  private final Environment environment;
  private final SequencedMap<Long, InstructionTiming> timingByIndex = new LinkedHashMap<>();

  /** Separate, so that fast acknowledgements evict no slow one. */
  private final SequencedMap<Long, InstructionTiming> slowTimingByIndex = new LinkedHashMap<>();

  private String slowestDescription = "";
  private long slowestMicros;
  private int slowCount;

  public AcknowledgementTimings(Environment environment) {
    this.environment = environment;
  }

  /** The status keeps the first {@code timing} of {@code index}, not that of a resubmission. */
  public void recordAcknowledgement(String instructionId, long index, InstructionTiming timing) {
    boolean isSlow = timing.sumMicros() >= MIN_MICROS;
    if (findTiming(index).isEmpty()) {
      SequencedMap<Long, InstructionTiming> timings = isSlow ? slowTimingByIndex : timingByIndex;
      timings.put(index, timing);
      if (timings.size() > MAX_RETAINED_COUNT) {
        timings.pollFirstEntry();
      }
    }
    if (!isSlow) {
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

  Optional<InstructionTiming> findTiming(long index) {
    return Optional.ofNullable(timingByIndex.getOrDefault(index, slowTimingByIndex.get(index)));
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
