package com.rubicell.gateway;

import static com.rubicell.model.battery.ProtocolLimits.MAX_UNACKNOWLEDGED_COUNT;
import static com.rubicell.model.battery.ProtocolLimits.MESSAGE_READING_COUNT;

import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import org.jspecify.annotations.Nullable;

/** A leaky bucket that bounds the share of the node thread that one connection can take. */
final class InputLimiter {
  /** Each packet is charged this much beyond its size, for the system call that reads it. */
  private static final int PACKET_COST_BYTES = 256;

  private static final int BATTERY_BYTES_PER_SECOND = 32 * 1024;
  private static final int HUB_BYTES_PER_SECOND = 512 * 1024;
  private static final int SLOT_BYTES_PER_SECOND = 512;
  private static final int BURST_SECONDS = 10;

  /**
   * The input that each setpoint, and each credited or resent reading, entitles a client to send.
   */
  private static final int SOLICITED_BYTES = 512;

  /** The readings of the most backlog messages that a client may have unacknowledged. */
  private static final int WINDOW_READING_COUNT = MAX_UNACKNOWLEDGED_COUNT * MESSAGE_READING_COUNT;

  /** The charged bytes that have not leaked yet. */
  private long levelBytes;

  private long leakMillis;
  private long lastChargeBytes;

  /** Resends had their credit, or their time, on an earlier connection. */
  private int freeResendReadingCount = WINDOW_READING_COUNT;

  static void allowConfirmation(Device device) {
    device.allowanceBytes += SOLICITED_BYTES;
  }

  static void allowBacklog(Device device, int readingCount) {
    device.creditedReadingCount =
        Math.min(device.creditedReadingCount + readingCount, WINDOW_READING_COUNT);
  }

  long prefetchState() {
    return levelBytes;
  }

  void chargePacket(int byteCount, Device device, long nowMillis) {
    long bytesPerSecond = computeBytesPerSecond(device);
    long costBytes = (long) byteCount + PACKET_COST_BYTES;
    lastChargeBytes = Math.max(0, costBytes - device.allowanceBytes);
    device.allowanceBytes =
        Math.clamp(device.allowanceBytes - costBytes, 0, bytesPerSecond * BURST_SECONDS);
    levelBytes =
        Math.max(0, levelBytes - (nowMillis - leakMillis) * bytesPerSecond / 1000)
            + lastChargeBytes;
    leakMillis = nowMillis;
  }

  /** Refunds the last packet as far as its readings were resent or under credit. */
  void refundReadings(Device device, int readingCount, boolean isBacklog, boolean isResend) {
    int freeCount = 0;
    if (isResend) {
      freeCount = Math.min(readingCount, freeResendReadingCount);
      freeResendReadingCount =
          Math.max(0, freeResendReadingCount - Math.max(readingCount, MESSAGE_READING_COUNT));
    } else if (isBacklog) {
      freeCount = Math.min(readingCount, device.creditedReadingCount);
      device.creditedReadingCount -= freeCount;
    }
    levelBytes -= Math.min(lastChargeBytes, (long) SOLICITED_BYTES * freeCount);
  }

  void refundPacket() {
    levelBytes -= lastChargeBytes;
  }

  /** If the limit is exceeded, empties the bucket and returns the violation. */
  @Nullable MqttProtocolException takeViolation(Device device) {
    long bytesPerSecond = computeBytesPerSecond(device);
    if (levelBytes <= bytesPerSecond * BURST_SECONDS) {
      return null;
    }
    levelBytes = 0;
    return new MqttProtocolException(
        Disconnect.MESSAGE_RATE_TOO_HIGH,
        "input exceeded "
            + bytesPerSecond
            + " bytes a second, counting "
            + PACKET_COST_BYTES
            + " more for each packet");
  }

  private static long computeBytesPerSecond(Device device) {
    return device.isHub
        ? HUB_BYTES_PER_SECOND + (long) SLOT_BYTES_PER_SECOND * device.getSessionCount()
        : BATTERY_BYTES_PER_SECOND;
  }
}
