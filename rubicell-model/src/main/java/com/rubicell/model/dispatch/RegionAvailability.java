package com.rubicell.model.dispatch;

/**
 * Gives region offset {@code offsets[i]} the state {@code states[i]}: 0 offline (the initial
 * state), 1 slow link, 2 not delivering, or 16 + level, where level is min(15, 16 x charge /
 * capacity).
 */
public record RegionAvailability(int regionIndex, int[] offsets, byte[] states) {
  public static final byte OFFLINE = 0;
  public static final byte SLOW_LINK = 1;
  public static final byte NOT_DELIVERING = 2;

  /** The state of an available battery at charge level 0. */
  public static final byte AVAILABLE = 16;

  public static final int CHARGE_LEVEL_COUNT = 16;

  public RegionAvailability {
    Fields.requireEqual("states.length", states.length, offsets.length);
  }
}
