package com.rubicell.gateway;

import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;

/** A leaky bucket that bounds the share of the node thread that one connection can take. */
final class InputLimiter {
  /** Each packet is charged this much beyond its size, for the system call that reads it. */
  private static final int PACKET_COST_BYTES = 256;

  private static final int BATTERY_BYTES_PER_SECOND = 32 * 1024;
  private static final int HUB_BYTES_PER_SECOND = 512 * 1024;
  private static final int SLOT_BYTES_PER_SECOND = 512;
  private static final int BURST_SECONDS = 10;

  /** The charged bytes that have not leaked yet. */
  private long levelBytes;

  /** Input that the gateway asked for, which is free. */
  private long allowanceBytes;

  private long leakMillis;

  void addAllowance(long byteCount) {
    allowanceBytes += byteCount;
  }

  void admitPacket(int byteCount, Device device, long nowMillis) {
    long bytesPerSecond =
        device.isHub
            ? HUB_BYTES_PER_SECOND + (long) SLOT_BYTES_PER_SECOND * device.getSessionCount()
            : BATTERY_BYTES_PER_SECOND;
    long burstBytes = bytesPerSecond * BURST_SECONDS;
    long costBytes = (long) byteCount + PACKET_COST_BYTES;
    long freeBytes = Math.min(costBytes, allowanceBytes);
    allowanceBytes = Math.min(allowanceBytes - freeBytes, burstBytes);
    levelBytes =
        Math.max(0, levelBytes - (nowMillis - leakMillis) * bytesPerSecond / 1000)
            + costBytes
            - freeBytes;
    leakMillis = nowMillis;
    if (levelBytes > burstBytes) {
      throw new MqttProtocolException(
          Disconnect.MESSAGE_RATE_TOO_HIGH,
          "input exceeded "
              + bytesPerSecond
              + " bytes a second, counting "
              + PACKET_COST_BYTES
              + " more for each packet");
    }
  }
}
