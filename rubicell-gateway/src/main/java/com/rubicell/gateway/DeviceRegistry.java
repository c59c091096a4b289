package com.rubicell.gateway;

import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds devices by dense index, and connections by identity. */
final class DeviceRegistry {
  /** A session's 32-bit handle holds a device index and a slot. */
  static final int MAX_DEVICE_COUNT = (int) ((1L << Integer.SIZE) / ProtocolLimits.MAX_SLOT_COUNT);

  private static final int MAX_BATTERY_CONNECTION_COUNT = 4;
  private static final int MAX_HUB_CONNECTION_COUNT = 64;

  private final List<@Nullable Device> devices = new ArrayList<>();
  private final IntArrayList freeIndexes = new IntArrayList();
  private final Map<Identity, List<DeviceConnection>> connectionsByIdentity = new HashMap<>();

  static int createHandle(Device device, int slot) {
    return device.index * ProtocolLimits.MAX_SLOT_COUNT + slot;
  }

  static int getSlot(int handle) {
    return Integer.remainderUnsigned(handle, ProtocolLimits.MAX_SLOT_COUNT);
  }

  Device getDeviceByHandle(int handle) {
    return Objects.requireNonNull(
        findDevice(Integer.divideUnsigned(handle, ProtocolLimits.MAX_SLOT_COUNT)));
  }

  @Nullable Device findDevice(int index) {
    return devices.get(index);
  }

  /**
   * Returns the device of a new connection. It replaces the identity's connection with the same
   * client id or, at the limit, the one that has been silent longest: that is usually a dead link.
   */
  Device addConnection(Gateway gateway, Identity identity, DeviceConnection connection) {
    List<DeviceConnection> connections =
        connectionsByIdentity.computeIfAbsent(identity, _ -> new ArrayList<>(1));
    boolean isHub = identity.role() == AccessRole.HUB;
    int maxCount = isHub ? MAX_HUB_CONNECTION_COUNT : MAX_BATTERY_CONNECTION_COUNT;
    int openCount = 0;
    DeviceConnection leastRecent = null;
    for (DeviceConnection other : connections) {
      if (other.getClientId().equals(connection.getClientId())) {
        other.terminate(Disconnect.SESSION_TAKEN_OVER, "the same client id connected again");
      } else if (!other.isClosed()) {
        openCount++;
        if (leastRecent == null || other.getInputMillis() < leastRecent.getInputMillis()) {
          leastRecent = other;
        }
      }
    }
    if (leastRecent != null && openCount >= maxCount) {
      leastRecent.terminate(
          Disconnect.QUOTA_EXCEEDED, identity + " opened more than " + maxCount + " connections");
    }
    Device device =
        isHub || connections.isEmpty()
            ? createDevice(gateway, identity)
            : connections.getFirst().getDevice();
    connections.add(connection);
    return device;
  }

  void removeConnection(DeviceConnection connection) {
    Device device = connection.getDevice();
    device.removeSubscriber(connection);
    List<DeviceConnection> connections =
        Objects.requireNonNull(connectionsByIdentity.get(device.identity));
    connections.remove(connection);
    if (connections.isEmpty()) {
      connectionsByIdentity.remove(device.identity);
    }
    if (device.isHub || connections.isEmpty()) {
      device.detachAll();
      devices.set(device.index, null);
      freeIndexes.push(device.index);
    }
  }

  /** Ends every connection of a battery that has its own. */
  void terminateConnections(Identity identity, String reason) {
    for (DeviceConnection connection :
        List.copyOf(connectionsByIdentity.getOrDefault(identity, List.of()))) {
      connection.flushOutput();
      connection.terminate(Disconnect.ADMINISTRATIVE_ACTION, reason);
    }
  }

  private Device createDevice(Gateway gateway, Identity identity) {
    if (freeIndexes.isEmpty()) {
      freeIndexes.push(devices.size());
      devices.add(null);
    }
    var device = new Device(gateway, freeIndexes.popInt(), identity);
    devices.set(device.index, device);
    return device;
  }
}
