package com.rubicell.simulation;

/** A reading as a battery sent it. */
record Reading(String batteryId, long second, int energyJoules, long instructionIndex) {}
