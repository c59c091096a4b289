package com.rubicell.simulator.workload;

import java.math.BigDecimal;
import java.util.List;

/**
 * One row of {@code instructions.csv}.
 *
 * @param regionIds the target regions; empty for the whole fleet
 * @param rampSeconds the duration of a ramp from 0 W at the start and to 0 W at the end, or 0
 * @param startDelayMillis the time from submission to {@code start_at}, or 0 to start on acceptance
 */
public record ScheduledInstruction(
    long offsetMillis,
    String instructionId,
    List<String> regionIds,
    long powerWatts,
    int durationSeconds,
    BigDecimal pricePerMegawattHour,
    int rampSeconds,
    int startDelayMillis) {}
