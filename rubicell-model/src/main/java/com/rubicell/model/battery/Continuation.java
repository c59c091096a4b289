package com.rubicell.model.battery;

/**
 * A renewal that also moves a battery's constant power to a newer entry. It never starts, resumes
 * or changes power, so it has no deadline and the acknowledgement barrier does not wait for it.
 *
 * @param renewal names the setpoint that the battery must still follow, and the end of its lease
 * @param nextSetpointIndex the entry that holds the same power for the battery
 * @param instructionIndex the instruction of that entry, which later readings name
 * @param endUptimeMillis the uptime at which that entry's setpoint ends
 */
public record Continuation(
    LeaseRenewal renewal, long nextSetpointIndex, long instructionIndex, long endUptimeMillis) {}
