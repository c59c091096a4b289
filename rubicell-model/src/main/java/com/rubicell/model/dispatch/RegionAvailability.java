package com.rubicell.model.dispatch;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Gives region offset {@code offsets[i]} the unsigned state {@code states[i]}. A state below 16
 * names the reason why the battery is unavailable, and the initial one is offline. Any other is 16
 * x link class + charge level, where the level is min(15, 16 x charge / capacity).
 */
public record RegionAvailability(int regionIndex, int[] offsets, byte[] states) {
  public static final byte OFFLINE = 0;
  public static final byte SLOW_LINK = 1;
  public static final byte NOT_DELIVERING = 2;
  public static final byte CLOCK_SKEW = 3;
  public static final byte IDENTITY_CONFLICT = 4;

  /** The state of an available battery at charge level 0. */
  public static final byte AVAILABLE = 16;

  public static final int CHARGE_LEVEL_COUNT = 16;

  /** The link class of a battery whose gateway cannot send. It still counts as capacity. */
  public static final int DEPRIORITIZED_LINK_CLASS = 1;

  /** The link class of an unmeasured link, or of one on which setpoints often expire. */
  public static final int MARGINAL_LINK_CLASS = 2;

  /** A higher link class is a shorter or steadier link. */
  public static final int LINK_CLASS_COUNT = 16;

  /** The names of the states from {@link #OFFLINE} on, followed by that of every other state. */
  public static final List<String> LABELS =
      List.of(
          "offline", "slow_link", "not_delivering", "clock_skew", "identity_conflict", "available");

  public RegionAvailability {
    Fields.requireEqual("states.length", states.length, offsets.length);
  }

  public static String getLabel(int state) {
    return state >= OFFLINE && state <= IDENTITY_CONFLICT ? LABELS.get(state) : LABELS.getLast();
  }

  public static RegionAvailability createFromMap(
      int regionIndex, SortedMap<Integer, Byte> stateByOffset) {
    int[] offsets = new int[stateByOffset.size()];
    byte[] states = new byte[offsets.length];
    int index = 0;
    for (Map.Entry<Integer, Byte> entry : stateByOffset.entrySet()) {
      offsets[index] = entry.getKey();
      states[index++] = entry.getValue();
    }
    return new RegionAvailability(regionIndex, offsets, states);
  }

  public static byte createState(int linkClass, int chargeLevel) {
    return (byte) (linkClass * CHARGE_LEVEL_COUNT + chargeLevel);
  }

  public static boolean isAvailable(byte state) {
    return getLinkClass(state) > 0;
  }

  /** Returns the link class, or 0 if the battery is unavailable. */
  public static int getLinkClass(byte state) {
    return Byte.toUnsignedInt(state) / CHARGE_LEVEL_COUNT;
  }

  public static int getChargeLevel(byte state) {
    return state & (CHARGE_LEVEL_COUNT - 1);
  }

  /** Returns {@link #AVAILABLE} for every available state, and any other state unchanged. */
  public static byte getCategory(byte state) {
    return isAvailable(state) ? AVAILABLE : state;
  }

  /** Returns the state that a battery has while its gateway cannot send. */
  public static byte markDeprioritized(byte state) {
    return isAvailable(state)
        ? createState(DEPRIORITIZED_LINK_CLASS, getChargeLevel(state))
        : state;
  }

  /** Returns the state that counts when two gateways report one battery. */
  public static byte selectBetter(byte firstState, byte secondState) {
    if (firstState == IDENTITY_CONFLICT || secondState == IDENTITY_CONFLICT) {
      return IDENTITY_CONFLICT;
    }
    return Byte.compareUnsigned(firstState, secondState) >= 0 ? firstState : secondState;
  }
}
