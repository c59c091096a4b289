package com.rubicell.gateway;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The {@code [gateway]} table. Zero selects a key's default.
 *
 * @param maxConnections by default, what the process's open-file limit allows
 * @param handshakeThreads the threads that run TLS handshakes; 2 by default
 */
public record GatewayOptions(int maxConnections, int handshakeThreads) {
  private static final int RESERVED_FILE_COUNT = 400;

  public GatewayOptions {
    checkRange("max_connections", maxConnections, DeviceRegistry.MAX_DEVICE_COUNT);
    checkRange("handshake_threads", handshakeThreads, 64);
    maxConnections = maxConnections == 0 ? computeConnectionLimit() : maxConnections;
    handshakeThreads = handshakeThreads == 0 ? 2 : handshakeThreads;
  }

  private static int computeConnectionLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(
            system.getMaxFileDescriptorCount() - RESERVED_FILE_COUNT,
            1,
            DeviceRegistry.MAX_DEVICE_COUNT)
        : DeviceRegistry.MAX_DEVICE_COUNT;
  }

  private static void checkRange(String key, int value, int maximum) {
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException(
          key + " must be from 1 to " + maximum + ", but was " + value);
    }
  }
}
