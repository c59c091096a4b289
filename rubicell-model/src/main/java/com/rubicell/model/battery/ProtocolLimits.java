package com.rubicell.model.battery;

import java.util.regex.Pattern;

/** Limits of the battery protocol that both ends rely on. */
public final class ProtocolLimits {
  /** The batteries that one hub connection may serve. */
  public static final int MAX_SLOT_COUNT = 1 << 14;

  /** An {@code attach} with any other {@code battery_id} is invalid. */
  public static final Pattern BATTERY_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

  /** The largest MQTT packet, fixed header included. */
  public static final int MAX_PACKET_BYTES = 256 * 1024;

  /** No record, with the header of its packet, is larger than this in either format. */
  public static final int MAX_RECORD_BYTES = 1024;

  /** The QoS 1 messages that a connection may have unacknowledged: MQTT's Receive Maximum. */
  public static final int MAX_UNACKNOWLEDGED_COUNT = 256;

  /** This many readings fit one packet in either format. */
  public static final int MESSAGE_READING_COUNT = 2000;

  /** The most readings that one credit allows. */
  public static final int MAX_CREDIT = 32 * MESSAGE_READING_COUNT;

  /** Bounds times and indexes, so that sums cannot overflow and JSON numbers stay exact. */
  public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  public static final long MAX_SECOND = 0xFFFF_FFFFL;

  private ProtocolLimits() {}
}
