package com.rubicell.gateway;

import com.rubicell.gateway.OverloadController.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The part of {@link OverloadController} that handles large hubs. A late read of one takes seconds
 * of its input and costs no less for each battery. So only the rate of statuses shows the capacity,
 * and the excess must be suspended before the other hubs fall behind.
 */
final class HubShedder {
  private static final int MAX_SMALL_BATTERY_COUNT = 16;

  /** Hubs are suspended once the lag has exceeded this for a whole step. */
  private static final int MAX_LAG_MILLIS = 1000;

  private static final int STEP_MILLIS = 500;

  /** Hubs that need more of the measured capacity than this would not catch up. */
  private static final double MAX_LOAD = 0.95;

  /** Leaves time for the waiting input. What proves to be spare resumes hubs. */
  private static final double TARGET_LOAD = 0.85;

  /** The measured capacity includes the work for hubs that are about to leave, so it is too low. */
  private static final double MAX_SUSPENDED_SHARE = 0.6;

  /** The client of a hub that is suspended for longer has left. */
  private static final int GRACE_MILLIS = 5000;

  /**
   * After hubs were disconnected, the first idle second admits this share of the former
   * connections, and each further one twice as many. A busy second undoes two. A hub's load follows
   * its handshake by seconds.
   */
  private static final double MIN_ADMISSION_SHARE = 0.02;

  /** A loop with spare time still has this lag after a fan-out, or under a CPU quota. */
  private static final int MAX_IDLE_LAG_MILLIS = 300;

  /** Admission is unlimited again after this long without a suspension. */
  private static final int PACING_MILLIS = 20_000;

  /** In the order of suspension. */
  private final SequencedMap<Connection, Long> suspensionMillisByHub = new LinkedHashMap<>();

  private final SequencedSet<Connection> active;
  private final AtomicInteger admissibleCount = new AtomicInteger(Integer.MAX_VALUE);

  /** Those of the active and the suspended connections, as counted at the last suspension. */
  private double totalBatteryCount;

  private long overloadedMillis;
  private long pacingEndMillis;
  private int formerConnectionCount;
  private long admissionIdleMillis;
  private double admissionCredit;

  /** Suspended hubs are taken out of {@code active}, which runs from the oldest to the newest. */
  HubShedder(SequencedSet<Connection> active) {
    this.active = active;
  }

  static boolean isLargeHub(Connection connection) {
    return connection.getBatteryCount() > MAX_SMALL_BATTERY_COUNT;
  }

  int getSuspendedCount() {
    return suspensionMillisByHub.size();
  }

  void removeConnection(Connection connection) {
    suspensionMillisByHub.remove(connection);
  }

  /** Returns whether a handshake may start, and then counts it. Thread-safe. */
  boolean admitConnection() {
    return admissibleCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  /**
   * Suspends the excess, or uses spare time to resume or disconnect a few suspended hubs. The end
   * of a session costs as much as seconds of its service, which the other hubs would lack.
   *
   * @param batteryCapacity the statuses a second that the loop has handled since it became busy
   */
  void handleTick(long lagMillis, double batteryCapacity, long elapsedMillis, long nowMillis) {
    overloadedMillis = lagMillis < MAX_LAG_MILLIS ? 0 : overloadedMillis + elapsedMillis;
    if (overloadedMillis >= STEP_MILLIS) {
      // The next step waits until the rate shows the effect of this one.
      overloadedMillis = suspendExcess(batteryCapacity, nowMillis) ? -3 * STEP_MILLIS : 0;
    }
    boolean isIdle = lagMillis < MAX_IDLE_LAG_MILLIS;
    boolean isCarried = totalBatteryCount <= MAX_LOAD * batteryCapacity;
    if (getSuspendedCount() > 0 && (isIdle || isCarried)) {
      // What this takes soon ends the idle time, unless the capacity has returned.
      for (int count = 1 + getSuspendedCount() / (isCarried ? 8 : 50); count > 0; count--) {
        releaseHub(isCarried, nowMillis);
      }
    }
    paceAdmission(isIdle, elapsedMillis, nowMillis);
  }

  private void releaseHub(boolean isCarried, long nowMillis) {
    var entry = suspensionMillisByHub.pollLastEntry();
    Connection hub = entry.getKey();
    if (isCarried || nowMillis - entry.getValue() < GRACE_MILLIS) {
      active.add(hub);
      hub.setSuspended(false);
    } else {
      pacingEndMillis = nowMillis + PACING_MILLIS;
      hub.disconnectForOverload();
    }
  }

  /** Returns whether it has suspended any. It keeps one, because only a read updates the lag. */
  private boolean suspendExcess(double batteryCapacity, long nowMillis) {
    List<Connection> hubs = new ArrayList<>(active);
    double demand = countBatteries(hubs);
    hubs.removeIf(connection -> !isLargeHub(connection));
    if (hubs.isEmpty() || demand <= MAX_LOAD * batteryCapacity) {
      return false;
    }
    totalBatteryCount = demand + countBatteries(suspensionMillisByHub.keySet());
    formerConnectionCount =
        Math.max(
            active.size() + getSuspendedCount(),
            nowMillis < pacingEndMillis ? formerConnectionCount : 0);
    double excessCount =
        Math.min(MAX_SUSPENDED_SHARE, 1 - TARGET_LOAD * batteryCapacity / demand)
            * countBatteries(hubs);
    for (Connection hub : hubs.reversed()) {
      if (excessCount > 0 && active.size() > 1) {
        excessCount -= hub.getBatteryCount();
        active.remove(hub);
        suspensionMillisByHub.put(hub, nowMillis);
        hub.setSuspended(true);
      }
    }
    return true;
  }

  private void paceAdmission(boolean isIdle, long elapsedMillis, long nowMillis) {
    if (nowMillis >= pacingEndMillis) {
      admissibleCount.set(Integer.MAX_VALUE);
      return;
    }
    long idleMillis = isIdle ? elapsedMillis : 0;
    admissionIdleMillis = Math.max(0, admissionIdleMillis + (isIdle ? 1 : -2) * elapsedMillis);
    if (getSuspendedCount() > 0) {
      pacingEndMillis = nowMillis + PACING_MILLIS;
      admissionIdleMillis = 0;
    }
    double share = Math.min(1, MIN_ADMISSION_SHARE * Math.pow(2, admissionIdleMillis / 1000.0));
    admissionCredit += idleMillis * share * formerConnectionCount / 1000;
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
