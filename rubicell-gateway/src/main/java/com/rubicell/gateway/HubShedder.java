package com.rubicell.gateway;

import com.rubicell.gateway.OverloadController.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The part of {@link OverloadController} that handles large hubs. A late read of one takes seconds
 * of its input, so only the rate of statuses shows the capacity. And delivery keeps working for a
 * suspended hub's batteries, so it is disconnected unless the overload ends soon.
 */
final class HubShedder {
  private static final int MAX_SMALL_BATTERY_COUNT = 16;

  /** Hubs that need more of the measured capacity than this would not catch up. */
  private static final double MAX_LOAD = 0.9;

  /** Leaves time for the waiting input, and for the end of the other hubs' sessions. */
  private static final double TARGET_LOAD = 0.8;

  /** The measured capacity includes the work for hubs that are about to leave, so it is too low. */
  private static final double MAX_SUSPENDED_SHARE = 0.6;

  /** A suspended hub's client waits longer than this. */
  private static final int GRACE_MILLIS = 3000;

  /** Until disconnected batteries are offline, the work for them lowers the measured capacity. */
  private static final int MIN_STEP_INTERVAL_MILLIS = 5000;

  /**
   * After hubs were disconnected, each idle second admits this share of the former connections. A
   * hub's load follows its handshake by several round trips, so all at once would overshoot.
   */
  private static final double ADMISSION_SHARE_PER_SECOND = 0.25;

  /** Admission is unlimited again after this long without saturation. */
  private static final int PACING_MILLIS = 20_000;

  /** From the newest to the oldest. */
  private final SequencedSet<Connection> suspended = new LinkedHashSet<>();

  private final SequencedSet<Connection> active;
  private final AtomicInteger admissibleCount = new AtomicInteger(Integer.MAX_VALUE);
  private long suspensionMillis;
  private long disconnectionMillis = -MIN_STEP_INTERVAL_MILLIS;
  private long pacingEndMillis;
  private int formerConnectionCount;
  private double admissionCredit;

  /** Suspended hubs are taken out of {@code active}, which runs from the oldest to the newest. */
  HubShedder(SequencedSet<Connection> active) {
    this.active = active;
  }

  static boolean isLargeHub(Connection connection) {
    return connection.getBatteryCount() > MAX_SMALL_BATTERY_COUNT;
  }

  int getSuspendedCount() {
    return suspended.size();
  }

  void removeConnection(Connection connection) {
    suspended.remove(connection);
  }

  /** Returns whether a handshake may start, and then counts it. Thread-safe. */
  boolean admitConnection() {
    return admissibleCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  /** Keeps one connection, because only a read updates the lag. */
  void suspendExcess(double batteryCapacity, long nowMillis) {
    if (!suspended.isEmpty() || nowMillis - disconnectionMillis < MIN_STEP_INTERVAL_MILLIS) {
      return;
    }
    List<Connection> hubs = new ArrayList<>(active);
    double demand = countBatteries(hubs);
    hubs.removeIf(connection -> !isLargeHub(connection));
    if (hubs.isEmpty() || demand <= MAX_LOAD * batteryCapacity) {
      return;
    }
    suspensionMillis = nowMillis;
    formerConnectionCount =
        Math.max(active.size(), nowMillis < pacingEndMillis ? formerConnectionCount : 0);
    double excessCount =
        Math.min(MAX_SUSPENDED_SHARE, 1 - TARGET_LOAD * batteryCapacity / demand)
            * countBatteries(hubs);
    for (Connection hub : hubs.reversed()) {
      if (excessCount > 0 && active.size() > 1) {
        excessCount -= hub.getBatteryCount();
        active.remove(hub);
        suspended.add(hub);
        hub.setSuspended(true);
      }
    }
  }

  /** Resumes all suspended hubs if {@code batteryCapacity} covers them too. */
  void resumeIfCarried(double batteryCapacity, long nowMillis) {
    if (!suspended.isEmpty()
        && nowMillis - suspensionMillis < GRACE_MILLIS
        && countBatteries(active) + countBatteries(suspended) <= MAX_LOAD * batteryCapacity) {
      while (!suspended.isEmpty()) {
        active.add(suspended.removeLast());
        active.getLast().setSuspended(false);
      }
    }
  }

  /**
   * Disconnects at most one suspended hub. The end of all their sessions at once would stall the
   * loop for so long that the other hubs left too.
   *
   * @param idleMillis the length of this tick if the loop had spare time, and otherwise 0
   */
  void handleTick(long idleMillis, boolean isSaturated, long nowMillis) {
    if (!suspended.isEmpty() && nowMillis - suspensionMillis >= GRACE_MILLIS) {
      disconnectionMillis = nowMillis;
      pacingEndMillis = nowMillis + PACING_MILLIS;
      suspended.removeFirst().disconnectForOverload();
    }
    if (nowMillis >= pacingEndMillis) {
      admissibleCount.set(Integer.MAX_VALUE);
      return;
    }
    if (isSaturated) {
      pacingEndMillis = nowMillis + PACING_MILLIS;
    }
    admissionCredit += idleMillis * ADMISSION_SHARE_PER_SECOND * formerConnectionCount / 1000;
    int addedCount = (int) admissionCredit;
    admissionCredit -= addedCount;
    if (addedCount > 0 || idleMillis == 0) {
      admissibleCount.set(addedCount);
    }
  }

  private static long countBatteries(Collection<Connection> connections) {
    return connections.stream().mapToLong(Connection::getBatteryCount).sum();
  }
}
