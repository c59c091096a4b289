package com.rubicell.model.battery;

import java.util.regex.Pattern;

/** Limits of the battery protocol that both ends rely on. */
public final class ProtocolLimits {
  /** The batteries that one hub connection may serve. */
  public static final int MAX_SLOT_COUNT = 1 << 14;

  private static final int MAX_BATTERY_ID_LENGTH = 64;

  /** A record with any other {@code battery_id} is invalid. */
  public static final Pattern BATTERY_ID =
      Pattern.compile("[A-Za-z0-9_-]{1," + MAX_BATTERY_ID_LENGTH + "}");

  /** The largest MQTT packet, fixed header included. */
  public static final int MAX_PACKET_BYTES = 256 * 1024;

  /** No record, with the header of its packet, is larger than this in either format. */
  public static final int MAX_RECORD_BYTES = 1024;

  /** The QoS 1 messages that a connection may have unacknowledged: MQTT's Receive Maximum. */
  public static final int MAX_UNACKNOWLEDGED_COUNT = 256;

  /** This many readings fit one packet, except a hub's in JSON, of which half as many do. */
  public static final int MESSAGE_READING_COUNT = 2000;

  /** The most readings that one credit allows. */
  public static final int MAX_CREDIT = 32 * MESSAGE_READING_COUNT;

  /** Bounds times and indexes, so that sums cannot overflow and JSON numbers stay exact. */
  public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  public static final long MAX_SECOND = 0xFFFF_FFFFL;

  /** The coarsest meter resolution, 10 Wh. A reading may have this much beyond its rating. */
  public static final int METER_STEP_JOULES = 36_000;

  private static final boolean[] IS_BATTERY_ID_BYTE = new boolean[1 << Byte.SIZE];

  static {
    for (int value = 0; value < IS_BATTERY_ID_BYTE.length; value++) {
      IS_BATTERY_ID_BYTE[value] = BATTERY_ID.matcher(Character.toString(value)).matches();
    }
  }

  private ProtocolLimits() {}

  /** Returns whether the bytes match {@link #BATTERY_ID}, without an allocation. */
  static boolean isBatteryId(byte[] bytes, int offset, int length) {
    boolean isValid = length > 0 && length <= MAX_BATTERY_ID_LENGTH;
    for (int position = offset; isValid && position < offset + length; position++) {
      isValid = IS_BATTERY_ID_BYTE[Byte.toUnsignedInt(bytes[position])];
    }
    return isValid;
  }
}
