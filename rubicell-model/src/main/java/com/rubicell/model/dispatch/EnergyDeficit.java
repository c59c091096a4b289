package com.rubicell.model.dispatch;

/** The energy that a region is projected to lack for the booking {@code instructionIndex}. */
public record EnergyDeficit(long instructionIndex, int regionIndex, long missingWattHours) {}
