package com.rubicell.gateway;

import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.gateway.delivery.BatterySink;
import com.rubicell.model.battery.Continuation;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.protocol.Environment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when each connection's buffered output is written to its socket.
 *
 * <p>A socket write is the gateway's main cost, whatever its size. Setpoints are written at the end
 * of their slice. Acknowledgements and renewals are deferred, and usually leave with a setpoint
 * before their deadline. No task makes more than one slice of writes, so input is never held up.
 */
final class WriteScheduler implements BatterySink {
  private static final int SLICE_CONNECTION_COUNT = 24;
  private static final int RENEWAL_DELAY_MILLIS = 1000;

  /** Bounds the time for which one hub can extend a slice. */
  private static final int MAX_HUB_BATCH_SIZE = 1024;

  /** The PUBACKs of one commit take less time than this. */
  private static final int MAX_QUEUE_BUSY_MILLIS = 100;

  /**
   * Longer than a failover. A gateway with an older grant may be cut off, and a late PUBACK would
   * postpone its battery's change of gateway.
   */
  private static final int MAX_DEFERRING_GRANT_AGE_MILLIS = 500;

  private final Environment environment;
  private final DeviceRegistry devices;

  private final List<DeviceConnection> slice = new ArrayList<>();
  private final ArrayDeque<DeviceConnection> flushQueue = new ArrayDeque<>();

  /** By device index. */
  private final DeadlineWheel deadlines = new DeadlineWheel();

  private final IntArrayList dueIndexes = new IntArrayList();
  private long tickMillis;

  @SuppressWarnings("unused") // The store keeps the compiler from removing the prefetches.
  private long prefetchSum;

  /** When {@link #flushQueue} was last empty. */
  private long queueStartMillis;

  /** Whether the last slice since the previous tick was full. */
  private boolean isFanOutActive;

  WriteScheduler(Environment environment, DeviceRegistry devices) {

    this.environment = environment;
    this.devices = devices;
  }

  @Override
  public boolean sendSetpoint(BatterySession session, SetpointView setpoint) {
    DeviceConnection connection = devices.getDeviceByHandle(session.getHandle()).findSubscriber();
    if (connection != null) {
      connection
          .prepareConfirmedCommand()
          .writeSetpoint(DeviceRegistry.getSlot(session.getHandle()), setpoint);
      addToSlice(connection);
    }
    return slice.size() < SLICE_CONNECTION_COUNT;
  }

  @Override
  public boolean sendContinuation(BatterySession session, Continuation continuation) {
    Device device = devices.getDeviceByHandle(session.getHandle());
    DeviceConnection connection = device.findSubscriber();
    if (connection != null) {
      connection
          .prepareConfirmedCommand()
          .writeContinuation(DeviceRegistry.getSlot(session.getHandle()), continuation);
      if (device.isHub) {
        deferFlush(device, HUB_CONTINUATION_DELAY_MILLIS);
      } else {
        addToSlice(connection);
      }
    }
    return slice.size() < SLICE_CONNECTION_COUNT;
  }

  @Override
  public void sendRenewal(BatterySession session, LeaseRenewal renewal, boolean isUrgent) {
    Device device = devices.getDeviceByHandle(session.getHandle());
    DeviceConnection connection = device.findSubscriber();
    if (connection != null) {
      connection
          .prepareConfirmedCommand()
          .writeRenewal(DeviceRegistry.getSlot(session.getHandle()), renewal);
      if (isUrgent) {
        addToSlice(connection);
      } else {
        deferFlush(device, RENEWAL_DELAY_MILLIS);
      }
    }
  }

  @Override
  public boolean isWriteImminent(BatterySession session) {
    Device device = devices.getDeviceByHandle(session.getHandle());
    return !device.isHub
        && deadlines.getDeadlineMillis(device.index) <= tickMillis + RENEWAL_DELAY_MILLIS;
  }

  @Override
  public int getWriteGroup(int handle) {
    return devices.getDeviceByHandle(handle).isHub
        ? Integer.divideUnsigned(handle, MAX_HUB_BATCH_SIZE)
        : NO_WRITE_GROUP;
  }

  @Override
  public int getConnectionNumber(int handle) {
    Device device = devices.getDeviceByHandle(handle);
    return device.isHub ? device.index : NO_WRITE_GROUP;
  }

  @Override
  public long getInputLagMillis() {
    return ByteStream.getInputLagMillis();
  }

  @Override
  public void setInputUrgent(boolean isUrgent) {
    ByteStream.setInputUrgent(isUrgent);
  }

  @Override
  public void flush() {
    if (!slice.isEmpty()) {
      isFanOutActive = slice.size() >= SLICE_CONNECTION_COUNT;
      writeSlice();
    }
  }

  @Override
  public void closeSession(BatterySession session, String reason) {
    devices
        .getDeviceByHandle(session.getHandle())
        .closeSlot(DeviceRegistry.getSlot(session.getHandle()), reason);
  }

  /** Writes the connection's output once the current input has been handled. */
  void scheduleFlush(DeviceConnection connection) {
    if (!connection.isInFlushQueue) {
      connection.isInFlushQueue = true;
      if (flushQueue.isEmpty()) {
        queueStartMillis = tickMillis;
        environment.schedule(0, this::flushQueued);
      }
      flushQueue.addLast(connection);
    }
  }

  /** Writes the output of the device's subscriber after {@code delayMillis}. */
  void deferFlush(Device device, long delayMillis) {
    deadlines.advanceDeadline(device.index, tickMillis + delayMillis);
  }

  void cancelDeferredFlush(Device device) {
    deadlines.cancelDeadline(device.index);
  }

  /** Returns whether a fan-out is in progress, or other output has fallen behind. */
  boolean isBusy() {
    return isFanOutActive
        || (!flushQueue.isEmpty() && tickMillis - queueStartMillis >= MAX_QUEUE_BUSY_MILLIS);
  }

  void flushDeferred(long nowMillis, int grantAgeMillis) {
    tickMillis = nowMillis;
    long dueMillis = grantAgeMillis >= MAX_DEFERRING_GRANT_AGE_MILLIS ? Long.MAX_VALUE : nowMillis;
    isFanOutActive = false;
    deadlines.removeDueIndexes(nowMillis, dueMillis, dueIndexes);
    // This loop has no unpredictable branch, so its cache misses overlap.
    for (int position = 0; position < dueIndexes.size(); position++) {
      Device device = devices.findDevice(dueIndexes.getInt(position));
      DeviceConnection connection = device == null ? null : device.findSubscriber();
      if (connection != null) {
        scheduleFlush(connection);
      }
    }
    dueIndexes.clear();
  }

  private void addToSlice(DeviceConnection connection) {
    if (!connection.isInSlice) {
      connection.isInSlice = true;
      slice.add(connection);
    }
  }

  private void writeSlice() {
    long sum = 0;
    for (int index = 0; index < slice.size(); index++) {
      sum += slice.get(index).prefetchOutputState();
    }
    prefetchSum = sum;
    ByteStream.setOutputCorked(true);
    for (DeviceConnection connection : slice) {
      connection.isInSlice = false;
      connection.flushOutput();
    }
    ByteStream.setOutputCorked(false);
    slice.clear();
  }

  private void flushQueued() {
    for (int count = 0; count < SLICE_CONNECTION_COUNT && !flushQueue.isEmpty(); count++) {
      DeviceConnection connection = flushQueue.removeFirst();
      connection.isInFlushQueue = false;

      addToSlice(connection);
    }
    writeSlice();
    if (!flushQueue.isEmpty()) {
      environment.schedule(0, this::flushQueued);
    }
  }
}
