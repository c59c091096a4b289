package com.rubicell.loadtest.fleet;

/**
 * What a battery replays after an outage.
 *
 * @param backlogSeconds its number of distinct readings: those of the outage, and as many from
 *     before the battery's earliest reading as are needed
 * @param duplicatePercent the probability that a reading is sent twice
 */
record Outage(int backlogSeconds, int duplicatePercent, boolean isShuffled) {}
