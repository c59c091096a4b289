package com.rubicell.gateway;

import com.rubicell.model.dispatch.Fields;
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
    Fields.requireRange("max_connections", maxConnections, 0, DeviceRegistry.MAX_DEVICE_COUNT);
    Fields.requireRange("handshake_threads", handshakeThreads, 0, 64);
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
}
